package pouches

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A state is how far a visit has come. They follow each other in this order.
type state uint8

const (
	opening      state = iota
	playing            // its frames go to the session
	listening          // the last answers are gathered
	awaitingTurn       // for room on the courier's link
	fetching           // the mail is in the reply, and blobs are being read
	sealing
	ended
)

// framesATurn keeps a full pouch from holding up the loop.
const framesATurn = 64

// A pouch may ask for the parts of so many long texts, and for so many lists of senders.
const mostParts, mostSurveys = 16, 4

// A visit is one pouch at this relay, from its opening to its reply.
type visit struct {
	*Counter
	courier *courier
	id      pouch.ID
	size    int
	state   state
	contact *mesh.Contact

	expired bool // the roster under which the pouch was made
	notYet  bool // the relay is still being handed what it needs to speak for the mailbox
	key     pouch.ReplyKey
	reply   pouch.Reply
	load    pouch.Load

	unanswered map[wire.ID]string      // the recipients of the letters and claims that have no ack yet
	sought     map[string]bool         // the names that have been looked up, with no answer yet
	asks       bool                    // it has questions, for which all three owners get their time
	receipts   []*wire.Receipts        // which have the room that acks leave
	staged     map[uint64]*wire.Staged // by the handle of a long text; the furthest, or nil
	surveys    []*wire.Senders         // the pages that are still to come
	parts      []*wire.Fetch           // that the device has asked for
	fetches    []*wire.Fetch           // for the reply, by handle
	reading    int                     // how many of those are not whole yet

	deadline, quiet, nextPages host.Alarm
}

func (v *visit) memory() int { return v.size + pouch.Room - v.load.Room }

func (v *visit) open(sealed []byte) {
	var opened *pouch.Opened
	var err error
	v.Node.Host.Background(func() { opened, err = pouch.Open(sealed, v.Key, v.id) }, func() {
		switch {
		case v.state == ended:
		case err != nil:
			v.answer(nil)
		default:
			v.listen(opened)
		}
	})
}

func (v *visit) listen(p *pouch.Opened) {
	v.contact = v.Mesh.Attach(&link{v, p.Signer})
	if v.contact.Role() != mesh.Stranger {
		v.answer(nil)
		return
	}
	keeper := v.Node.Keeper
	v.state, v.key = playing, p.ReplyKey
	v.unanswered, v.sought = make(map[wire.ID]string), make(map[string]bool)
	v.staged = make(map[uint64]*wire.Staged)
	v.expired = !keeper.Time().Before(p.Expires)
	v.reply.Expired = v.expired && len(p.Mail) > 0
	if p.Rank < keeper.Bundle().Rank() {
		// The device may have taken another roster since, to which a difference would not apply.
		if whole := keeper.UpdateFrom(0); len(whole) < pouch.Room/4 {
			v.reply.Roster, v.load.Room = whole, pouch.Room-len(whole)
		}
	}
	echo := pouch.Load{Room: pouch.MaxEchoed}
	if slices.Contains(p.Echoed, nil) || !echo.Add(p.Echoed...) {
		v.answer(nil)
		return
	}
	// The session changes some frames as it passes them on, so the reply gets copies.
	var copied pouch.Reply
	record.Read(wire.Marshal(nil, &pouch.Reply{Echoed: p.Echoed}), &copied)
	v.reply.Echoed, v.load.Room = copied.Echoed, v.load.Room-(pouch.MaxEchoed-echo.Room)
	v.Ingress.HelloCarried(v.contact, &p.Hello)
	v.play(slices.Concat(p.Echoed, p.Mail))
}

// play gives the session the pouch's frames, a few at a time. No deadline cuts that short, since the reply says that its acks were taken.
func (v *visit) play(frames []wire.Frame) {
	if v.state != playing {
		return
	}
	some := min(len(frames), framesATurn)
	for _, f := range frames[:some] {
		if s := v.contact.Session(); s != nil {
			v.playFrame(s, f)
		}
	}
	if some < len(frames) {
		v.Node.Host.After(timers.Breather, func() { v.play(frames[some:]) })
		return
	}
	v.state = listening
	v.Node.After(&v.deadline, timers.Visit, v.awaitTurn)
	v.askForPages()
	v.awaitQuiet()
}

// askForPages goes through the lists of senders for the device, to which each page would cost a trip. Pages are rationed, so it keeps asking.
func (v *visit) askForPages() {
	if s := v.contact.Session(); s != nil && v.state == listening && len(v.surveys) > 0 {
		v.Node.After(&v.nextPages, timers.SendersPage/4, v.askForPages)
		for _, f := range slices.Clone(v.surveys) {
			s.Receive(f)
		}
	}
}

func (v *visit) takePage(f *wire.Senders) {
	asked := lists.Find(v.surveys, func(q *wire.Senders) bool { return q.Stranded == f.Stranded && q.After == f.After })
	if asked == nil {
		return
	}
	v.keep(f)
	v.surveys = lists.Without(v.surveys, asked)
	if len(f.Items) > 0 {
		v.surveys = append(v.surveys, &wire.Senders{Stranded: f.Stranded, Lost: f.Lost, After: f.Items[len(f.Items)-1].From})
	}
}

