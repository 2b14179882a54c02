package inbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An answer that is given only to a carrier may never reach the owners. They would then let the device's next store take the
// message again. So its subject is stored, and it is signed afresh for them once they are in reach.

// reportedAtOnce is how many answers go to the owners before they are asked whether they have them.
const reportedAtOnce = 16

// unreported gives the owners those answers, a few at a time.
type unreported struct {
	in   *Inbox
	none bool // the table is known to be empty

	cancels cancelWait

	batch     telling
	tries     int
	alarm     host.Alarm
	busyUntil time.Duration // a new answer waits so long for the replies about earlier ones

	keyMarks     pace.Ration // see leaveKeyMark
	restingUntil time.Duration
	later        host.Alarm
	inArrears    map[wire.ID][]Way // the marks of arrears that this run has made and has yet to sign as paid, with the links that have had each
}

// A telling is the batch of answers that were sent last. Questions about them followed on each link.
type telling struct {
	acks      []*wire.Acknowledge
	sentAt    time.Duration
	cost      int // in bytes, to all the owners
	question  uint64
	unreplied map[roster.Key]int // how many of those questions each owner has yet to answer
	replies   []*wire.Reply
	holders   map[*wire.Acknowledge][]roster.Key // for each answer that fewer than two owners have shown
}

// questionsAbout has one for each run of answers to the same sender.
func (in *Inbox) questionsAbout(acks []*wire.Acknowledge, number uint64) (asks []*wire.Ask) {
	for i, ack := range acks {
		a := &ack.Answer
		if i == 0 || a.From != acks[i-1].Answer.From {
			asks = append(asks, &wire.Ask{Question: number, From: a.From, To: a.To})
		}
		last := asks[len(asks)-1]
		last.IDs = append(last.IDs, a.Ref.ID)
		if in.checksArrears(ack) && !slices.Contains(last.IDs, arrearsID(a.From, true)) {
			last.IDs = append(last.IDs, arrearsID(a.From, true))
		}
	}
	return asks
}

// An unreportedRow is all that is needed to answer again.
type unreportedRow struct {
	subject
	date wire.Date
}

func (r *unreportedRow) Code(c *wire.Coder) {
	c.Name(&r.from)
	wire.Int(c, &r.kind, wire.FileMissed)
	r.ref.Code(c)
	r.date.Code(c)
	if (r.ref.ID.IsMark() || r.kind == wire.FileCame || r.kind == wire.FileMissed) && c.More() {
		c.Fixed(r.sum[:])
	}
}

// keyMarkRows sorts behind every name. A keyMark waits there for a link, since in a pouch it would take an ack's place.
const keyMarkRows = 0xff

func (s subject) isKeyMark() bool { return s.ref.ID.IsMark() && s.sum != wire.ID{} }

func (s subject) unreportedKey() []byte {
	switch name := s.ref.ID[len(s.ref.ID)-len(wire.StartID{}):]; {
	case s.sum == paid:
		return slices.Concat(paidRows, name)
	case s.isKeyMark():
		return append([]byte{rows.UnreportedTable, keyMarkRows}, name...)
	}
	return s.answerKey()
}

// answerKey puts a sender's marks ahead of its acks.
func (s subject) answerKey() []byte {
	return s.ref.Append(rows.NamePrefix(rows.UnreportedTable, s.from))
}

// mayMissOwners reports whether an answer that takes these ways must be stored. A relay that brought a letter brings it
// again until it has the answer. But a claim's answer also takes links that know nothing of it, and that may be dead.
func mayMissOwners(kind wire.AnswerKind, ways []Way) bool {
	carried := slices.ContainsFunc(ways, func(way Way) bool { return !isLink(way) })
	return carried && (kind >= wire.FileCame || !slices.ContainsFunc(ways, isLink))
}

// add never lets an answer wait for key marks, since the store may be lost at any moment.
func (u *unreported) add(s subject, date wire.Date) { u.addAt(s.unreportedKey(), s, date) }

func (u *unreported) addAt(key []byte, s subject, date wire.Date) {
	env := u.in.env
	record.Put(env.Store, key, &unreportedRow{s, date})
	u.none = false
	u.reviewCancels(false)
	u.alarm.NoLater(env.Host, max(env.Now(), u.busyUntil), u.send)
}

// resume follows a new path, or key marks that have become due.
func (u *unreported) resume() {
	if !u.none {
		u.reviewCancels(false)
	}
	if !u.none && !u.alarm.IsSet() {
		u.in.env.After(&u.alarm, 0, u.send)
	}
}

