package mailstore

import (
	"slices"

	"tideline.example/driftwood/roster"
)

// The ack of a stream's last segment says that the earlier ones were delivered too. That is how owners
// remind a restored device, at either end, of mail that they have long forgotten.

// LastAcked lists the acknowledged segments of a name's mail, under any of its keys. A restored recipient
// skips to their acks.
//
// It leaves out any segment that comes after mail which still waits. A thief of the sender's phone can make
// a later segment together with its ack, and the recipient would then skip the saved mail. Mail that
// arrived only after such an ack does not count as waiting, since a restored sender has brought it back.
func (s *Store) LastAcked(to Address, name string) (acked []*Segment) {
	m := s.mailboxes[to]
	if m == nil {
		return nil
	}
	for _, from := range s.namedSenders[name] {
		slot, ok := m.slots[from.number]
		if !ok || from.void {
			continue
		}
		for _, seg := range s.streamAt(slot).segments {
			if seg.Acked() > 0 {
				acked = append(acked, seg)
			}
			if seg.Held() != 0 && !seg.afterAck {
				break
			}
		}
	}
	return acked
}

// LastAckedFrom finds the last segment of a key's mail that a name's phone has acknowledged: for each of
// its lost phones, or else for the one that it has now.
func (s *Store) LastAckedFrom(from roster.Key, name string, lost bool) (last []*Segment) {
	for _, m := range s.namesakes[name] {
		if m.revoked != lost {
			continue
		}
		for number, slot := range m.slots {
			if (*s.senderNumbers.at(number)).card.Key != from {
				continue
			}
			for _, seg := range slices.Backward(s.streamAt(slot).segments) {
				if seg.Acked() > 0 && (!lost || seg.TrustedAck().Acked > 0) {
					last = append(last, seg)
					break
				}
			}
			break
		}
	}
	return last
}

// AfterAck reports whether a later segment of the stream was acknowledged before this one came.
func (seg *Segment) AfterAck() bool { return seg.afterAck }

func (st *Stream) ackedAbove(index uint64) bool {
	return slices.ContainsFunc(st.segments, func(seg *Segment) bool { return seg.index > index && seg.Acked() > 0 })
}