// playFrame passes on only what is harmless when it comes again, days later.
func (v *visit) playFrame(s mesh.Session, frame wire.Frame) {
	switch f := frame.(type) {
	case *wire.Acknowledge, *wire.SlotsRequest:
		s.Receive(f)
	case *wire.Lookup:
		v.sought[f.Name] = true
		v.Ingress.Lookup(v.contact, f)
	case *wire.Ask:
		v.asks = true
		s.Receive(f)
	case *wire.Senders:
		if len(v.surveys) < mostSurveys {
			v.surveys = append(v.surveys, f)
		}
	case *wire.Fetch:
		if f.Blob != nil && len(v.parts) < mostParts {
			v.parts = append(v.parts, f)
		}
	}
	if v.expired {
		return
	}
	switch f := frame.(type) {
	case *wire.Upload:
		v.unanswered[f.Letter.ID] = f.Letter.To
		s.Receive(f)
	case *wire.OfferClaim:
		v.unanswered[letter.ClaimID(v.contact.Link().Peer(), f.Claim.Message, f.Claim.Blob)] = f.Claim.Route.To
		s.Receive(f)
	case *wire.Stage:
		if f.Blob.Size > pouch.MaxBlob && len(v.staged) < mostParts {
			v.staged[f.Handle] = nil
		}
		if f.Blob.Size <= label.MaxBody {
			f.Entry = [8]byte(v.Node.Key[:]) // each relay has the chunks in its own copy of the pouch
			v.Claims.Blobs().StageCarried(v.contact, f)
		}
	case *wire.Chunks:
		v.Claims.Blobs().TakeChunks(v.contact, f)
	}
}

// hear takes what the relay says to the pouch's device.
func (v *visit) hear(frame wire.Frame) {
	if v.state >= sealing {
		return
	}
	switch f := frame.(type) {
	case *wire.Receipts:
		if _, awaited := v.unanswered[f.Ref.ID]; awaited {
			v.receipts = append(v.receipts, f)
		}
	case *wire.Delivered:
		delete(v.unanswered, f.Answer.Ref.ID)
		v.keep(f)
	case *wire.Rejected:
		if f.Reason != wire.Gap { // those only follow from another
			v.keep(f)
		}
	case *wire.Chunks:
		v.takeChunks(f)
	case *wire.Staged:
		if last, long := v.staged[f.Handle]; long && f.Refused == wire.None && (last == nil || last.Have < f.Have) {
			v.staged[f.Handle] = f
		}
	case *wire.Senders:
		v.takePage(f)
	case *wire.Cards:
		if len(f.Cards) > 0 {
			delete(v.sought, string(card.NameIn(f.Cards[0])))
		}
		v.keep(f)
	case *wire.Unknown:
		delete(v.sought, f.Name)
		v.keep(f)
	case *wire.Shown, *wire.Reply, *wire.ClaimNotice, *wire.Slots:
		v.keep(f)
	}
	if v.state == listening {
		v.awaitQuiet()
	}
}

// keep leaves a quarter of the reply for waiting mail.
func (v *visit) keep(f wire.Frame) {
	v.load.Within(max(v.load.Room-pouch.Room/4, 0), func() { v.load.Add(f) })
}

// awaitQuiet ends the listening early, unless an ack or an answer may yet come.
func (v *visit) awaitQuiet() {
	v.quiet.Stop()
	if len(v.unanswered)+len(v.sought) == 0 && !v.asks {
		v.Node.After(&v.quiet, timers.QuietVisit, v.awaitTurn)
	}
}

func (v *visit) awaitTurn() {
	v.deadline.Stop()
	v.quiet.Stop()
	v.state = awaitingTurn
	v.giveTurns(v.courier)
}

// seal waits for the disk, since a device forgets the acks that two relays have replied to.
func (v *visit) seal() {
	v.state, v.reply.At, v.reply.Frames = sealing, v.Node.Keeper.Time(), v.load.Frames
	v.Mesh.Forget(v.contact)
	var sealed []byte
	v.Node.Store.Sync(func() {
		v.Node.Host.Background(func() { sealed, _ = v.key.Seal(&v.reply) }, func() { v.answer(sealed) })
	})
}

// answer gives the courier the reply, or with nil the word that there is none.
func (v *visit) answer(sealed []byte) {
	if v.state == ended {
		return
	}
	packet := &pouch.Packet{Kind: pouch.Replies, Set: pouch.Set{ID: v.id}}
	if sealed != nil {
		packet.Copies = []pouch.Copy{{Relay: v.Node.Key, Sealed: sealed, Mailless: v.notYet || !v.reply.Serves}}
	}
	if v.notYet {
		packet.Kind = pouch.NoRoom
	}
	v.courier.account.Spend(share, v.Node.Host.Now(), len(sealed), share.Ceiling)
	v.courier.pipe.Send(packet)
	v.end()
	v.giveTurns(v.courier)
}

func (v *visit) end() {
	v.state = ended
	v.deadline.Stop()
	v.quiet.Stop()
	v.Mesh.HangUp(v.contact)
	v.courier.visits = lists.Without(v.courier.visits, v)
	v.visits--
}

// A link is a visit as the rest of the relay sees it.
type link struct {
	visit  *visit
	device roster.Key
}

func (l *link) Peer() roster.Key      { return l.device }
func (l *link) Send(frame wire.Frame) { l.visit.hear(frame) }
func (*link) Backlog() int            { return 0 }
func (*link) BytesRead() int64        { return 0 }
func (*link) BytesArrived() int64     { return 0 }
func (*link) Binding() [32]byte       { return [32]byte{} }
func (*link) Protocol() int           { return 0 }
func (*link) Allow(host.Class)        {}
func (*link) Splice([]string)         {}
func (*link) Close()                  {}
