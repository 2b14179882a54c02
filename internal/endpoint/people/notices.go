package people

import (
	"math"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A notice, such as a timer or a team's list, leaves the outbox as soon as a device has it. So one to a person is also kept here
// until it is checked, for any device of hers that the check finds. An empty one stands for a message that has been erased.

type notice struct {
	body   []byte
	fields label.Fields
}

func (n *notice) Code(c *wire.Coder) { c.Bytes(&n.body); n.fields.Code(c) }

func noticeKey(of string, pos uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.NoticeTable, of), pos)
}

// Tell queues a notice for each of a person's devices but this one. The outbox's MayKeep must have allowed it.
func (s *Set) Tell(of string, body []byte, fields ...label.Field) {
	s.prepare(of)
	names, first := s.Others(of), uint64(0)
	if len(names) == 0 {
		return
	}
	for _, name := range names {
		pos := s.Outbox.SendFields(proof.MessageID{}, name, body, fields)
		if first == 0 {
			first = pos
		}
		s.Written(of, pos, false)
	}
	s.keepNotice(of, first, &notice{body, fields})
}

// Removed implements outbox.People. A deletion must fit on a full disk, and then leaves no trace.
func (s *Set) Removed(of string, pos uint64) {
	if s.isUnchecked(of, pos) && s.hasRoom() {
		s.keepNotice(of, pos, new(notice))
	}
}

// keepNotice is for a position that is unchecked.
func (s *Set) keepNotice(of string, pos uint64, n *notice) {
	record.Put(s.env.Store, noticeKey(of, pos), n)
	if u := s.checks.byAddress[of]; !u.hasNotices {
		u.hasNotices = true
		record.Put(s.env.Store, uncheckedKey(of), u)
	}
}

// notices lists the positions of an address's unchecked notices after one position, up to another.
func (s *Set) notices(of string, after, upTo uint64) (positions []uint64) {
	if u := s.checks.byAddress[of]; u != nil && u.hasNotices {
		s.env.Store.Scan(rows.NamePrefix(rows.NoticeTable, of), noticeKey(of, after+1), func(key, _ []byte) bool {
			pos := record.Number(key)
			if pos <= upTo {
				positions = append(positions, pos)
			}
			return pos < upTo
		})
	}
	return positions
}

// passNotices gives a device that is catching up those from before a position, or with zero all. It reports whether the disk had room.
func (s *Set) passNotices(p *person, name string, before uint64) (hadRoom bool) {
	at, upTo := p.slotOf(name), uint64(math.MaxUint64)
	if before != 0 {
		upTo = before
	}
	for _, pos := range s.notices(p.address, at.cursor, upTo) {
		var n notice
		if record.Get(s.env.Store, noticeKey(p.address, pos), &n); s.Outbox.MayKeep(len(n.body), 1) != nil {
			return false
		}
		if len(n.fields) == 0 {
			s.Outbox.AddGap(pos, p.address, name)
		} else {
			s.Outbox.SendFields(proof.MessageID{}, name, n.body, n.fields)
		}
		at.cursor = pos
	}
	return true
}

func (s *Set) dropNotices(of string, upTo uint64) {
	for _, pos := range s.notices(of, 0, upTo) {
		s.env.Store.Delete(noticeKey(of, pos))
	}
}
