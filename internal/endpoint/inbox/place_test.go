package inbox

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

func shifted(by time.Duration) mark { return func(l *wire.Letter) { l.Date = l.Date.Add(by) } }

// hasUnplaced requires just these texts to be marked as of unknown order.
func (r *rig) hasUnplaced(texts ...string) {
	r.t.Helper()
	var got []string
	for _, m := range r.in.List(0, 1<<20) {
		if m.OrderUnknown {
			got = append(got, string(m.Body))
		}
	}
	r.Expect(slices.Equal(got, texts), "the order is unknown of %q, and should be of %q", got, texts)
}

func TestNoDateProvesThePlaceOfALetterThatBranchesOff(t *testing.T) {
	for ahead, isLate := range map[time.Duration]bool{70 * 365 * 24 * time.Hour: true, time.Minute: false} {
		r := start(t)
		bilal := r.writer("bilal")
		first := bilal.writes("first")
		forgotten, restored := bilal.writes("forgotten", after(first), shifted(ahead)), bilal.writes("restored", follows(first), broken)
		r.a.says(first, restored)
		r.wait(second, r.owners()...)
		r.a.says(forgotten)
		if isLate {
			r.a.says(bilal.writes("next", after(restored)))
			r.has("first", "restored", "forgotten*", "next")
			r.hasUnplaced()
		} else {
			r.hasUnplaced("forgotten")
		}
	}
}

func TestAFormerPhonesMailIsMarkedThoughItsCardHasNoRank(t *testing.T) {
	r := start(t)
	identity, c := r.Enrol("bilal", 0)
	former := &writer{rig: r, identity: identity, card: c}
	r.a.says(r.writer("bilal").writes("new phone", broken))
	r.wait(second, r.owners()...)
	r.a.says(former.writes("old phone", shifted(time.Minute)))
	r.hasUnplaced("old phone")
}

func TestAllOfAStretchIsMarkedIfTooFewOwnersHaveListedTheMailBeforeIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	bilal.oneBox = true
	one := bilal.writes("one", broken)
	r.a.says(one, bilal.writes("two", broken, after(one)))
	r.wait(time.Minute, r.a)
	r.hasUnplaced("one", "two")
}

func TestASecondSealingDoesNotLetTheMailBehindItPassEarlierMail(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	var bodies []func()
	long := func(text string) label.Label {
		data, sealer := []byte(text), blob.NewSealer(blob.Key{1})
		sealer.Seal(data)
		body := sealer.Finish().Secret
		bodies = append(bodies, func() { r.in.Files().Downloads().Supply(body.Blob, &wire.Chunks{Data: data}) })
		return label.Label{Fields: label.Fields{label.BodyIn(body)}}
	}
	said := long("report")
	report := bilal.seals(said)
	order := bilal.seals(long("order"), after(report))
	bilal.oneBox = true
	resealed := bilal.seals(said, broken, again)
	r.a.says(report, order, resealed, bilal.writes("correction", broken, again, after(resealed)))
	for _, arrive := range bodies {
		r.wait(3*second, r.owners()...)
		r.do(arrive)
	}
	r.wait(second, r.owners()...)
	r.has("report", "order", "correction")
}

// Two copies of a sender have sealed one backlog, and only the last letter of the older sealing is left.
func TestTwoSealingsOfOneBacklogDoNotWaitForEachOther(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	chain := func() (letters []*wire.Deliver) {
		letters = append(letters, bilal.writes("1"))
		for _, text := range []string{"2", "3"} {
			letters = append(letters, bilal.writes(text, after(letters[len(letters)-1])))
		}
		return letters
	}
	for _, f := range append(chain()[2:], chain()...) {
		r.a.says(f)
	}
	r.wait(2*second, r.owners()...)
	r.has("1", "2", "3")
}

func TestNoLetterThatMayBeARepeatIsTakenOnOldReplies(t *testing.T) {
	r := start(t)
	r.goBack()
	repeat := r.writer("bilal").writes("pay 100")
	r.a.says(repeat)
	r.wait(4*second, r.a, r.b)
	ack := wire.Reply{Answers: []wire.KeptAnswer{{Answer: answerBy(r.Identity, wire.Acked, "bilal", repeat.Letter.ID, r.a.greeting().Leaps[0].First)}}}
	for range 100 {
		r.b.replies(ack)
		r.wait(200*milli, r.a)
	}
	r.has()
}

