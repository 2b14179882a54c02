// Package changeover waits for the hour at which a network's relays move to this program's protocol.
//
// Until then only the device's old program can move its mail, and that cannot open a folder which this one has
// upgraded. So nothing here writes to the folder.
package changeover

import (
	"context"
	"math/rand/v2"
	"time"

	"tideline.example/driftwood/internal/app/doctor"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// A Device is what its folder, or the old program that has it open, says just now.
type Device struct {
	Name      string
	Roster    *roster.Bundle
	Proxy     string
	Connected int // relays, with the old program
	// Current says that the device speaks this program's protocol already. It has nothing to wait for, and may have been told to call no relay directly.
	Current bool
}

const (
	look = 2 * time.Second
	// Three handshakes take a thin link a quarter of a minute, so the waits between them grow.
	firstWait, longestWait = 4 * time.Second, 2 * time.Minute
	// While the old program is connected, the relays are old. One that lies about that can delay things so long.
	connectedWait = 10 * time.Minute
	handshakeTime = time.Minute

	searchTime, calmSearchWait = 20 * time.Second, time.Hour
)

// Await returns once two of a device's home relays speak this program's protocol, or the device itself does.
func Await(ctx context.Context, describe func() (Device, error)) error {
	var triedAt time.Time
	var rosters search
	for wait := time.Duration(0); ; {
		d, err := describe()
		if err != nil || d.Current {
			return err
		}
		due := wait
		if d.Connected >= 2 {
			due, wait = connectedWait, firstWait
		}
		if time.Since(triedAt) >= due {
			if rosters.isReady(ctx, d) {
				return nil
			}
			triedAt, wait = time.Now(), min(max(2*wait, firstWait), longestWait)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(look):
		}
	}
}

// A search keeps, in memory, a roster that is newer than the device's. The old program cannot get one from
// upgraded relays, and the home relays that it knows may have been burned.
type search struct {
	newest     *roster.Bundle
	searchedAt time.Time
}

// isReady reports whether two home relays speak this program's protocol. If none can be reached, as where a device
// depends on tunnels, two of another cell stand for them.
func (s *search) isReady(ctx context.Context, d Device) bool {
	if s.newest == nil || s.newest.Rank() < d.Roster.Rank() {
		s.newest = d.Roster
	}
	out, cells, home := egress.New(egress.Config{Proxy: d.Proxy}), s.newest.Roster.Cells, s.newest.Roster.Home(d.Name)
	current, reached := greet(ctx, out, &cells[home])
	// A cell that is all old is what every device finds in the days before the switch, so it seldom earns a search.
	calm := current == 0 && reached >= 2
	if reached == 0 && len(cells) > 1 {
		current, _ = greet(ctx, out, &cells[(home+1+rand.IntN(len(cells)-1))%len(cells)])
	}
	if current >= 2 || calm && time.Since(s.searchedAt) < calmSearchWait {
		return current >= 2
	}
	held := s.newest
	_, s.newest = doctor.ProbeAll(ctx, out, held, d.Name, searchTime)
	s.searchedAt = time.Now()
	return s.newest != held && s.isReady(ctx, d)
}

// greet counts the relays of a cell that prove their keys in this protocol, and those that answer in any. It
// shows them no key of the device's, and stops at the second that is current.
func greet(ctx context.Context, out *egress.Dialer, cell *roster.Cell) (current, reached int) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	results := make(chan error, len(cell.Relays))
	for _, relay := range cell.Relays {
		go func() {
			conn, err := live.ConnectBy(ctx, out, nil, host.Route{Key: relay.Key, Addresses: relay.Addresses})
			if err == nil {
				conn.Close()
			}
			results <- err
		}()
	}
	for range cell.Relays {
		err := <-results
		if err == nil {
			current++
		}
		if err == nil || host.MismatchOf(err) != host.NoMismatch {
			reached++
		}
		if current == 2 {
			break
		}
	}
	return current, reached
}
