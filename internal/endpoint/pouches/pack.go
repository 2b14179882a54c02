package pouches

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// mostLetters is more letters, or acks, than a pouch holds.
const mostLetters = 4096

// roomForRepeats is what the part of a long text leaves to the letters that go again for their acks.
const roomForRepeats = 16 << 10

// errOvertaken ends a packing whose letters may no longer leave, or whose relays may have been burned.
var errOvertaken = errors.New("the roster changed or expired while the pouch was being made: try again")

// A packing is one pouch of this device's, from its first frame until a carrier has it.
type packing struct {
	*Service
	load       pouch.Load
	echoed     int              // how many of the frames each reply repeats
	letters    []wire.ID        // that are in it
	added      map[wire.ID]bool // the same
	blobs      []blobMark
	staged     map[wire.Blob]bool
	unfinished []wire.Blob // texts that it has no room for
	begun      []wire.Blob // those of them of which it has a part
	forClaims  int         // room that is set aside

	set  pouch.Set
	stub *stub
}

func (p *packing) hasMail() bool { return len(p.load.Frames) > p.echoed }

// gather lists all that is outstanding. MayCarry says whether the roster's expiry lets letters leave. Everything
// else goes regardless, since only a reply can bring the next roster.
func (x *Service) gather(mayCarry func() bool, done func(*packing)) {
	withLetters := func() bool { return mayCarry() && x.Cards.Own().Standing(x.env.Roster()) == card.Active }
	p := &packing{Service: x, load: pouch.Load{Room: pouch.Room}, added: make(map[wire.ID]bool), staged: make(map[wire.Blob]bool)}
	if withLetters() {
		for _, name := range p.recipients() {
			if body, stopped := x.Outbox.SealForPouch(name, mostLetters, x.needsMorePouches); stopped {
				p.unfinished = append(p.unfinished, body)
			}
		}
	}
	x.Inbox.Unreported(mostLetters, func(acks [][]wire.Frame) {
		x.env.Store.Sync(func() {
			p.load.Within(pouch.MaxEchoed, func() { p.addAcksAndQuestions(acks) })
			p.echoed = len(p.load.Frames)
			if withLetters() {
				p.addMail()
			}
			done(p)
		})
	})
}

func (p *packing) addAcksAndQuestions(acks [][]wire.Frame) {
	for _, name := range p.namesToCheck() {
		p.load.Add(&wire.Lookup{Name: name})
	}
	if question := p.People.PouchQuestion(); question != nil {
		p.load.Add(question)
	}
	for _, survey := range p.Inbox.Surveys() {
		p.load.Add(survey)
	}
	p.askForParts()
	asks := slices.Concat(p.log.withKeptQuestions(p.Inbox.Questions()), p.Outbox.Questions())
	p.load.Within(p.load.Room*2/3, func() {
		for _, batch := range acks {
			p.load.Add(batch...)
		}
	})
	// The pairs take turns, and each one's questions keep their order, since a letter waits for those before it.
	counts, turns := make(map[[2]string]int), make(map[*wire.Ask]int)
	for _, ask := range asks {
		pair := [2]string{ask.From, ask.To}
		counts[pair]++
		turns[ask] = counts[pair]
	}
	p.env.Chance.Shuffle(len(asks), func(i, j int) { asks[i], asks[j] = asks[j], asks[i] })
	slices.SortStableFunc(asks, func(a, b *wire.Ask) int { return cmp.Compare(turns[a], turns[b]) })
	for _, ask := range asks {
		p.load.Add(ask)
	}
}

