package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const day = 24 * time.Hour

// pass lets days go by, at the end of which the roster is renewed.
func pass(l *relaytest.Lone, days int) {
	l.Machine.Kill()
	l.World.Run(time.Duration(days) * day)
	l.Restart()
	l.Publish(nil)
	l.World.Run(time.Minute)
}

func isKept(l *relaytest.Lone, of *relaytest.Letter) bool { return l.Mail.AnswerTo(of.Place()) != nil }

func rowsIn(l *relaytest.Lone, table byte) (rows int) {
	l.Node.Store.Scan([]byte{table}, nil, func(_, _ []byte) bool { rows++; return true })
	return rows
}

func TestAnAnswerGoesAfterThirtyDaysUnlessItIsTheNewestOrALetterNamesIt(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	plain, named, newest := l.Write(0, 1, nil), l.Write(0, 1, nil), l.Write(0, 1, nil)
	waiting := l.Write(0, 1, named)
	for _, each := range []*relaytest.Letter{plain, named, newest} {
		l.LastSerial += 1 << 30
		l.Acknowledge(each)
	}
	restart(l)
	pass(l, 30)
	if !isKept(l, plain) {
		t.Error("an answer went early")
	}
	pass(l, 2)
	if isKept(l, plain) || !isKept(l, named) || !isKept(l, newest) {
		t.Errorf("kept: the plain %v, the named %v, the newest %v", isKept(l, plain), isKept(l, named), isKept(l, newest))
	}
	l.Acknowledge(waiting)
	l.World.Run(timers.PinnedAnswers + time.Minute)
	if answers, serials := rowsIn(l, node.AnswerTable), rowsIn(l, node.SerialTable); answers != 1 || serials != 1 {
		t.Errorf("%d answers and %d serials are left", answers, serials)
	}
}

func TestTheAnswerToALetterThatIsDatedAheadIsFound(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	ahead := draft(l, nil).With(func(l *wire.Letter) { l.Date = wire.MaxDate })
	l.Acknowledge(ahead)
	l.World.Run(5 * time.Minute)
	if l.Mail.LikelyAnswerTo(ahead.Place()) == nil {
		t.Error("the letter would be stored again")
	}
}

func TestAnAnswerGoesOnlyWhenBothTheClockAndTheRosterCallItOld(t *testing.T) {
	for _, wrong := range []string{"clock", "roster"} {
		l := enrolled(t, 2, mailbox.Limits{})
		first := l.Write(0, 1, nil)
		l.Acknowledge(first)
		l.Acknowledge(l.Write(0, 1, nil))
		if wrong == "clock" {
			l.Machine.Skew = 100 * day
		} else {
			restart(l)
			l.Machine.Kill()
			l.World.Run(100 * day)
			l.Machine.Skew = -100 * day
			l.Restart()
			l.Publish(nil)
		}
		l.World.Run(2 * time.Hour)
		if !isKept(l, first) {
			t.Errorf("the answer went on the word of the %s alone", wrong)
		}
	}
}

func TestAnAnswerOfAWrongDayDeletesAndIsKeptOnlyIfALetterNamesIt(t *testing.T) {
	for _, c := range []struct {
		off, rosterLife int // in days
		kept            bool
	}{{-40, 7, false}, {3, 7, true}, {10, 7, false}, {40, 7, false}, {25, 30, true}, {33, 30, false}} {
		l := enrolled(t, 2, mailbox.Limits{})
		l.Publish(func(r *roster.Roster) { r.Expires = r.Issued.Add(time.Duration(c.rosterLife) * day) })
		alone, named := l.Write(0, 1, nil), l.Write(0, 1, nil)
		waiting := l.Write(0, 1, named)
		acks := map[*relaytest.Letter]*wire.Answer{alone: l.NewAck(alone), named: l.NewAck(named)}
		l.Acknowledge(l.Write(0, 1, nil))
		for of, ack := range acks {
			ack.Day = wire.Day(int(ack.Day) + c.off)
			l.Take(ack, mailbox.Arrival{Date: of.Date})
		}
		expectWaiting(t, l, waiting)
		if isKept(l, alone) != c.kept || !isKept(l, named) {
			t.Errorf("%d days off, kept: the one alone %v, the named %v", c.off, isKept(l, alone), isKept(l, named))
		}
	}
}

func TestOfTwoAnswersToOneIDTheLaterStays(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	of := draft(l, nil)
	earlier, later := l.NewAck(of), l.NewAck(of)
	for _, a := range []*wire.Answer{earlier, later, earlier} {
		l.Take(a, mailbox.Arrival{})
	}
	if got := l.Mail.AnswerTo(of.Place()).Answer; got != *later {
		t.Errorf("the answer with serial %d stayed", got.Serial)
	}
}

