package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// answers holds back all that the inbox says, to relays and to its program, until what it rests on is on disk.
type answers struct {
	in *Inbox
	// made spares a signature and a serial for the copies of a letter that follow it.
	made *recent.Map[subject, *wire.Answer]

	next    batch
	syncing bool
}

// A subject is what an answer says.
type subject struct {
	kind wire.AnswerKind
	from string
	ref  wire.Ref
	sum  wire.ID // of a keyMark, or wire.Reopened
}

// A batch is what waits for one sync.
type batch struct {
	owed   []owedAnswer
	events []report.Event
	then   []func()
}

// mostOwedAnswers is reached only by repeats, while the disk refuses to sync. The oldest go, since relays ask again.
const mostOwedAnswers = 8 * mostHeld

type owedAnswer struct {
	way    Way
	answer *wire.Answer
	date   wire.Date // of its letter
}

func newAnswers(in *Inbox) *answers {
	return &answers{in: in, made: recent.New[subject, *wire.Answer](4096)}
}

// ack acknowledges the id of a letter.
func (as *answers) ack(from string, ref wire.Ref, ways ...Way) {
	as.give(subject{kind: wire.Acked, from: from, ref: wire.Ref{ID: ref.ID}}, ref.Date, ways)
}

func (as *answers) refuse(from string, ref wire.Ref, ways ...Way) {
	as.give(subject{kind: wire.Refused, from: from, ref: ref}, ref.Date, ways)
}

// isFresh reports whether an id was acknowledged so lately that its letter may have crossed the ack.
func (as *answers) isFresh(from string, id wire.ID) bool {
	_, made := as.made.Get(subject{kind: wire.Acked, from: from, ref: wire.Ref{ID: id}})
	return made
}

// sign makes an answer, which may leave after the next commit.
func (as *answers) sign(s subject) *wire.Answer {
	in := as.in
	today := wire.DayOf(in.now().Time())
	a, made := as.made.Get(s)
	if !made || a.Day != today || (s.kind == wire.Refused && a.Serial <= in.serials.noted) {
		a = &wire.Answer{Kind: s.kind, From: s.from, To: in.env.Identity.Name, ToKey: in.keyID, Ref: s.ref, RunSum: s.sum, Serial: in.serials.next(), Day: today}
		if from := in.ledger.correspondent(s.from); s.kind == wire.Acked && from.last == s.ref.ID {
			a.RunSum = from.runSum
		}
		letter.SignAnswer(in.env.Identity.Key, a)
		as.made.Put(s, a)
	}
	return a
}

func (as *answers) give(s subject, date wire.Date, ways []Way) {
	a := as.sign(s)
	if mayMissOwners(s.kind, ways) {
		as.in.unreported.add(s, date)
	}
	if len(as.next.owed) >= mostOwedAnswers {
		as.next.owed = slices.Delete(as.next.owed, 0, mostOwedAnswers/2)
	}
	for _, way := range ways {
		as.next.owed = append(as.next.owed, owedAnswer{way, a, date})
	}
	as.commit()
}

// tell gives the program an event with the next commit.
func (as *answers) tell(event report.Event) { as.next.events = append(as.next.events, event) }

// afterCommit calls f once the program has been told of all that is in the inbox now.
func (as *answers) afterCommit(f func()) {
	as.next.then = append(as.next.then, f)
	as.commit()
}

// commit keeps one sync under way, and lets what comes meanwhile share the next.
func (as *answers) commit() {
	in, b := as.in, as.next
	if as.syncing || len(b.owed)+len(b.events)+len(b.then) == 0 {
		return
	}
	as.syncing, as.next = true, batch{}
	in.serials.flush()
	written, began := in.counts.Inbox(), in.env.Now()
	in.env.Store.Sync(func() {
		in.synced = written
		in.links.Budget().ObserveCommit(in.env.Now() - began)
		for _, owed := range b.owed {
			first, _ := owed.way.Owner()
			owed.way.Send(as.tag(owed.answer, owed.date, first))
		}
		for _, event := range b.events {
			in.env.Notify(event)
		}
		for _, f := range b.then {
			f()
		}
		in.links.TellPreference()
		as.syncing = false
		as.commit()
	})
}

// tag tags an answer for the other owners, to whom the first passes it on.
func (as *answers) tag(a *wire.Answer, date wire.Date, first roster.Key) *wire.Acknowledge {
	env, frame := as.in.env, &wire.Acknowledge{Answer: *a, Date: date}
	for seat, owner := range env.Home().Relays {
		if owner.Key == first {
			continue
		}
		if pair := env.Pairs.With(owner.Key); pair != nil {
			frame.Tags[seat] = pair.AnswerTag(a)
		}
	}
	return frame
}
