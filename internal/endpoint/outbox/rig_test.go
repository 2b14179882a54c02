package outbox

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

const second = time.Second

// A rig is an Outbox in a network of one cell, whose relays say only what the test tells them to.
type rig struct {
	*envtest.Rig
	*Outbox
	t        *testing.T
	enroller ed25519.PrivateKey
	bilal    phone
	breaks   uint64
	undated  bool // it has not had the time since the last of them
	gate     gate
	read     []int // of each link's frames, by sent
	events   []report.Outgoing
}

// A gate stands in for the freshness monitor.
type gate struct{ shut, unvouched bool }

func (g *gate) Vouched() bool  { return !g.unvouched }
func (g *gate) Searched() bool { return true }

func (g *gate) WaitedOut(*rows.SearchWait, wire.Ref) bool { return false }

func (g *gate) MayUpload() bool { return !g.shut }

// A phone is a recipient's keys.
type phone struct {
	*card.Identity
	card *card.Card
}

// start returns a rig that has the time and the recipient's card.
func start(t *testing.T) *rig {
	r := connect(t)
	r.tellTime(3, 0)
	r.bilal = r.enrol(1)
	return r
}

// connect returns a rig whose three links are open, and have not said the time.
func connect(t *testing.T) *rig {
	r := &rig{Rig: envtest.New(t, 1), t: t, enroller: rostertest.NewKey(rand.Reader)}
	r.Publish(func(next *roster.Roster) { next.Enrollers = append(next.Enrollers, roster.KeyOf(r.enroller)) })
	r.Notify = func(e report.Event) {
		if e.Kind == report.Progressed {
			r.events = append(r.events, e.Outgoing)
		}
	}
	counts, shelved := rows.LoadCounts(r.Store), shelf.Open(r.Env)
	set := links.New(r.Env, links.Hooks{
		Card: func() *card.Card { return r.Card }, Revoked: func() bool { return false }, Greeting: func(roster.Key) *wire.Greeting { return nil },
		Opened: func(*links.Path, bool) {}, Ready: func(*links.Path) {}, Lost: func([]*links.Path) {},
		Demoted: func(*links.Path) {}, Detoured: func(string) {}, Tended: func() {}, Changed: func() {},
	})
	r.Outbox = New(r.Env, Parts{
		Links: set, Counts: counts, Shelf: shelved, Fresh: &r.gate, Breaks: func() uint64 { return r.breaks },
		Grants:       grants.New(r.Env, set, nil, grants.Hooks{MayUpload: func() bool { return false }}),
		People:       loners{},
		Ended:        func(uint64, *rows.Message) {},
		LeaveMark:    func(wire.ID) {},
		GaveUp:       func(string) {},
		Moved:        func(string) {},
		LacksHome:    func(string) bool { return false },
		InCamp:       func() bool { return false },
		MembersClock: func() (wire.Date, bool) { return 0, false },
		BreakUndated: func() bool { return r.undated },
		Expiry:       expiry.New(r.Env, func(byte, uint64) {}), Index: index.New(r.Env, counts, index.Hooks{}),
		Cards: directory.New(r.Env, set, r.Card, directory.Hooks{
			OwnCardChanged: func() {}, CardChanged: func(name string) { r.FollowCard(name) },
			Denied: func(name, reason string) bool { return r.Denied(name, reason) },
		}),
	})
	r.Load()
	set.FollowRoster()
	set.Tend()
	r.Run(200 * time.Millisecond)
	for _, l := range r.Dials[:3] {
		l.Connected(func() {})
	}
	r.Run(200 * time.Millisecond)
	for _, l := range r.Dials[:3] {
		set.Opened(set.Find(l))
		r.Keeper.Handle(l, &wire.Version{Version: r.Roster().Version})
	}
	r.Run(200 * time.Millisecond)
	return r
}

// tellTime has so many relays welcome the device, with clocks that are ahead of its own by skew.
func (r *rig) tellTime(relays int, skew time.Duration) {
	for _, l := range r.Dials[:relays] {
		p := r.parts.Links.Find(l)
		r.parts.Links.Heard(p)
		welcome := &wire.Welcome{Ready: true, Clock: r.Host.Clock().Wall.Add(skew)}
		r.Received(p, welcome)
		r.parts.Links.TakeWelcome(p, welcome)
	}
	r.Resume()
}

// enrol gives the recipient's name to a new phone, and tells the device.
func (r *rig) enrol(serial uint64) phone { return r.enrolAs("bilal", serial) }

func (r *rig) enrolAs(name string, serial uint64) phone {
	p := r.issue(name, serial, r.enroller)
	r.parts.Cards.Check(p.card)
	r.settle()
	return p
}

// issue makes a phone of which the device has not heard.
func (r *rig) issue(name string, serial uint64, enroller ed25519.PrivateKey) phone {
	identity, err := card.NewIdentity(name, rand.Reader)
	if err != nil {
		r.t.Fatal(err)
	}
	return phone{identity, card.Issue("test", enroller, identity.Public(), serial)}
}

// settle lets time pass until all is on disk, with whatever followed from that.
func (r *rig) settle() {
	for _, p := range r.parts.Links.Ranked() {
		r.parts.Links.Heard(p) // so that the links live
	}
	for range 3 {
		synced := false
		r.Host.After(0, func() { r.Store.Sync(func() { synced = true }) })
		for !synced {
			r.Run(time.Millisecond)
		}
	}
}

// crash starts a new Outbox on the same store, with no chance for the old one to tidy up.
func (r *rig) crash() {
	r.settle()
	r.stopped = true
	r.Outbox = New(r.Env, r.parts)
	r.Load()
	for _, p := range r.parts.Links.Ranked() {
		r.Received(p, new(wire.Shown))
		r.Received(p, &wire.Welcome{Ready: true})
	}
	r.sent()
	r.Resume()
}