func (u *unreported) send() {
	in, link := u.in, u.in.links.Budget()
	if len(in.owners.ways()) == 0 {
		return
	}
	if wait := link.Wait(budget.Retries); wait > 0 {
		in.env.After(&u.alarm, wait, u.send)
		return
	}
	now, owed := in.env.Now(), u.answersOwed(reportedAtOnce)
	if len(owed) == 0 && now < u.restingUntil {
		u.alarm.Set(in.env.Host, u.restingUntil, u.send)
		return
	}
	timeout := timers.FirstPoll + 4*link.RetryTimeout()
	retryAt := now + pace.Backoff(timeout, u.tries, time.Hour)
	if len(owed) > 0 {
		u.busyUntil = now + timeout
	} else if owed = u.keyMarksOwed(); len(owed) > 0 {
		u.restingUntil = retryAt
	} else {
		u.none = true
		return
	}
	u.tries++
	u.alarm.Set(in.env.Host, retryAt, u.send)
	u.sign(owed, func(acks []*wire.Acknowledge) {
		u.batch = telling{acks, in.env.Now(), 0, in.env.Chance.Uint64(), make(map[roster.Key]int), nil, make(map[*wire.Acknowledge][]roster.Key)}
		for _, ack := range acks {
			u.batch.holders[ack] = nil
		}
		for _, way := range in.owners.ways() {
			for _, ack := range acks {
				way.Send(ack)
				link.Charge(budget.Retries, links.Cost(ack))
				u.batch.cost += links.Cost(ack)
			}
			owner, _ := way.Owner()
			for _, ask := range in.questionsAbout(acks, u.batch.question) {
				way.Send(ask)
				u.batch.unreplied[owner]++
			}
		}
	})
}

// takeReply forgets each answer that two owners have shown. It reports whether the reply was awaited.
func (u *unreported) takeReply(owner roster.Key, f *wire.Reply) bool {
	b := &u.batch
	if f.Question != b.question || b.unreplied[owner] == 0 {
		return false
	}
	b.unreplied[owner]--
	b.replies = append(b.replies, f)
	var stored []*wire.Acknowledge
	for _, ack := range b.acks {
		holders, open := b.holders[ack]
		switch {
		case !open || !needsNoMore(f, &ack.Answer):
		case isSecond(&holders, owner):
			delete(b.holders, ack)
			stored = append(stored, ack)
		default:
			b.holders[ack] = holders
		}
	}
	u.in.reported(stored, b.replies)
	if len(stored) > 0 && len(b.holders) == 0 {
		if subjectOf(stored[0]).isKeyMark() {
			u.restingUntil = u.in.env.Now() + u.rest()
		}
		u.refundIfQuick()
		u.tries, u.busyUntil = 0, 0
		u.in.env.After(&u.alarm, 0, u.send)
	}
	return true
}

// needsNoMore reports whether a reply shows its owner to have an answer. Replies list no refusals, but an owner
// that lacks one brings the letter again.
func needsNoMore(f *wire.Reply, a *wire.Answer) bool {
	return a.Kind == wire.Refused || slices.ContainsFunc(f.Answers, func(k wire.KeptAnswer) bool {
		return shownAs(&k.Answer) == shownAs(a) && k.Answer.Serial >= leastSerial(a)
	})
}

// A shownAnswer is what all signings of one answer have in common.
type shownAnswer struct {
	key  wire.KeyID
	from string
	id   wire.ID
}

// leastSerial is zero but for a mark of arrears, of which each signing says something else.
func leastSerial(a *wire.Answer) wire.Serial {
	if (subject{from: a.From, ref: a.Ref}).isOfArrears() {
		return a.Serial
	}
	return 0
}

func shownAs(a *wire.Answer) shownAnswer { return shownAnswer{a.ToKey, a.From, a.Ref.ID} }

// refundIfQuick follows a batch that two owners have confirmed. If its bytes would have taken twice as long at the measured rate, that
// rate is out of date. Answers are too small to measure it again, so they would keep its pace for good.
func (u *unreported) refundIfQuick() {
	if link := u.in.links.Budget(); u.in.env.Now()-u.batch.sentAt-link.RoundTrip() < pace.Transfer(u.batch.cost, link.Rate())/2 {
		link.Charge(budget.Retries, -u.batch.cost)
	}
}

// rest is the pause after a batch of key marks that two owners have confirmed. Acks wait in no relay's line, so those would
// take a busy cell from its mail. They rest for many times as long as the batch was held up.
func (u *unreported) rest() time.Duration {
	const times = 16
	heldUp := u.in.env.Now() - u.batch.sentAt - 2*u.in.links.Budget().RoundTrip()
	return min(times*max(heldUp, 0), keyMarkDelay)
}

