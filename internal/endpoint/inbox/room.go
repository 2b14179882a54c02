package inbox

// A write that the disk refuses holds up every later one. So a letter is taken only if all of its
// message will fit, and otherwise waits at the relays, while other senders' mail goes on.

// Large messages leave room for texts, and texts for the user's own.
const forTexts, forSending = 512 << 10, 64 << 10

// roomFor is the free space that a letter needs.
func (in *Inbox) roomFor(h *held) int64 {
	if body, large := h.message.Fields.LargeBody(); large {
		// The blob is still there while its message is written.
		return (2*body.Blob.Size-in.files.Downloads().Fetched(body.Blob))*9/8 + forTexts
	}
	return int64(len(h.message.Body)) + forSending
}

func (in *Inbox) hasRoom(h *held) bool {
	if in.env.Store.Failing() != nil {
		return false
	}
	need := in.roomFor(h)
	if in.env.Store.Take(need) {
		return true
	}
	if need > in.roomWanted {
		in.roomWanted = need
		in.hooks.Changed()
	}
	return false
}

// followRoom lowers RoomWanted once a letter has ceased to wait.
func (in *Inbox) followRoom() {
	if in.roomWanted == 0 {
		return
	}
	var most int64
	for _, q := range in.queues {
		for _, h := range q.letters {
			if h.state == awaitsRoom {
				most = max(most, in.roomFor(h))
			}
		}
	}
	if most < in.roomWanted {
		in.roomWanted = most
		in.hooks.Changed()
	}
}

// RoomWanted is the most free space that a waiting message needs, or zero.
func (in *Inbox) RoomWanted() int64 { return in.roomWanted }
