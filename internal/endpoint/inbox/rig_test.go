package inbox

import (
	"slices"
	"strings"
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
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

const (
	milli  = time.Millisecond
	second = time.Second
)

// A rig is an Inbox whose three owners say only what the test has them say.
type rig struct {
	*envtest.Rig
	t         *testing.T
	in        *Inbox
	links     *links.Set
	a, b, c   *relay
	legacy    Legacy // or nil
	wentBacks int
}

// A relay is an owner's end of its link.
type relay struct {
	rig     *rig
	link    *envtest.Link
	path    *links.Path
	replied int // of the questions that it has been sent
}

func newRig(t *testing.T) *rig { return &rig{Rig: envtest.New(t, 1), t: t} }

func start(t *testing.T) *rig {
	r := newRig(t)
	r.restart()
	return r
}

// do runs f as a callback of the loop, and lets the disk follow.
func (r *rig) do(f func()) {
	r.Host.After(0, f)
	r.Run(60 * milli)
}

// restart starts the device again on its store, and connects it. Its owners clear every leap.
func (r *rig) restart() {
	r.connect()
	for _, o := range r.owners() {
		o.says(&wire.Shown{Cleared: o.greeting().Leaps})
	}
}

// connect is restart up to the owners' answers to the greeting.
func (r *rig) connect() {
	if r.links != nil {
		r.do(func() { r.links.Close(slices.Clone(r.links.Ranked())...) })
	}
	dialled := len(r.Dials)
	r.do(r.assemble)
	var owners []*relay
	for _, link := range r.Dials[dialled : dialled+3] {
		o, began := &relay{rig: r, link: link, path: r.links.Find(link)}, false
		r.do(func() { link.Connected(func() { began = true }) })
		for !began {
			r.Run(milli)
		}
		r.do(func() { r.links.Opened(o.path) })
		o.welcomes()
		owners = append(owners, o)
	}
	r.a, r.b, r.c = owners[0], owners[1], owners[2]
}

func (r *rig) assemble() {
	var in *Inbox
	r.links = links.New(r.Env, links.Hooks{
		Card: func() *card.Card { return r.Card }, Revoked: func() bool { return false },
		Greeting: func(owner roster.Key) *wire.Greeting { return in.History().Greeting(owner) },
		Opened:   func(*links.Path, bool) { in.PathsChanged() }, Lost: func([]*links.Path) { in.PathsChanged() },
		Ready: func(*links.Path) {}, Demoted: func(*links.Path) {}, Detoured: func(string) {}, Tended: func() {}, Changed: func() {},
	})
	counts, blobs := rows.LoadCounts(r.Store), shelf.Open(r.Env)
	in = New(r.Env, Parts{
		Links: r.links, Counts: counts, Shelf: blobs, Expiry: expiry.New(r.Env, func(byte, uint64) {}),
		Grants: grants.New(r.Env, r.links, nil, grants.Hooks{}),
		Cards:  directory.New(r.Env, r.links, r.Card, directory.Hooks{OwnCardChanged: func() {}, CardChanged: func(string) {}}),
		Index:  index.New(r.Env, counts, index.Hooks{Incoming: func(pos uint64) (report.Incoming, bool) { return in.Find(pos) }}),
	}, Hooks{
		WentBack: func() { r.wentBacks++ }, Changed: func() {}, Annotate: func(*report.Incoming) {}, Gap: func(string) {},
		Reported: func(string, label.Report) {}, InCamp: func() bool { return false },
		Taking: func(*rows.Message, wire.KeyID) {}, RollCall: func(*rows.Message) (none report.RollCallMark) { return none },
	})
	r.in = in
	in.UseLegacy(r.legacy)
	in.Files().SetLimit(0)
	in.Start()
	r.links.FollowRoster()
	r.links.Tend()
}

func (r *rig) owners() []*relay { return []*relay{r.a, r.b, r.c} }

// wait lets time pass, with links that stay alive. Those owners that are given reply to every question, and know nothing.
func (r *rig) wait(d time.Duration, replying ...*relay) {
	for end := r.Now() + d; r.Now() < end; r.Run(100 * milli) {
		for _, o := range r.owners() {
			if !o.link.Closed {
				o.rig.Host.After(0, func() { r.links.Heard(o.path) })
			}
		}
		for _, o := range replying {
			o.replies(wire.Reply{})
		}
	}
}

func (o *relay) welcomes() {
	o.rig.do(func() {
		o.rig.links.Heard(o.path)
		o.rig.links.TakeWelcome(o.path, &wire.Welcome{Ready: true, Clock: o.rig.Host.Clock().Wall})
		o.rig.Keeper.HeardClocks([]time.Time{o.rig.Host.Clock().Wall, o.rig.Host.Clock().Wall})
		o.rig.in.TakeWelcome(o.path)
	})
}

func (o *relay) greeting() *wire.Greeting { return envtest.Sent[*wire.Hello](o.link)[0].Greeting }

func (o *relay) says(frames ...wire.Frame) {
	o.rig.do(func() {
		for _, f := range frames {
			o.rig.in.Received(o.path, f)
		}
	})
}

// replies gives one reply to each question that is open.
func (o *relay) replies(reply wire.Reply) {
	asks := envtest.Sent[*wire.Ask](o.link)
	for _, ask := range asks[o.replied:] {
		reply.Question = ask.Question
		o.says(new(reply))
	}
	o.replied = len(asks)
}

// answers lists the kinds of answer that the owner has been given to an id.
func (o *relay) answers(id wire.ID) (kinds []wire.AnswerKind) {
	for _, f := range envtest.Sent[*wire.Acknowledge](o.link) {
		if f.Answer.Ref.ID == id {
			kinds = append(kinds, f.Answer.Kind)
		}
	}
	return kinds
}

func (o *relay) wasAskedFor(f *wire.Deliver) bool {
	return slices.ContainsFunc(envtest.Sent[*wire.Want](o.link), func(w *wire.Want) bool { return slices.Contains(w.Refs, refOf(f)) })
}

// A writer is another device.
type writer struct {
	rig      *rig
	identity *card.Identity
	card     *card.Card
	oneBox   bool // all its letters share one
}

func (r *rig) writer(name string) *writer {
	identity, c := r.Enrol(name, 1)
	return &writer{rig: r, identity: identity, card: c}
}

func (r *rig) date() wire.Date { return wire.DateOf(r.Host.Clock().Wall) }

func refOf(f *wire.Deliver) wire.Ref { return letter.RefOf(&f.Letter) }

// A mark changes a letter before it is sealed.
type mark func(*wire.Letter)

func after(f *wire.Deliver) mark   { return func(l *wire.Letter) { l.After = refOf(f) } }
func follows(f *wire.Deliver) mark { return func(l *wire.Letter) { l.Follows = f.Letter.ID.Short() } }
func again(l *wire.Letter)         { l.Again = true }
func broken(l *wire.Letter)        { l.Break, l.Waited = true, max(l.Waited, 1) }

// writes seals a text, whose first bytes are its salt: so the same text has the same id.
func (w *writer) writes(text string, marks ...mark) *wire.Deliver {
	return w.seals(label.Label{Data: []byte(text)}, marks...)
}

func (w *writer) seals(said label.Label, marks ...mark) *wire.Deliver {
	w.rig.Run(milli)
	f := &wire.Deliver{Letter: wire.Letter{Date: w.rig.date().Add(-5 * second)}, Card: w.card.Bytes()}
	for _, m := range marks {
		m(&f.Letter)
	}
	var ephemeral [32]byte
	var salt letter.Salt
	if !w.oneBox {
		w.rig.Host.Random(ephemeral[:])
	}
	copy(salt[:], said.Data)
	box, err := letter.NewBox(w.identity, w.rig.Card, ephemeral)
	if err != nil {
		w.rig.t.Fatal(err)
	}
	box.Seal(&f.Letter, salt, said.Bytes())
	letter.Sign(w.identity.Key, &f.Letter)
	return f
}

// spoils returns a letter with the same id that is truly signed, and does not open.
func (w *writer) spoils(f *wire.Deliver) *wire.Deliver {
	spoilt := *f
	spoilt.Letter.Seal = make([]byte, len(f.Letter.Seal))
	letter.Sign(w.identity.Key, &spoilt.Letter)
	return &spoilt
}

// answerBy makes an answer as another store would: one of this device, or of an earlier phone.
func answerBy(phone *card.Identity, kind wire.AnswerKind, from string, id wire.ID, serial wire.Serial) wire.Answer {
	a := wire.Answer{Kind: kind, From: from, To: phone.Name, ToKey: phone.KeyID(), Ref: wire.Ref{ID: id}, Serial: serial}
	letter.SignAnswer(phone.Key, &a)
	return a
}

// goBack has the device start again, and be shown that a lost store has run.
func (r *rig) goBack() {
	r.connect()
	lost := answerBy(r.Identity, wire.Acked, r.Identity.Name, wire.ID{}, r.a.greeting().Leaps[0].First)
	for _, o := range r.owners() {
		o.says(&wire.Shown{Answers: []wire.Answer{lost}})
	}
}

// has requires the inbox to hold these texts, in order. A star follows one that is late.
func (r *rig) has(texts ...string) {
	r.t.Helper()
	var got []string
	for _, m := range r.in.List(0, 1<<20) {
		got = append(got, string(m.Body))
		if m.Late {
			got[len(got)-1] += "*"
		}
	}
	if !slices.Equal(got, texts) {
		r.t.Fatalf("the inbox has [%s], and should have [%s]", strings.Join(got, " "), strings.Join(texts, " "))
	}
}

// A neighbour is a way that is no owner.
type neighbour struct {
	sent []wire.Frame
	paid []links.Use
}

func (n *neighbour) Send(f wire.Frame)                   { n.sent = append(n.sent, f) }
func (*neighbour) Closed() bool                          { return false }
func (*neighbour) Owner() (roster.Key, bool)             { return roster.Key{}, false }
func (n *neighbour) Account(_ wire.Frame, use links.Use) { n.paid = append(n.paid, use) }
