package deliver_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

// A recorder is a phone that notes when each frame comes.
type recorder struct {
	phone
	frames       []string
	firstNotices map[string]time.Duration // by sender
}

func (r *recorder) Send(frame wire.Frame) {
	now := r.Node.Host.Now()
	if notice, is := frame.(*wire.Offer); is {
		r.firstNotices[notice.Route.From] = cmp.Or(r.firstNotices[notice.Route.From], now)
		return
	}
	r.frames = append(r.frames, fmt.Sprintf("%v %x", now, wire.Append(nil, frame)))
}

func newRecorder(t *testing.T, prefer wire.Prefer) *recorder {
	r := &recorder{phone: phone{Lone: relaytest.New(t)}, firstNotices: make(map[string]time.Duration)}
	r.Enrol(4)
	r.Machine.Do(func() {
		for device := range 4 {
			r.Mail.KeepSender(relaytest.Card(device, 1))
		}
		own := relaytest.Card(0, 1)
		r.feed = deliver.New(r.Node, r.Mail).Start(r, mailbox.Address{Name: own.Name, Key: own.KeyID()}, prefer)
	})
	r.World.Run(5 * time.Second)
	return r
}

// upload is what an owner does.
func (r *recorder) upload(l *relaytest.Letter) (outcome mailbox.Outcome, young bool) {
	r.Machine.Do(func() { outcome, young = r.Mail.AddYoung(&l.Letter, l.Ref, l.Sender, node.Origin{Ticket: 2}, false) })
	if !young {
		outcome = r.Add(l)
	}
	return outcome, young
}

func (r *recorder) rowsIn(table byte) (rows int) {
	for key := range r.Machine.Disk.Table() {
		if key[0] == table {
			rows++
		}
	}
	return rows
}

// Letters come twice, acks overtake them or never come, and other parts of the relay look at the queues.
func TestADeviceIsSentTheSameWhetherOrNotItsLettersAreYoung(t *testing.T) {
	for seed := range uint64(60) {
		rank := int(seed % 3)
		prefer := wire.Prefer{Rank: rank, RetryTimeout: 300 * milli, CopyDelay: time.Duration(rank) * wire.CopyDelay, Rate: 1 << 20}
		play := func(mayBeYoung bool) (story []string, notices map[string]time.Duration, young int) {
			r, chance := newRecorder(t, prefer), rand.New(rand.NewPCG(seed, 0))
			var last [4]*relaytest.Letter
			var open []*relaytest.Letter
			upload := func(l *relaytest.Letter) {
				add := r.upload
				if !mayBeYoung {
					add = func(l *relaytest.Letter) (mailbox.Outcome, bool) { return r.Add(l), false }
				}
				outcome, isYoung := add(l)
				if isYoung {
					young++
				}
				letters, bytes := r.Mail.Queued()
				story = append(story, fmt.Sprint(outcome.New, outcome.Refused, outcome.Answer != nil, letters, bytes))
			}
			for range 100 {
				from := 1 + chance.IntN(3)
				switch action := chance.IntN(20); {
				case action < 8:
					if chance.IntN(4) == 0 {
						last[from] = nil
					}
					l := r.NewLetter(relaytest.Card(from, 1), relaytest.Card(0, 1), last[from], 400)
					if action == 0 {
						r.Acknowledge(l)
					}
					upload(l)
					last[from], open = l, append(open, l)
				case len(open) == 0:
				case action < 17:
					r.Acknowledge(open[0])
					open = open[1:]
				case action < 19:
					upload(open[chance.IntN(len(open))])
				default:
					r.Machine.Do(func() { story = append(story, fmt.Sprint(r.Mail.Holds(open[0].Place()))) })
				}
				r.World.Run(time.Duration(1+chance.IntN(40)) * milli)
			}
			r.World.Run(5 * time.Second)
			return append(story, r.frames...), r.firstNotices, young
		}
		want, wantNotices, _ := play(false)
		got, notices, young := play(true)
		// Young letters and the others are watched in two lines, so a notice may have another ahead of it.
		if !maps.EqualFunc(notices, wantNotices, func(a, b time.Duration) bool { return a <= b+prefer.RetryTimeout }) {
			t.Errorf("seed %d: notices began at %v, and without young letters at %v", seed, notices, wantNotices)
		}
		if young < 3 {
			t.Errorf("with seed %d only %d letters were young", seed, young)
		}
		for i := range max(len(got), len(want)) {
			if i >= min(len(got), len(want)) || got[i] != want[i] {
				t.Errorf("seed %d: with young letters\n%.60q\nand without\n%.60q", seed, got[i:min(i+3, len(got))], want[i:min(i+3, len(want))])
				break
			}
		}
	}
}

func TestACopyIsPushedFromAYoungLetter(t *testing.T) {
	r := newRecorder(t, wire.Prefer{Rank: 1, RetryTimeout: 5 * time.Second, CopyDelay: wire.CopyDelay, Rate: 1 << 20})
	l := r.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), nil, 0)
	r.upload(l)
	r.World.Run(2 * time.Second)
	if young, indexed := r.rowsIn(node.YoungTable), r.rowsIn(node.IndexTable); len(r.frames) != 1 || young != 1 || indexed != 0 {
		t.Errorf("it has sent %d frames, and has %d young rows and %d in the index", len(r.frames), young, indexed)
	}
	r.Acknowledge(l)
	r.World.Run(2 * time.Second)
	if r.rowsIn(node.YoungTable) > 0 || r.feed.Flying() > 0 {
		t.Error("the ack has left something behind")
	}
}

func TestYoungLettersWaitInOrderAfterACrash(t *testing.T) {
	r := newRecorder(t, wire.Prefer{Rank: 1, RetryTimeout: 10 * time.Second, Rate: 1 << 20})
	var chain []*relaytest.Letter
	var last *relaytest.Letter
	for range 3 {
		last = r.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), last, 0)
		if _, young := r.upload(last); !young {
			t.Fatal("the letter is not young")
		}
		chain = append(chain, last)
	}
	r.World.Run(2 * time.Second)
	for range 3 { // the first of these starts have no time to write anything
		r.Restart()
	}
	r.connect(0)
	r.expect(t, chain...)
	r.World.Run(2 * time.Second)
	r.Restart()
	if letters, _ := r.Mail.Queued(); letters != 3 || r.rowsIn(node.YoungTable) > 0 || slices.ContainsFunc(chain, func(l *relaytest.Letter) bool { return !r.Mail.Holds(l.Place()) }) {
		t.Errorf("%d letters wait", letters)
	}
}