func TestALetterOnOneOwnersWordIsMarkedAsAPossibleRepeat(t *testing.T) {
	for replying, marked := range map[int]bool{1: true, 2: false} {
		r := start(t)
		r.goBack()
		r.wait(10 * second) // so that the lost store had stopped when it was written
		r.a.says(r.writer("bilal").writes("pay 100"))
		r.wait(time.Minute, r.owners()[:replying]...)
		r.has("pay 100")
		r.Expect(r.in.List(0, 1)[0].MayRepeat == marked, "with %d replies the mark is wrong", replying)
	}
}

func TestOneRelaysMailWaitsAtAStartForASecondGreeting(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	replayed := bilal.writes("replayed")
	r.connect()
	r.a.says(new(wire.Shown), replayed)
	r.wait(2 * second)
	r.b.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", replayed.Letter.ID, r.a.greeting().Leaps[0].First)}})
	r.has()

	r = start(t)
	r.connect()
	r.a.says(new(wire.Shown), r.writer("bilal").writes("one"))
	r.wait(timers.SecondGreeting + second)
	r.connect()
	r.a.says(new(wire.Shown), r.writer("carmen").writes("two"))
	r.has("one", "two")
}

func TestOldMailWaitsAtARestoredPhoneWhileItsOwnersSayNotYet(t *testing.T) {
	r := start(t)
	r.goBack()
	r.a.says(r.writer("bilal").writes("pay 100", shifted(-time.Minute)))
	for began := r.Now(); r.Now() < began+timers.LongestLag+time.Minute; r.wait(200 * milli) {
		for _, o := range r.owners() {
			o.replies(wire.Reply{Takeover: wire.Takeover{Incomplete: true, UnderWay: true}})
		}
		if r.Now() < began+3*time.Minute {
			r.has()
		}
	}
	r.has("pay 100")
	r.Expect(r.in.List(0, 1)[0].MayRepeat, "it has no mark")
}

// The store is a copy that was put back by hand, so it has forgotten the letter and does not know that it went back.
func TestAReplayIsMarkedThoughOnlyALiarAnswersAtAStart(t *testing.T) {
	r := start(t)
	replayed := r.writer("bilal").writes("replayed")
	r.connect()
	r.a.says(new(wire.Shown), replayed)
	r.wait(2 * timers.SecondGreeting)
	r.b.says(&wire.Shown{Answers: []wire.Answer{answerBy(r.Identity, wire.Acked, "bilal", replayed.Letter.ID, r.a.greeting().Leaps[0].First)}})
	for _, m := range r.in.List(0, 1) {
		r.Expect(m.MayRepeat, "the replay is shown with no mark")
	}
}

func guessed(l *wire.Letter) { broken(l); letter.SetWriting(l, l.Date, letter.Guessed, 0) }
func untimed(l *wire.Letter) { broken(l); letter.SetWriting(l, l.Date, letter.Untimed, 0) }

// comes has an owner bring some letters, and all three say that they know of no others.
func (r *rig) comes(letters ...wire.Frame) {
	r.a.says(letters...)
	r.wait(second, r.owners()...)
}

func TestOnlyTheRelaysTimeOrdersTwoStoresThatBothBrokeOff(t *testing.T) {
	for name, c := range map[string]struct {
		first, second mark
		unplaced      []string
	}{
		"both were timed":    {broken, broken, nil},
		"the first guessed":  {guessed, broken, []string{"first", "second"}},
		"the second guessed": {broken, guessed, []string{"second"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			bilal := r.writer("bilal")
			r.comes(bilal.writes("hello"), bilal.writes("first", c.first), bilal.writes("second", c.second))
			r.has("hello", "first", "second")
			r.hasUnplaced(c.unplaced...)
		})
	}
}

func TestASlowClockDoesNotMakeARestoredPhonesTextLate(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.comes(bilal.writes("cross"))
	r.comes(bilal.writes("do not cross", shifted(-time.Hour), guessed))
	r.has("cross", "do not cross")
	r.hasUnplaced("do not cross")
}