func TestAFormerKeysAckCountsOnTheWordOfTwoRelaysOfOneCell(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	cells, _ := rostertest.Cells(l.World, 3)
	l.Publish(func(r *roster.Roster) { r.Cells = append(r.Cells, cells[1:]...) })
	own, other := l.Node.Roster().Cells[0].Relays, l.Node.Roster().Cells[1].Relays
	inTime, tooLate := l.Write(0, 1, nil), l.Write(0, 1, nil)
	l.Acknowledge(inTime)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(1, 2)) })
	ack := l.NewAck(tooLate)
	for _, witness := range []roster.Key{own[1].Key, own[1].Key, other[0].Key, cells[2].Relays[0].Key, {1}, {2}} {
		l.Take(ack, mailbox.Arrival{CountedBy: []roster.Key{witness}})
		restart(l)
	}
	if !l.Mail.AnswerTo(inTime.Place()).Counts || l.Mail.AnswerTo(tooLate.Place()).Counts {
		t.Error("the wrong ack counts")
	}
	if !l.Mail.Holds(tooLate.Place()) {
		t.Error("a thief's ack deleted the letter, of which the replacement must be told")
	}
	l.Take(ack, mailbox.Arrival{CountedBy: []roster.Key{other[1].Key}})
	if !l.Mail.AnswerTo(tooLate.Place()).Counts || l.Mail.Holds(tooLate.Place()) {
		t.Error("two relays' word did not count")
	}
}

// Each of the two may have a liar.
func TestACellAndItsSuccessorAreNotOneCellForCountingAnAck(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	cells, _ := rostertest.Cells(l.World, 3)
	former, present := cells[1], cells[2]
	present.Name = former.Name
	l.Publish(func(r *roster.Roster) {
		r.Cells = append(r.Cells, present)
		for _, relay := range former.Relays {
			r.Removed = append(r.Removed, roster.Removed{Relay: relay, Cell: former.Name, Version: r.Version, At: r.Issued, Awaited: true})
		}
	})
	tooLate := l.Write(0, 1, nil)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(1, 2)) })
	ack := l.NewAck(tooLate)
	for i, witness := range []roster.Relay{former.Relays[0], present.Relays[0], former.Relays[1]} {
		l.Take(ack, mailbox.Arrival{CountedBy: []roster.Key{witness.Key}})
		if counts := l.Mail.AnswerTo(tooLate.Place()).Counts; counts != (i == 2) {
			t.Errorf("after %d words it counts: %v", i+1, counts)
		}
	}
}

// It may have missed the news that the key has ended.
func TestARelayThatIsCatchingUpCountsNoAckByItself(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	of := l.Write(0, 1, nil)
	l.CatchingUp = true
	ack := l.Acknowledge(of)
	early := l.Mail.AnswerTo(of.Place()).Counts
	l.CatchingUp = false
	l.Take(ack, mailbox.Arrival{})
	if late := l.Mail.AnswerTo(of.Place()).Counts; early || !late {
		t.Errorf("it counted at first: %v, and later: %v", early, late)
	}
}

func TestAnAckThatCameEarlyCountsOnceItsKeyProvesToHaveTheNameStill(t *testing.T) {
	l := enrolled(t, 3, mailbox.Limits{})
	toKept, toEnded := l.Write(0, 1, nil), l.Write(0, 2, nil)
	l.CatchingUp = true
	l.Acknowledge(toKept)
	l.Acknowledge(toEnded)
	restart(l)
	l.World.Run(time.Minute)
	l.Machine.Do(func() { l.Cards.Learn(relaytest.Card(2, 2)) })
	l.CatchingUp = false
	l.World.Run(time.Minute)
	if kept, ended := l.Mail.AnswerTo(toKept.Place()).Counts, l.Mail.AnswerTo(toEnded.Place()).Counts; !kept || ended {
		t.Errorf("the present key's ack counts: %v, and the ended key's: %v", kept, ended)
	}
}

