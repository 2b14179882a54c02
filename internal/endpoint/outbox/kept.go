package outbox

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A neighbour's ack may be a thief's: in a camp nobody hears that a key has ended. So a message that is delivered nearby is
// kept until two owners count its acks. If the key ends first, it is queued again for the name's next phone.
//
// Such a message has ended like any other, and only its waiting row is kept.
// Deleting it, or the end of its life, erases its text, and a gap then takes its place at the next phone.

// A keeping is the questions about one name's kept messages. They go through those in order, and then start again.
type keeping struct {
	key     wire.KeyID // that acknowledged them
	after   uint64     // the last position that this round has asked about
	rounds  int
	since   time.Duration
	inquiry *inquiry // or nil
	alarm   host.Alarm
}

func keptKey(to string, pos uint64) []byte {
	return record.Numbered(rows.NamePrefix(rows.NearbyTable, to), pos)
}

// keep follows the delivery of a message that has acks from nearby.
func (o *Outbox) keep(m *message) {
	record.Put(o.env.Store, keptKey(m.row.Peer, m.pos), m)
	o.watchKept(m.stream, m.toKey)
}

// discard erases a message that has ended. Of one that is kept, a blank row stays unlisted until the owners count its acks.
func (o *Outbox) discard(pos uint64, row *rows.Message) {
	m := &message{pos: pos, row: *row}
	if !record.Get(o.env.Store, keptKey(row.Peer, pos), m) {
		o.remove(pos, row)
		return
	}
	stub := *row
	stub.Erased = true
	o.stopLife(pos, &stub)
	o.leaveStub(m, &stub)
	record.Put(o.env.Store, rows.PositionKey(rows.OutboxTable, pos), &stub)
	m.salt = letter.Salt{}
	record.Put(o.env.Store, keptKey(row.Peer, pos), m)
}

func (o *Outbox) watchKept(s *stream, key wire.KeyID) {
	if s.keeping == nil {
		s.keeping = new(keeping)
	}
	k := s.keeping
	k.key, k.rounds, k.since = key, 0, o.env.Now()
	if k.inquiry == nil {
		o.askAboutKeptIn(s, timers.FirstPoll)
	}
}

func (o *Outbox) loadKept() {
	keys := make(map[string]wire.KeyID)
	record.Each(o.env.Store, rows.NearbyTable, func(row, value []byte) {
		var m message
		record.Read(value, &m)
		name, _, _ := bytes.Cut(row, []byte{0})
		keys[string(name)] = m.toKey
	})
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		o.watchKept(o.streamTo(name), keys[name])
	}
	o.recallAll()
}

// keepers lists the streams that have kept messages, in an order that a simulation can replay.
func (o *Outbox) keepers() (keepers []*stream) {
	for _, s := range o.streams {
		if s.keeping != nil {
			keepers = append(keepers, s)
		}
	}
	slices.SortFunc(keepers, func(a, b *stream) int { return cmp.Compare(a.to, b.to) })
	return keepers
}

// eachKept visits a name's kept messages after a position, until visit returns false. It must not write.
func (o *Outbox) eachKept(s *stream, after uint64, visit func(*message) bool) {
	o.env.Store.Scan(rows.NamePrefix(rows.NearbyTable, s.to), keptKey(s.to, after+1), func(key, value []byte) bool {
		m := &message{pos: record.Number(key)}
		record.Read(value, m)
		return visit(m)
	})
}

// askAboutKept shows the owners the next few acks, and asks whether they count them. The recipient gives them its acks too,
// but its store may be lost first. Its next store then learns of the gap only from these.
func (o *Outbox) askAboutKept(s *stream, most int) {
	k, ask := s.keeping, o.inquirer.newQuestion(s)
	var last uint64
	o.eachKept(s, k.after, func(m *message) bool {
		if len(ask.IDs) > 0 && len(ask.IDs)+len(m.nearbyAcks) > most {
			return false
		}
		for _, a := range m.nearbyAcks {
			ask.IDs, ask.Acks = append(ask.IDs, a.Ref.ID), append(ask.Acks, a)
		}
		last = m.pos
		return true
	})
	switch {
	case last != 0:
		o.inquireKept(s, ask, most > idsInAQuestion)
	case k.after != 0:
		k.after = 0
		o.askAboutKept(s, most)
	default:
		o.stopKeeping(s)
	}
}

func (o *Outbox) inquireKept(s *stream, ask *wire.Ask, forPouch bool) {
	k, x := s.keeping, o.inquirer
	k.rest(x)
	k.inquiry = &inquiry{stream: s, forPouch: forPouch, conclude: func(counted []wire.Answer) { o.release(s, ask, counted) }}
	x.pose(k.inquiry, ask)
	x.line = append(x.line, k.inquiry)
	x.serveSoon()
}

// reopenKept makes a question that a pouch has carried the open one, and returns its inquiry.
func (o *Outbox) reopenKept(s *stream, ask *wire.Ask) *inquiry {
	k := s.keeping
	if k.inquiry == nil || k.inquiry.question.Question != ask.Question {
		k.after = 0
		o.inquireKept(s, ask, true)
	}
	return k.inquiry
}