func TestNamingAMessageWhosePlaceIsUnknownProvesNothing(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.comes(bilal.writes("correction"))
	one := bilal.writes("one", untimed)
	two := bilal.writes("two", untimed, follows(one))
	r.comes(one, two)
	r.wait(10 * second)
	r.comes(bilal.writes("new", broken, after(two)))
	r.has("correction", "one", "two", "new")
	r.hasUnplaced("one", "two")

	r = start(t)
	bilal = r.writer("bilal")
	r.comes(bilal.writes("correction"))
	one = bilal.writes("one")
	r.comes(one, bilal.writes("two", after(one)))
	r.hasUnplaced("one", "two")
}

func TestALetterAfterABreakIsMarkedIfItIsDatedAhead(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.comes(bilal.writes("under the thief", shifted(70*365*24*time.Hour), broken), bilal.writes("restored again", broken))
	r.has("restored again", "under the thief")
	r.hasUnplaced("under the thief")
}

// A lost store took a backlog, and its cell was lost with most of the acks. Pieces of it come back, the last one first.
func TestPiecesOfALostStoresMailComeMarkedAndBehindGaps(t *testing.T) {
	r := start(t)
	r.goBack()
	bilal := r.writer("bilal")
	letters := []*wire.Deliver{bilal.writes("1")}
	for _, text := range []string{"2", "3", "4"} {
		letters = append(letters, bilal.writes(text, after(letters[len(letters)-1])))
	}
	for _, at := range []int{3, 1} {
		ack := answerBy(r.Identity, wire.Acked, "bilal", letters[at-1].Letter.ID, r.a.greeting().Leaps[0].First)
		r.comes(letters[at], &wire.Shown{Answers: []wire.Answer{ack}})
	}
	r.has("4", "2*")
	r.Expect(len(r.in.Gaps()) == 2, "the gaps are %v", r.in.Gaps())
}

func TestAFormerPhonesAckThatDoesNotCountMarksItsMessage(t *testing.T) {
	r := start(t)
	r.do(func() { r.in.history.breakOff(false) })
	former, _ := r.Enrol(r.Identity.Name, 0)
	repeat := r.writer("bilal").writes("pay 100", again)
	r.a.says(repeat)
	for _, o := range r.owners() {
		o.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: answerBy(former, wire.Acked, "bilal", repeat.Letter.ID, 1)}}})
	}
	r.has("pay 100")
	r.Expect(r.in.List(0, 1)[0].MayRepeat, "it has no mark")
}

func TestTheRelaysTimeSupersedesAGuess(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	lost := bilal.writes("lost", shifted(-time.Minute), broken)
	guess := bilal.writes("guess", guessed)
	r.comes(guess, bilal.writes("timed", broken, after(guess)))
	r.comes(lost)
	r.has("guess", "timed", "lost*")
}

// offline is for a sender that knows of no break, and has heard no relay since it rebooted.
func offline(backlog uint64) mark {
	return func(l *wire.Letter) { again(l); letter.SetWriting(l, l.Date, letter.Guessed, backlog) }
}

// A restored phone writes an order, and is lost. The folder that is then put back by hand writes the correction.
func TestALostStoresOrderIsMarkedBehindAFolderThatWasPutBackByHand(t *testing.T) {
	for name, c := range map[string]struct{ order, correction []mark }{
		"the folder has a slow clock":  {[]mark{broken}, []mark{shifted(-time.Hour), offline(1)}},
		"no relay had timed the order": {[]mark{guessed}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			bilal := r.writer("bilal")
			hello := bilal.writes("hello")
			r.comes(hello)
			order := bilal.writes("cross", append(c.order, follows(hello))...)
			r.wait(10 * second)
			r.comes(bilal.writes("do not cross", append(c.correction, follows(hello))...))
			r.comes(order)
			r.hasUnplaced("cross")
		})
	}
}

// One copy has written two texts offline before the other's correction, and seals the second only once it has the ack of the first.
func TestOnlyAMessageThatWasWrittenAfterADoubtEndsIt(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	hello := bilal.writes("hello")
	r.comes(hello, bilal.writes("correction", follows(hello)))
	one := bilal.writes("one", follows(hello), offline(1))
	r.comes(one)
	two := bilal.writes("two", follows(one), offline(2))
	r.comes(two)
	r.restart()
	r.comes(bilal.writes("new", after(two), offline(2)))
	r.has("hello", "correction", "one", "two", "new")
	r.hasUnplaced("one", "two")
}