func TestAnAnswerIsFoundInEachStretchOfSerialsThatHasOne(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	for _, serial := range []wire.Serial{1 << 40, 101, 1<<30 + 1, 100, 1 << 30} {
		l.LastSerial = serial - 1
		l.Acknowledge(draft(l, nil))
	}
	restart(l)
	to := draft(l, nil).Place().To
	for leap, want := range map[wire.Leap]wire.Serial{
		{First: 101, Last: 1 << 20}: 101, {First: 102, Last: 1<<30 - 1}: 0, {First: 102, Last: 1 << 35}: 1<<30 + 1,
		{First: 1<<40 + 1, Last: 1 << 50}: 0, {Last: wire.MaxSerial}: 1 << 40,
	} {
		if got := l.Mail.Within(to, leap); (got != nil) != (want != 0) || (got != nil && got.Serial != want) {
			t.Errorf("in %v it found %+v", leap, got)
		}
	}
	if l.Mail.HasAnswersOfOthers(to) || !l.Mail.HasAnswersOfOthers(mailbox.Address{Name: to.Name}) {
		t.Error("it takes one key's answers for another's")
	}
}

func TestAFloodOfAnswersCostsOnlyItsSendersOldest(t *testing.T) {
	const most = 1000
	l := enrolled(t, 3, mailbox.AnswerLimit(most))
	var quiet, flood []*relaytest.Letter
	var acks []*wire.Answer
	for range 50 {
		quiet = append(quiet, l.Write(2, 1, nil))
		l.Acknowledge(quiet[len(quiet)-1])
	}
	for i := range 5 * most {
		flood = append(flood, l.Write(0, 1, nil))
		acks = append(acks, l.Acknowledge(flood[i]))
		l.World.Run(time.Millisecond)
		if i == 2*most {
			restart(l)
		}
	}
	restart(l)
	l.Take(acks[0], mailbox.Arrival{})
	expectWaiting(t, l)
	lost := func(of *relaytest.Letter) bool { return !isKept(l, of) }
	if rows := rowsIn(l, node.AnswerTable); rows > most*3/2 || isKept(l, flood[0]) {
		t.Errorf("%d answers are kept, and the flood's first among them: %v", rows, isKept(l, flood[0]))
	}
	if slices.ContainsFunc(quiet, lost) || slices.ContainsFunc(flood[len(flood)-most/4:], lost) {
		t.Error("an answer went that is another sender's, or new")
	}
}

func TestAThiefsFloodOfAnswersCostsItsReplacementNone(t *testing.T) {
	const most = 100
	l := enrolled(t, 2, mailbox.AnswerLimit(most))
	l.LastSerial = wire.MaxSerial / 2
	for range 3 * most {
		l.Acknowledge(l.Write(0, 1, nil))
		l.World.Run(time.Millisecond)
	}
	l.LastSerial = 0
	next := l.NewLetter(relaytest.Card(0, 1), relaytest.Card(1, 2), nil, 0)
	l.Acknowledge(next)
	if !isKept(l, next) {
		t.Error("the next key's first answer was taken for part of the flood")
	}
}

func TestTheAnswersOfALeapAreFoundUnderEveryDayThatItSpans(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	for _, serial := range []wire.Serial{1, 1 << 20, 1<<20 + 1, 1<<20 + 2, 1 << 21, 1 << 30} {
		l.LastSerial = serial - 1
		l.Acknowledge(draft(l, nil))
		l.World.Run(2 * time.Second)
		pass(l, 1)
	}
	var got []wire.Serial
	done := false
	l.Machine.Do(func() {
		note := func(a *wire.Answer) { got = append(got, a.Serial) }
		l.Mail.EachAnswerWithin(draft(l, nil).Place().To, wire.Leap{First: 1<<20 + 1, Last: 1 << 29}, note, func() { done = true })
	})
	if !done || !slices.Equal(got, []wire.Serial{1<<20 + 1, 1<<20 + 2, 1 << 21}) {
		t.Errorf("it found %v", got)
	}
}

func TestTheAckOfAConvertedLetterDoesNotGoToItsSender(t *testing.T) {
	l := enrolled(t, 2, mailbox.Limits{})
	resent := l.Write(0, 1, nil)
	converted := draft(l, nil).With(func(l *wire.Letter) { l.Form, l.Date = wire.Converted, 64*1_700_000_000+1 })
	l.Add(converted)
	expectWaiting(t, l, converted, resent)
	q := l.Mail.Queue(resent.Place().To, resent.From)
	e, _ := q.Find(resent.Ref)
	q.HeardFrom(e, node.Origin{Ticket: 2})
	if taken := l.Take(l.NewAck(converted), mailbox.Arrival{Date: converted.Date}); !taken.New || len(taken.Origins) != 0 {
		t.Errorf("the converted letter's ack: %+v", taken)
	}
	if taken := l.Take(l.NewAck(resent), mailbox.Arrival{Date: resent.Date}); len(taken.Origins) != 1 {
		t.Errorf("the new letter's ack: %+v", taken)
	}
}
