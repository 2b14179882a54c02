package probe

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A bench is a Search at 2 kbit/s whose datagrams the test answers.
type bench struct {
	*Search
	host.Host
	world    *world.World
	sent     []*request
	outcomes []Outcome
}

type request struct {
	at       time.Duration
	relay    roster.Key
	data     []byte
	answered func([]byte)
	stopped  bool
}

func (r *request) Stop() { r.stopped = true }

func (r *request) answer(update []byte) {
	r.answered(Answerer(r.relay, serving(update), random)(r.data))
}

func (r *request) isQuestion() bool { return len(r.data) <= BareAnswer }

func (b *bench) Probe(address string, data []byte, answered func([]byte)) host.Timer {
	r := &request{at: b.Now(), data: data, answered: answered}
	fmt.Sscanf(address, "r%d.", &r.relay[0])
	b.sent = append(b.sent, r)
	return r
}

func newBench() *bench {
	b := &bench{world: world.New(1)}
	b.world.Add("device", roster.Key{}).Start(func(p *world.Process) host.Machine { b.Host = p; return nil })
	b.world.Run(time.Minute)
	b.Search = newSearch(b, 250)
	b.Take = func([]byte) bool { return false }
	b.Learnt = func(_ roster.Relay, outcome Outcome, _ time.Duration) { b.outcomes = append(b.outcomes, outcome) }
	return b
}

func (b *bench) ask(relay int) {
	b.Ask(roster.Relay{Key: roster.Key{byte(relay), byte(relay >> 8)}, Addresses: []string{fmt.Sprintf("r%d.test:7443", relay)}}, 0)
}

func TestAnAnswerAboutAnOlderRankIsAskedAgain(t *testing.T) {
	b := newBench()
	b.ask(1)
	b.Rank = func() uint64 { return 48 }
	b.sent[0].answer(make([]byte, 100))
	b.world.Run(time.Second)
	if len(b.sent) != 2 || !b.sent[1].isQuestion() {
		t.Errorf("it went on to fetch an update of the old rank")
	}
}

func TestTwoAnswersFromOneRelayMakeOneClaim(t *testing.T) {
	b := newBench()
	b.ask(1)
	b.world.Run(time.Second)
	b.ask(1)
	b.sent[0].answer(make([]byte, 100))
	b.sent[1].answer(make([]byte, 100))
	if len(b.claims) != 1 {
		t.Errorf("there are %d", len(b.claims))
	}
}

func TestAClaimIsGivenUpIfItIsHugeOrItsPiecesNeverCome(t *testing.T) {
	for size, requests := range map[int]int{wire.MaxFrame: 1, 100: 1 + fetchRounds} {
		outcome := map[int]Outcome{wire.MaxFrame: Unproven, 100: Unbrought}[size]
		b := newBench()
		b.ask(1)
		b.sent[0].answer(make([]byte, size))
		b.world.Run(time.Minute)
		if len(b.sent) != requests || len(b.outcomes) != 1 || b.outcomes[0] != outcome {
			t.Errorf("a claim of %d bytes took %d requests, and ended in %v", size, len(b.sent), b.outcomes)
		}
	}
}

func TestOnlySoManyDatagramsAwaitAnswers(t *testing.T) {
	b := newBench()
	for relay := range mostWaiting + 1 {
		b.ask(relay)
	}
	b.world.Run(time.Minute)
	if !b.sent[0].stopped || b.sent[1].stopped {
		t.Error("the oldest holds its socket")
	}
}

// rushed has 40 liars claim an update and withhold it, and returns the requests of the rush.
func (b *bench) rushed() []*request {
	for relay := range 40 {
		b.ask(relay)
	}
	for answered := len(b.sent) - 1; b.rushedAt == 0 || b.rushes(); b.world.Run(10 * time.Millisecond) {
		for ; answered < len(b.sent); answered++ {
			if b.sent[answered].isQuestion() {
				b.sent[answered].answer(make([]byte, 230))
			}
		}
	}
	for i, r := range b.sent {
		if r.at >= b.rushedAt {
			return b.sent[i:]
		}
	}
	return nil
}

func TestRepeatsWaitWhileARushsAnswersComeOutOfADeepBuffer(t *testing.T) {
	b := newBench()
	rush, sent := b.rushed(), len(b.sent)
	for _, r := range rush[:15] {
		r.answer(make([]byte, 230))
		b.world.Run(time.Second)
	}
	if len(b.sent) > sent {
		t.Errorf("%d more were sent meanwhile", len(b.sent)-sent)
	}
}