// namesToCheck lists those whose cards the device lacks, and then some signers and its latest correspondents, who may have been revoked.
func (p *packing) namesToCheck() (names []string) {
	add := func(name string) {
		if len(names) < pouch.MaxNames && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	for _, name := range p.recipients() {
		if p.Cards.Usable(name) == nil && len(names) < pouch.MaxNames*3/4 {
			add(name)
		}
	}
	signers := p.Signers()
	for _, name := range signers[:min(len(signers), pouch.MaxNames/8)] {
		add(name)
	}
	for _, name := range slices.Concat(p.Index.List(0, pouch.MaxNames), p.Cards.Names("", pouch.MaxNames)) {
		if p.Cards.Known(name) {
			add(name)
		}
	}
	return names
}

// recipients come in a new order each time, so that mail for some who are away does not always fill the pouch.
func (p *packing) recipients() []string {
	names := p.Outbox.Recipients()
	p.env.Chance.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// addMail gives the room first to new letters and blobs, and then to those that relays have had before.
func (p *packing) addMail() {
	names := p.recipients()
	p.addLetters(names, false)
	p.load.Room += p.forClaims
	fresh, repeated := p.claimsInTurn(names)
	offered := make(map[*wire.OfferClaim]bool)
	offer := func(claim *wire.OfferClaim) { offered[claim] = offered[claim] || p.load.Add(claim) }
	for _, claim := range slices.Concat(fresh, repeated) {
		if p.added[claim.Claim.Message] {
			offer(claim)
		}
	}
	for _, claim := range fresh {
		if p.stage(claim.Claim.Blob) {
			offer(claim)
		}
	}
	p.load.Within(max(p.load.Room-roomForRepeats, 0), func() {
		for _, body := range p.unfinished {
			p.stagePart(body)
		}
	})
	p.addLetters(names, true)
	for _, claim := range slices.Concat(repeated, fresh) {
		offer(claim) // for its ack, or to keep the owners waiting for a blob that finds no room
	}
	for _, claim := range repeated {
		if b := claim.Claim.Blob; (claim.Body || b.Size <= pouch.MaxBlob) && !p.stage(b) {
			p.stagePart(b)
		}
	}
	// An owner takes a letter only behind the one that it names, and a claim only beside its letter and its blob.
	date := func(f wire.Frame) wire.Date {
		switch f := f.(type) {
		case *wire.Upload:
			return f.Letter.Date
		case *wire.OfferClaim:
			return wire.MaxDate + 1
		}
		return wire.MaxDate
	}
	slices.SortStableFunc(p.load.Frames[p.echoed:], func(a, b wire.Frame) int { return cmp.Compare(date(a), date(b)) })
}

// owedBody is a letter's long text, if that must ride with it. A recipient that was restored passes over a letter whose body
// the relays lack, so no later one may get there first. A trip that the text made with another sealing does not count.
func (x *Service) owedBody(letter wire.ID) (body wire.Blob, owed bool) {
	body, has := x.Outbox.UnsavedBody(letter)
	return body, has && !(x.Outbox.WasAtRelays(letter) && slices.Contains(x.log.carried, markOf(body)))
}

// addLetter sets room aside for a new letter's claims, which open only once it has left. They must ride with it even if
// their blobs cannot, since a recipient gives up on a file that its owners do not expect.
func (p *packing) addLetter(f *wire.Upload, repeat bool) (added bool) {
	const claimSize, letterSize = 512, 8 << 10
	forClaims := 0
	if !repeat {
		forClaims = claimSize * p.Outbox.CountClaims(f.Letter.ID)
	}
	if body, owed := p.owedBody(f.Letter.ID); owed {
		p.load.Within(max(p.load.Room-forClaims-letterSize, 0), func() { added = p.load.Room > 0 && p.stage(body) })
		if !added {
			p.unfinished = append(p.unfinished, body)
			return false
		}
	}
	p.load.Within(max(p.load.Room-forClaims, 0), func() { added = p.load.Add(f) })
	if added {
		p.load.Room, p.forClaims = p.load.Room-forClaims, p.forClaims+forClaims
		p.added[f.Letter.ID], p.letters = true, append(p.letters, f.Letter.ID)
	}
	return added
}

// stage reports whether all that the relays lack of a blob is in the pouch, after adding that if it fits.
func (p *packing) stage(b wire.Blob) bool {
	from := p.log.firstOwed(b)
	if !p.staged[b] && b.Size-b.Bytes(from) <= int64(p.load.Room) && len(p.blobs) < mostMarks && p.load.Add(p.framesOf(b, from, b.Chunks())...) {
		p.staged[b], p.blobs = true, append(p.blobs, markOf(b))
	}
	return p.staged[b]
}

// addLetters gives each name an equal share, and then what is left.
func (p *packing) addLetters(names []string, repeats bool) {
	skip := func(ref wire.Ref) bool {
		_, owed := p.owedBody(ref.ID)
		return p.added[ref.ID] || (p.Outbox.WasAtRelays(ref.ID) && !owed) != repeats
	}
	take := func(f *wire.Upload) bool { return p.addLetter(f, repeats) }
	for _, share := range []int{p.load.Room / max(len(names), 1), pouch.Room} {
		for _, name := range names {
			p.load.Within(share, func() { p.Outbox.Carry(name, skip, take) })
		}
	}
}

// claimsInTurn lists the open claims whose blobs have made no trip, and apart from them the others, the longest ago first.
func (p *packing) claimsInTurn(names []string) (fresh, repeated []*wire.OfferClaim) {
	turn := func(c *wire.OfferClaim) int { return slices.Index(p.log.carried, markOf(c.Claim.Blob)) }
	for _, name := range names {
		for _, claim := range p.Outbox.Claims(name) {
			// A large blob may have gone up a link.
			if turn(claim) >= 0 || claim.Claim.Blob.Size > pouch.MaxBlob {
				repeated = append(repeated, claim)
			} else {
				fresh = append(fresh, claim)
			}
		}
	}
	pouch.DrawBlobs(p.env.Chance, fresh, func(c *wire.OfferClaim) wire.Blob { return c.Claim.Blob })
	slices.SortStableFunc(repeated, func(a, b *wire.OfferClaim) int { return cmp.Compare(turn(a), turn(b)) })
	return fresh, repeated
}

// framesOf carries a blob's chunks from one up to another. It returns none for a blob that damage has cost.
func (p *packing) framesOf(b wire.Blob, from, until int) []wire.Frame {
	handle := uint64(len(p.load.Frames))
	if b.Size > pouch.MaxBlob {
		handle = markOf(b).handle()
	}
	frames := []wire.Frame{&wire.Stage{Handle: handle, Blob: b}}
	for from < until {
		run, ok := p.Shelf.Run(b, from/blob.PageChunks)
		if !ok || run.End() <= from {
			return nil
		}
		for end := min(run.End(), until); from < end; from = min(from+wire.MaxRun, end) {
			frames = append(frames, run.Frame(handle, from, min(from+wire.MaxRun, end)))
		}
	}
	return frames
}

// gist is the same for two pouches that would do the same.
func (p *packing) gist() [sha256.Size]byte {
	subjects := [][]byte{new(p.env.Keeper.Bundle().Sum())[:]}
	for _, frame := range p.load.Frames {
		switch f := frame.(type) {
		case *wire.Upload:
			subjects = append(subjects, slices.Concat(f.Letter.Sig[:], f.Letter.ID[:]))
		case *wire.Ask:
			subjects = append(subjects, wire.Marshal(nil, &wire.Ask{To: f.To, IDs: f.IDs}))
		case *wire.SlotsRequest:
			subjects = append(subjects, wire.Marshal(nil, &wire.SlotsRequest{Addresses: f.Addresses}))
		case *wire.Chunks:
			if f.Handle >= partedHandles {
				subjects = append(subjects, wire.Marshal(nil, &wire.Chunks{Handle: f.Handle, Have: f.First}))
			}
		case *wire.Lookup, *wire.Acknowledge, *wire.OfferClaim, *wire.Senders, *wire.Fetch:
			subjects = append(subjects, wire.Marshal(nil, f))
		}
	}
	slices.SortFunc(subjects, bytes.Compare)
	return sha256.Sum256(slices.Concat(subjects...))
}

// sumOf stands for the frames that a reply repeats, which the device therefore need not store.
func sumOf(frames []wire.Frame) [sha256.Size]byte {
	var data []byte
	for _, f := range frames {
		if f != nil {
			data = wire.Append(data, f)
		}
	}
	return sha256.Sum256(data)
}

// seal calls done once the pouch may leave: its stub is on disk, and the roster and the clocks still allow it.
func (p *packing) seal(mayCarry func() bool, done func(error)) {
	const stubSize = 512
	held, own := p.env.Keeper.Bundle(), p.Cards.Own()
	p.stub = &stub{madeAt: p.env.Keeper.Now(), blobs: p.blobs, echoed: sumOf(p.load.Frames[:p.echoed])}
	p.stub.id = p.log.nextID()
	p.set.ID = p.stub.id
	var contents []*pouch.Pouch
	for _, relay := range p.env.Home().Relays {
		hello := wire.Hello{Card: own.Bytes(), Greeting: p.Inbox.History().Greeting(relay.Key), Named: p.Cards.Named()}
		contents = append(contents, &pouch.Pouch{Hello: hello, Rank: held.Rank(), Expires: held.Roster.Expires, Echoed: p.load.Frames[:p.echoed], Mail: p.load.Frames[p.echoed:]})
		p.set.Copies, p.stub.keys = append(p.set.Copies, pouch.Copy{Relay: relay.Key}), append(p.stub.keys, replyKey{relay: relay.Key})
	}
	var err error
	p.env.Host.Background(func() {
		for i := 0; i < len(contents) && err == nil; i++ {
			p.set.Copies[i].Sealed, p.stub.keys[i].key, err = pouch.Seal(contents[i], p.env.Identity.Key, p.set.ID, p.set.Copies[i].Relay)
		}
	}, func() {
		if err == nil && !p.env.Store.Take(stubSize) {
			err = report.ErrNoRoom
		}
		if err != nil {
			done(err)
			return
		}
		p.log.add(p.stub)
		// The carrier drops its last pouch for this one, and its word that it has done so may be lost.
		p.Outbox.TakeBackNotes(func(id wire.ID) bool { return p.added[id] })
		p.env.Store.Sync(func() {
			if p.env.Keeper.Newest() != held || (p.hasMail() && !mayCarry()) {
				err = errOvertaken
			}
			done(err)
		})
	})
}

// noteGiven follows a carrier's word that it has the pouch. That only ever makes a note.
func (p *packing) noteGiven(courier roster.Key) {
	now := p.env.Host.Clock().Wall
	p.log.noteGiven(p.stub, courier)
	for _, id := range p.letters {
		p.Outbox.Note(id, report.Whereabouts{Place: report.WithCourier, Since: now})
	}
}
