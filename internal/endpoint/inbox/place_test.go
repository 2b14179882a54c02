package inbox

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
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