func TestAnUnshownLetterLendsNoProofThatItLacks(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	keyed := label.Label{Data: []byte("hello"), Fields: label.Fields{{Kind: label.Once, Value: make([]byte, len(label.SendTag{}))}}}
	hello := bilal.seals(keyed)
	r.comes(hello, bilal.writes("correction", after(hello)))
	keyed.Sent++
	resend := bilal.seals(keyed, offline(1))
	r.comes(resend, bilal.writes("order", after(resend), offline(2)))
	r.has("hello", "correction", "order")
	r.hasUnplaced("order")
}

func TestAnUnshownNoticeLendsNoProofThatItLacks(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	r.comes(bilal.writes("correction"))
	notice := bilal.givesUp(wire.ID{1}, offline(1))
	r.comes(notice, bilal.writes("order", after(notice), offline(2)))
	r.has("correction", "order")
	r.hasUnplaced("order")
}

func (w *writer) givesUp(text wire.ID, marks ...mark) *wire.Deliver {
	fields := label.Fields{{Kind: label.Unread, Value: wire.Marshal(nil, new(label.Report))}, {Kind: label.GivenUp, Value: text[:]}}
	return w.seals(label.Label{Fields: fields}, marks...)
}

func TestATextThatComesThoughItWasGivenUpEarnsNoMark(t *testing.T) {
	for _, noticeFirst := range []bool{false, true} {
		r := start(t)
		bilal, data, sealer := r.writer("bilal"), []byte("report"), blob.NewSealer(blob.Key{1})
		sealer.Seal(data)
		body, hello := sealer.Finish().Secret, bilal.writes("hello")
		report := bilal.seals(label.Label{Fields: label.Fields{label.BodyIn(body)}}, follows(hello))
		notice := bilal.givesUp(report.Letter.ID, follows(hello))
		if r.comes(hello); noticeFirst {
			r.comes(notice)
		}
		r.comes(report)
		r.do(func() { r.in.Files().Downloads().Supply(body.Blob, &wire.Chunks{Data: data}) })
		r.comes(notice, bilal.writes("next", after(notice)))
		r.has("hello", "report", "next")
		r.hasUnplaced()
	}
}

// Its sender has asked the owners too, but one was silent and another had yet to be given the ack.
func TestOldMailThatIsCarriedToANewPhoneIsMarkedWithoutItsOwnersWord(t *testing.T) {
	r := start(t)
	r.do(func() { r.in.history.breakOff(false); r.in.history.followTime() })
	bilal, nearby := r.writer("bilal"), &Carrier{Reply: func(wire.Frame) {}}
	old := bilal.writes("pay 100", again)
	r.wait(time.Minute)
	r.do(func() { r.links.Close(slices.Clone(r.links.Ranked())...) })
	for _, f := range []*wire.Deliver{old, bilal.writes("new", after(old), again)} {
		r.do(func() { r.in.Received(nearby, f) })
	}
	r.Run(2 * time.Minute)
	r.has("pay 100", "new")
	got := r.in.List(0, 2)
	r.Expect(got[0].MayRepeat && !got[1].MayRepeat, "the marks are %v and %v", got[0].MayRepeat, got[1].MayRepeat)
}

func TestAGuessHidesNoSignThatTheRelaysTimeHasGiven(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	lost, timed := bilal.writes("lost", shifted(-time.Minute), broken), bilal.writes("timed", broken)
	r.comes(timed, bilal.writes("guess", guessed, after(timed)))
	r.comes(lost)
	r.has("timed", "guess", "lost*")
}

func TestALetterThatFollowsAMisplacedGuessIsLateByItsOwnTime(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	guess := bilal.writes("guess", shifted(-time.Minute), broken, guessed)
	lost := bilal.writes("lost", shifted(-time.Minute), after(guess))
	r.comes(bilal.writes("correction", broken))
	r.comes(guess, lost)
	r.has("correction", "guess", "lost*")
}
