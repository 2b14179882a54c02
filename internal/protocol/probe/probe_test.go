package probe

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

func random(p []byte) { rand.Read(p) }

func serving(update []byte) func(uint64) []byte { return func(uint64) []byte { return update } }

func TestNoAnswerIsLongerThanItsRequest(t *testing.T) {
	key := roster.Key{1}
	s := newSealer(key)
	for _, size := range []int{0, 1, 127, 128, 16383, 16384, wire.MaxFrame} {
		answerer := Answerer(key, serving(make([]byte, size)), random)
		for piece := range maxPiece + 1 {
			request := s.request(wire.Probe{Rank: 47}, piece, random)
			datagram := answerer(request)
			var answer wire.ProbeAnswer
			if !s.open(datagram, request, &answer) || len(datagram) > len(request) || answer.Size != size || len(answer.Piece) != min(piece, size) {
				t.Fatalf("of %d bytes, %d were asked for in %d: got %d of %d in %d", size, piece, len(request), len(answer.Piece), answer.Size, len(datagram))
			}
		}
	}
}

func TestOnlyAProbeForThisRelayIsAnswered(t *testing.T) {
	answerer := Answerer(roster.Key{1}, serving(make([]byte, 100)), random)
	request := newSealer(roster.Key{1}).request(wire.Probe{}, 50, random)
	for name, datagram := range map[string][]byte{
		"nothing":         nil,
		"another relay's": newSealer(roster.Key{2}).request(wire.Probe{}, 0, random),
		"a cut one":       request[:len(request)-1],
		"its own answer":  answerer(request),
	} {
		if answerer(datagram) != nil {
			t.Errorf("%s was answered", name)
		}
	}
}

func FuzzProbe(f *testing.F) {
	f.Add([]byte{47, 0, 0, 0})
	answerer := Answerer(roster.Key{}, serving(make([]byte, 5000)), random)
	f.Fuzz(func(t *testing.T, plain []byte) {
		request := newSealer(roster.Key{}).seal(plain, nil, random)
		if answer := answerer(request); len(answer) > len(request) {
			t.Fatalf("%d bytes were answered with %d", len(request), len(answer))
		}
	})
}

func newSearch(h host.Host, rate int) *Search {
	return &Search{Config: Config{
		Host: h, Rank: func() uint64 { return 47 }, Rate: func() int { return rate },
		Asked: func(roster.Relay, int) {}, Timed: func(roster.Relay, time.Duration) {}, Learnt: func(roster.Relay, Outcome, time.Duration) {},
	}}
}

// searchTime is how long a device with a round trip of 2 s takes to get an update from the last of
// 60 relays. The others serve what they are given, or are silent if that is nil. They may withhold
// the pieces of what they claim.
func searchTime(t *testing.T, radio world.Radio, believed int, update []byte, others func(uint64) []byte, withholds bool) time.Duration {
	w := world.New(1)
	var relays []roster.Relay
	for i := range 60 {
		name, key, serve := fmt.Sprint("r", i), roster.Key{byte(i)}, others
		if i == 59 {
			serve = serving(update)
		}
		relays = append(relays, roster.Relay{Name: name, Key: key, Addresses: []string{name + ".test:7443"}})
		if serve != nil {
			w.Add(name, key).Start(func(p *world.Process) host.Machine {
				answer := Answerer(key, serve, p.Random)
				p.AnswerProbes(func(request []byte) []byte {
					if withholds && i != 59 && len(request) > 2*BareAnswer {
						return nil
					}
					return answer(request)
				})
				return nil
			})
		}
	}
	var took time.Duration
	device := w.Add("device", roster.Key{})
	device.Delay, device.Radio = time.Second, &radio
	device.Start(func(p *world.Process) host.Machine {
		s := newSearch(p, believed)
		s.Take = func(got []byte) bool {
			if bytes.Equal(got, update) && took == 0 {
				took = w.Elapsed()
			}
			return took > 0
		}
		for _, relay := range relays {
			s.Ask(relay, 0)
		}
		return nil
	})
	w.Run(5 * time.Minute)
	if took == 0 {
		t.Fatal("the update never came")
	}
	return took
}

// Run this with -v for the times.
func TestOneHonestRelayOfSixtyIsFound(t *testing.T) {
	burn, whole := make([]byte, 230), make([]byte, 4000)
	random(burn)
	random(whole)
	for _, c := range []struct {
		name   string
		kbit   int
		update []byte
		others func(uint64) []byte
		limit  time.Duration
	}{
		{"silent", 2, burn, nil, 20 * time.Second},
		{"stale", 2, burn, serving(nil), 20 * time.Second},
		{"stale, and no difference is kept", 2, whole, serving(nil), 40 * time.Second},
		{"claiming as much", 2, burn, serving(make([]byte, 230)), 90 * time.Second},
		{"claiming as much", 30, burn, serving(make([]byte, 230)), 12 * time.Second},
		{"claiming the most", 30, burn, serving(make([]byte, largestUpdate)), 12 * time.Second},
	} {
		took := searchTime(t, world.Radio{Rate: c.kbit * 125}, c.kbit*125, c.update, c.others, false)
		t.Logf("%2d kbit/s, the others %s: %.1f s", c.kbit, c.name, took.Seconds())
		if took > c.limit {
			t.Errorf("that is more than %v", c.limit)
		}
	}
}

func TestLiarsGainLittleByMakingTheLinkSeemThin(t *testing.T) {
	burn := make([]byte, 230)
	random(burn)
	for _, withholds := range []bool{false, true} {
		took := searchTime(t, world.Radio{Rate: 30 * 125}, 250, burn, serving(make([]byte, 229)), withholds)
		t.Logf("withholding %v: %.1f s", withholds, took.Seconds())
		if took > 28*time.Second {
			t.Error("that is too long")
		}
	}
}

// Each relay's link loses another piece, every time.
func TestPiecesFromSeveralRelaysMakeOneUpdate(t *testing.T) {
	w, update := world.New(1), make([]byte, 2*leastPiece)
	random(update)
	var relays []roster.Relay
	for i := range 2 {
		name, key := fmt.Sprint("r", i), roster.Key{byte(i)}
		relays = append(relays, roster.Relay{Name: name, Key: key, Addresses: []string{name + ".test:7443"}})
		w.Add(name, key).Start(func(p *world.Process) host.Machine {
			answer := Answerer(key, serving(update), p.Random)
			p.AnswerProbes(func(request []byte) []byte {
				var asked wire.Probe
				if newSealer(key).open(request, nil, &asked) && len(request) > leastPiece && asked.Offset == i*leastPiece {
					return nil
				}
				return answer(request)
			})
			return nil
		})
	}
	var got []byte
	w.Add("device", roster.Key{}).Start(func(p *world.Process) host.Machine {
		s := newSearch(p, 250)
		s.Take = func(update []byte) bool { got = update; return true }
		s.Ask(relays[0], 0)
		s.Ask(relays[1], 0)
		return nil
	})
	w.Run(10 * time.Second)
	if !bytes.Equal(got, update) {
		t.Errorf("it took %d bytes", len(got))
	}
}
