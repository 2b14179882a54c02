package live

import "tideline.example/driftwood/internal/protocol/host"

// Nobody knows who is calling until the handshake is over. So devices may not have the last of the
// open files: those go round among newcomers, of whom relays and operators may stay.

// OpenFileLimit is how many files, and so connections, this process may have open.
func OpenFileLimit() int64 { return openFileLimit() }

// full reports whether only the reserve is left. Call it on the loop.
func (h *Host) full() bool {
	most := h.door.maxConnections
	// A tunnel holds two files, and is no longer a link.
	return most > 0 && h.served+2*h.stats.tunnels.Load() >= most-min(most/8, 1024)
}

// seat follows the class of an accepted link.
func (h *Host) seat(l *link) {
	if l.class == host.Device && !l.served && h.full() {
		h.door.saidFull.Do(func() {
			h.config.Log.Warn("turning devices away: raise the limit on open files, or add cells", "links", h.served, "limit", openFileLimit())
		})
		h.stats.shed.Add(1)
		l.fail(errFull)
		return
	}
	// A whole network's visitors would soon push the tickets of the host's own devices out of one book.
	in := &h.door.admitted
	if l.visitor.Load() {
		in = &h.door.hall
	}
	if l.class != host.Stranger && l.ticketedIn != in {
		l.ticketedIn = in
		in.tickets.add(l.peer, l.ticket())
	}
	if l.class == host.Device && !l.ended {
		l.noteTrip(l.socket.waited)
	}
	if l.class == host.Relay && !l.served {
		h.door.side.openTo(l.socket.caller)
	}
	l.setServed(l.class != host.Stranger && !l.ended)
}

func (l *link) setServed(served bool) {
	switch {
	case served && !l.served:
		l.host.served++
	case !served && l.served:
		l.host.served--
	}
	l.served = served
}

// makeRoom closes an unfinished handshake or a stranger's link, whichever there are more of, and
// reports whether there was any.
func (h *Host) makeRoom() (made bool) {
	d := &h.door
	h.Do(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		unfinished := &d.handshakes
		if d.admitted.handshakes.places.Len() > 9*unfinished.places.Len() {
			unfinished = &d.admitted.handshakes
		}
		made = unfinished.places.Len()+h.strangers.places.Len() > 0
		if h.strangers.places.Len() > unfinished.places.Len() {
			h.stats.shed.Add(1)
			h.strangers.displace().member.fail(errCrowded)
		} else if made {
			h.shed(unfinished.displace().member)
		}
	})
	return made
}