// release lets go of the messages whose acks two owners count. Owners keep no ack that is too old, so such
// a message goes once two relays have shown that the key has not ended.
func (o *Outbox) release(s *stream, ask *wire.Ask, counted []wire.Answer) {
	k, unseen, more := s.keeping, len(ask.IDs), false
	oldest := wire.DayOf(o.env.Keeper.Told().Add(-timers.Wary))
	var safe, old []uint64
	o.eachKept(s, k.after, func(m *message) bool {
		more = unseen <= 0
		if more || !slices.Contains(ask.IDs, m.nearbyAcks[0].Ref.ID) {
			return !more
		}
		k.after, unseen = m.pos, unseen-len(m.nearbyAcks)
		uncounted := slices.DeleteFunc(m.nearbyAcks, func(a wire.Answer) bool { return ackAmong(counted, a.ToKey, a.Ref.ID) != nil })
		if len(uncounted) == 0 {
			safe = append(safe, m.pos)
		} else if !slices.ContainsFunc(uncounted, func(a wire.Answer) bool { return a.Day >= oldest }) {
			old = append(old, m.pos)
		}
		return true
	})
	o.dropKept(s, safe)
	if len(counted) < len(ask.IDs) {
		o.parts.Cards.Refresh(s.to, func(fresh bool) {
			if fresh && s.keeping == k {
				o.dropKept(s, old)
			}
		})
	}
	var wait time.Duration
	if !more {
		wait = timers.Poll.Wait(timers.FirstPoll, k.rounds, o.env.Now()-k.since)
		k.after, k.rounds = 0, k.rounds+1
	}
	k.inquiry = nil
	k.alarm.Stop()
	o.askAboutKeptIn(s, wait)
}

func (o *Outbox) dropKept(s *stream, positions []uint64) {
	for _, pos := range positions {
		o.env.Store.Delete(keptKey(s.to, pos))
		if row, found := o.rowAt(pos); found && isSpent(&row) {
			o.remove(pos, &row)
		}
	}
}

func (k *keeping) rest(x *inquirer) {
	k.alarm.Stop()
	if k.inquiry != nil {
		x.closeQuestion(k.inquiry)
		x.line, k.inquiry = lists.Without(x.line, k.inquiry), nil
	}
}

func (o *Outbox) stopKeeping(s *stream) {
	s.keeping.rest(o.inquirer)
	s.keeping = nil
}

// recallAll follows a start or a roster, either of which may show that a key has lost its name.
func (o *Outbox) recallAll() {
	for _, s := range o.keepers() {
		o.recall(s)
	}
}

// recall queues a name's kept messages again if their key has lost it. The stream must then be addressed. That
// asks the owners about them as about any mail to a former phone, so those whose acks did count are not sent again.
func (o *Outbox) recall(s *stream) {
	if s.keeping == nil || !o.parts.Cards.View(s.to).Excludes(s.keeping.key) {
		return
	}
	var kept []*message
	o.eachKept(s, 0, func(m *message) bool {
		kept = append(kept, m)
		return true
	})
	o.stopKeeping(s)
	if len(kept) == 0 {
		return
	}
	for _, m := range kept {
		o.env.Store.Delete(keptKey(s.to, m.pos))
		o.reopen(m)
	}
	slices.SortFunc(s.queue, byPosition)
	slices.SortFunc(s.enclosed, byPosition)
	o.unseal(s, kept[0].pos)
	o.inquirer.end(s)
}

// reopen undoes the end of a message.
func (o *Outbox) reopen(m *message) {
	store, listed := o.env.Store, false
	m.row, listed = o.rowAt(m.pos)
	if !listed {
		return
	}
	if tally, _ := o.parts.Index.Post(m.row.Post); tally.Delivered <= 1 { // nobody else has it
		o.stopLife(m.pos, &m.row)
	}
	m.row.Skipped = 0
	m.list(store)
	o.ledger().remove(m.pos)
	acks := slices.DeleteFunc(m.nearbyAcks, func(a wire.Answer) bool { return a.Ref.ID != m.ref.ID })
	m.claims, m.waitingRow = nil, waitingRow{salt: m.salt, ref: m.ref, toKey: m.toKey, writtenAt: m.writtenAt, left: true, unspared: true, nearbyAcks: acks}
	o.track(m)
	m.reserveLetter(store, m.row.TextSize())
	m.save(store)
	store.Sync(func() { o.announce(m, report.Progressed) })
}

// formerAck is the ack that a former phone gave the message nearby, or nil. It goes with the letter to the next
// phone, which then marks the message as a possible repeat.
func (m *message) formerAck() *wire.Answer {
	for _, a := range m.nearbyAcks {
		if a.Ref.ID == m.ref.ID && a.ToKey != m.toKey {
			return &a
		}
	}
	return nil
}

// dropFormerAcks follows the message's end. No owner will count those, so they are no reason to keep it.
func (m *message) dropFormerAcks() {
	m.nearbyAcks = slices.DeleteFunc(m.nearbyAcks, func(a wire.Answer) bool { return a.ToKey != m.toKey })
}