func TestThereCanBeAnotherRushAfterARest(t *testing.T) {
	b := newBench()
	b.rushed()
	b.world.Run(10 * time.Minute)
	b.ask(0)
	if b.suspicious() || b.rushedAt != 0 {
		t.Error("it goes by what happened long ago")
	}
}

func TestARelayIsNotBlamedForAnothersPiece(t *testing.T) {
	b := newBench()
	b.ask(1)
	b.ask(2)
	update := make([]byte, 2*leastPiece)
	for answered := 0; answered < 6; b.world.Run(10 * time.Millisecond) {
		for ; answered < len(b.sent); answered++ {
			var asked wire.Probe
			r := b.sent[answered]
			newSealer(r.relay).open(r.data, nil, &asked)
			if r.isQuestion() || asked.Offset == int(r.relay[0]-1)*leastPiece {
				r.answer(update)
			}
		}
	}
	if len(b.outcomes) > 0 || len(b.claims) != 2 {
		t.Errorf("the outcomes are %v", b.outcomes)
	}
}

func TestAPieceThatComesAfterItsClaimWasGivenUpIsTaken(t *testing.T) {
	b, taken := newBench(), 0
	b.Take = func([]byte) bool { taken++; return false }
	b.ask(1)
	b.sent[0].answer(make([]byte, 100))
	b.world.Run(time.Minute)
	b.sent[1].answer(make([]byte, 100))
	b.sent[2].answer(make([]byte, 100))
	if taken != 1 || len(b.outcomes) != 1 {
		t.Errorf("it was checked %d times, and the outcomes are %v", taken, b.outcomes)
	}
}

// P3.
func TestARemovedRelayIsSentNothingMore(t *testing.T) {
	b := newBench()
	b.ask(1)
	b.world.Run(time.Second)
	b.ask(2)
	b.ask(3)
	b.ask(4)
	b.sent[0].answer(make([]byte, 100))
	b.Removed = func(key roster.Key) bool { return key[0] < 4 }
	b.Rank = func() uint64 { return 48 }
	b.sent[1].answer(nil)
	b.world.Run(time.Minute)
	if later := b.sent[2:]; len(later) != 1 || later[0].relay[0] != 4 || b.Fetching() {
		t.Errorf("%d more datagrams left", len(later))
	}
}

func TestClaimsAreMadeAfreshOnceARosterHasComeByAnotherWay(t *testing.T) {
	b := newBench()
	for relay := range 10 {
		b.ask(relay)
	}
	b.world.Run(3 * time.Second)
	for _, r := range b.sent {
		r.answer(make([]byte, 2*leastPiece))
	}
	b.Rank = func() uint64 { return 48 }
	before := len(b.sent)
	b.world.Run(5 * time.Minute)
	later := b.sent[before:]
	if len(later) != 10 || slices.ContainsFunc(later, func(r *request) bool { return !r.isQuestion() }) {
		t.Errorf("%d datagrams left, and not one question for each relay", len(later))
	}
	if len(b.outcomes) > 0 {
		t.Errorf("%d honest relays are blamed", len(b.outcomes))
	}
}

func TestALateAnswerCountsAndWithdrawsTheRepeatThatWaits(t *testing.T) {
	b := newBench()
	b.ask(1)
	b.ask(1)
	b.sent[0].answer(nil)
	b.world.Run(time.Minute)
	if len(b.sent) != 1 || !slices.Equal(b.outcomes, []Outcome{NothingNewer}) {
		t.Errorf("it asked %d times, and learnt %v", len(b.sent), b.outcomes)
	}
}

func TestAQuickLinkClosesNoSocketBeforeItsAnswerCanCome(t *testing.T) {
	b := newBench()
	b.Rate = func() int { return 1 << 20 }
	for relay := range 2 * mostWaiting {
		b.ask(relay)
	}
	b.world.Run(2 * time.Second)
	if b.sent[0].stopped {
		t.Error("the first question was given up within 2 s")
	}
	b.world.Run(time.Second)
	if len(b.sent) != 2*mostWaiting {
		t.Errorf("after 3 s only %d questions have left", len(b.sent))
	}
}