// Unreported signs up to so many answers that the owners may lack, for a pouch, and calls done once they may leave. Each batch
// ends with the questions that make the owners show its answers.
func (in *Inbox) Unreported(most int, done func(batches [][]wire.Frame)) {
	in.unreported.sign(in.unreported.answersOwed(most), func(all []*wire.Acknowledge) {
		var batches [][]wire.Frame
		for acks := range slices.Chunk(all, reportedAtOnce) {
			var batch []wire.Frame
			for _, ack := range acks {
				batch = append(batch, ack)
			}
			for _, ask := range in.questionsAbout(acks, in.env.Chance.Uint64()) {
				batch = append(batch, ask)
			}
			batches = append(batches, batch)
		}
		done(batches)
	})
}

// ReportedByPouch takes what each of two or three owners has said to a pouch. As on a link, an answer is forgotten only if two show it.
func (in *Inbox) ReportedByPouch(acks []*wire.Acknowledge, said [][]wire.Frame) {
	var replies []*wire.Reply
	shown := make([]map[shownAnswer]wire.Serial, len(said))
	for i, frames := range said {
		shown[i] = make(map[shownAnswer]wire.Serial)
		for _, frame := range frames {
			if f, isReply := frame.(*wire.Reply); isReply {
				replies = append(replies, f)
				for _, kept := range f.Answers {
					shown[i][shownAs(&kept.Answer)] = kept.Answer.Serial
				}
			}
		}
	}
	in.reported(slices.DeleteFunc(acks, func(ack *wire.Acknowledge) bool {
		a, holders := &ack.Answer, 0
		for _, answers := range shown {
			if serial, has := answers[shownAs(a)]; has && serial >= leastSerial(a) {
				holders++
			}
		}
		return a.Kind != wire.Refused && holders < 2
	}), replies)
}

// answersOwed lists up to so many, but no key marks that may be put off.
func (u *unreported) answersOwed(most int) (owed []*unreportedRow) {
	for key, row := range record.Values[unreportedRow](u.in.env.Store, []byte{rows.UnreportedTable}, nil) {
		if key[1] == keyMarkRows || len(owed) == most {
			break
		}
		owed = append(owed, row)
	}
	return owed
}

// keyMarksOwed takes the next batch of those. Arrears are paid only when no other is left.
func (u *unreported) keyMarksOwed() (owed []*unreportedRow) {
	for _, row := range record.Values[unreportedRow](u.in.env.Store, []byte{rows.UnreportedTable, keyMarkRows}, nil) {
		if row.sum == paid && len(owed) > 0 && owed[0].sum != paid {
			break
		}
		if row.sum == paid {
			delete(u.inArrears, row.ref.ID)
		}
		if owed = append(owed, row); len(owed) == reportedAtOnce || u.wouldDelayAcks(len(owed)) {
			break
		}
	}
	return owed
}

func (u *unreported) sign(owed []*unreportedRow, done func([]*wire.Acknowledge)) {
	in := u.in
	if len(owed) == 0 {
		in.env.Host.After(0, func() { done(nil) })
		return
	}
	var acks []*wire.Acknowledge
	for _, row := range owed {
		acks = append(acks, in.answers.tag(in.answers.sign(row.subject), row.date, roster.Key{}))
	}
	in.answers.afterCommit(func() { done(acks) })
}

// wouldDelayAcks reports whether a batch of so many key marks fills the link for so long that a new letter's ack could be overdue.
func (u *unreported) wouldDelayAcks(marks int) bool {
	const toAllOwners, longest = 3 * 120, 15 * time.Millisecond
	return pace.Transfer(marks*toAllOwners, u.in.links.Budget().Rate()) > longest
}

// reported forgets answers that two owners have.
func (in *Inbox) reported(acks []*wire.Acknowledge, replies []*wire.Reply) {
	for _, ack := range acks {
		s := subjectOf(ack)
		if s.sum != paid || !in.unreported.isInArrears(s.ref.ID) {
			in.env.Store.Delete(s.unreportedKey())
		}
		if s.isKeyMark() && !s.isOfArrears() && in.history.rollbacks > 0 { // it may have waited among the acks; see leaveKeyMark
			in.env.Store.Delete(s.answerKey())
		}
		in.checkArrears(ack, replies)
	}
	in.unreported.reviewCancels(len(acks) > 0)
}

func subjectOf(ack *wire.Acknowledge) subject {
	a := &ack.Answer
	return subject{kind: a.Kind, from: a.From, ref: a.Ref, sum: a.RunSum}
}