// write sends texts to the recipient, and returns the letters that have then left.
func (r *rig) write(texts ...string) []*wire.Upload {
	for _, text := range texts {
		r.Send(noPost, "bilal", []byte(text), report.Terms{}, func(_ report.Outgoing, err error) { r.Expect(err == nil, "a send gave %v", err) })
	}
	return r.uploads()
}

// sent returns the frames that have left since the last call.
func (r *rig) sent() (frames []wire.Frame) {
	r.read = append(r.read, make([]int, len(r.Dials)-len(r.read))...)
	for i, l := range r.Dials {
		frames, r.read[i] = append(frames, l.Sent[r.read[i]:]...), len(l.Sent)
	}
	return frames
}

func only[F wire.Frame](frames []wire.Frame) (some []F) {
	for _, f := range frames {
		if f, ok := f.(F); ok {
			some = append(some, f)
		}
	}
	return some
}

// uploads settles, and returns the letters that have left, without their copies.
func (r *rig) uploads() []*wire.Upload {
	r.settle()
	return slices.DeleteFunc(only[*wire.Upload](r.sent()), func(f *wire.Upload) bool { return f.Copy })
}

// await lets time pass until a frame of some type leaves.
func await[F wire.Frame](r *rig, limit time.Duration) F {
	r.t.Helper()
	for end := r.Now() + limit; r.Now() <= end; r.Run(time.Millisecond) {
		r.settle()
		if frames := only[F](r.sent()); len(frames) > 0 {
			return frames[0]
		}
	}
	var none F
	r.t.Fatalf("no %T has left in %v", none, limit)
	return none
}

func (r *rig) hear(f wire.Frame) {
	p := r.parts.Links.Ranked()[0]
	r.parts.Links.Heard(p)
	r.Received(p, f)
}

func (r *rig) pair(seat int) *proof.Pair { return r.PairOf(r.Home().Relays[seat].Key) }

func (r *rig) receipt(ref wire.Ref, seat int) wire.Vouch {
	version := r.Roster().Version
	return wire.Vouch{Seat: seat, Version: version, Proof: r.pair(seat).Receipt(ref, version, proof.Stamps{1, 1})}
}

// vouchFor has the owners in some seats give receipts.
func (r *rig) vouchFor(f *wire.Upload, seats ...int) {
	for _, seat := range seats {
		r.hear(&wire.Receipts{Ref: refOf(f), Vouches: []wire.Vouch{r.receipt(refOf(f), seat)}})
	}
	r.settle()
}

func refOf(f *wire.Upload) wire.Ref { return letter.RefOf(&f.Letter) }

func (p phone) sign(kind wire.AnswerKind, ref wire.Ref) wire.Answer {
	a := wire.Answer{Kind: kind, From: "amina", To: p.Name, ToKey: p.KeyID(), Ref: wire.Ref{ID: ref.ID}}
	if kind == wire.Refused {
		a.Ref = ref
	}
	letter.SignAnswer(p.Key, &a)
	return a
}

func (r *rig) answer(p phone, kind wire.AnswerKind, f *wire.Upload) {
	r.hear(&wire.Delivered{Answer: p.sign(kind, refOf(f))})
}

// wantStates checks all the messages of the outbox, and the totals.
func (r *rig) wantStates(want ...report.State) {
	r.t.Helper()
	r.settle()
	var got []report.State
	var counts [report.Abandoned + 1]int
	for _, sent := range r.List(0, 1000) {
		got = append(got, sent.State)
		counts[sent.State]++
	}
	unsaved, undelivered := r.Waiting()
	if !slices.Equal(got, want) || unsaved != counts[report.Queued] || undelivered != unsaved+counts[report.Saved] {
		r.t.Fatalf("the outbox is %v with %d unsaved and %d undelivered, want %v", got, unsaved, undelivered, want)
	}
}

// wantChain checks that there are so many letters, and that each names the one before.
func (r *rig) wantChain(letters []*wire.Upload, count int) {
	r.t.Helper()
	if len(letters) != count {
		r.t.Fatalf("%d letters have left, want %d", len(letters), count)
	}
	for i, f := range letters[1:] {
		r.Expect(f.Letter.After == refOf(letters[i]) && f.Letter.Date > letters[i].Letter.Date, "letter %d does not follow the one before", i+2)
	}
}

func (r *rig) cancel(pos uint64) (err error) {
	r.Cancel(pos, func(_ report.Outgoing, refusal error) { err = refusal })
	r.settle()
	return err
}

const (
	queued    = report.Queued
	saved     = report.Saved
	delivered = report.Delivered
	cancelled = report.Cancelled
	abandoned = report.Abandoned
)

// loners are people with one device each.
type loners struct{}

func (loners) Route(...string) Route { return Route{} }
func (loners) Counts(string) bool    { return true }
func (loners) Readers() []string     { return nil }
func (loners) Retired(string) bool   { return false }

func (loners) Written(string, uint64, bool)  {}
func (loners) IsChecked(string, uint64) bool { return true }
func (loners) MayBeSole(string) bool         { return false }
func (loners) TakeSole(string, uint64)       {}
func (loners) Doubt(string, uint64, string)  {}
func (loners) Hurry(string)                  {}
func (loners) Polled(*rows.Message)          {}

func (loners) IsChecking(string, uint64) bool             { return false }
func (loners) WhyUnchecked(string) string                 { return "" }
func (loners) OtherCellAnswers()                          {}
func (loners) AwaitCheck(_ string, _ uint64, then func()) { then() }
func (loners) Removed(string, uint64)                     {}
