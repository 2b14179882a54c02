package outbox

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Letters that were sealed together, and whose turns follow each other, go up in one frame. That holds for a first try and
// for any part of a list that goes again. Each is still a flight of its own stream.

const (
	// rememberedLetters is more than an entry relay remembers.
	rememberedLetters = 1 << 15
	// mostUnpacked bounds what the bundles in flight come to at the entry relay, which refuses a sender that has twice that waiting.
	mostUnpacked = 3 << 20
	// unpackedOverhead is about what a letter takes there beyond its seal.
	unpackedOverhead = 450
)

// bundling numbers the letters that have lately gone in bundles, since the answers name them so.
type bundling struct {
	next    uint64
	letters *recent.Map[uint64, bundled] // nil if there are none
	forget  host.Alarm
	gain    int // how many times as large the latest bundle was once unpacked, or zero if a letter has gone singly since

	taggedUntil map[string]time.Duration // by cell
}

type bundled struct {
	ref   wire.Ref
	to    string
	toKey wire.KeyID
}

// A departure is a letter that is about to leave.
type departure struct {
	*message
	frame *wire.Upload
	path  *links.Path
}

// mayBundle is asked when a letter is about to leave. A bundle has no tags, so its letters need an owner's ration of signature
// checks, which any thief or liar can use up. So once a refused letter must go again, its cell's letters have tags for a while.
func (x *transmitter) mayBundle(m *message, f *wire.Upload) bool {
	if f.Letter.Form != wire.Shared || f.Before != nil || f.Former != nil {
		return false
	}
	b, cell := &x.bundling, x.env.CellOf(m.row.Peer).Name
	if m.needsTags {
		if b.taggedUntil == nil {
			b.taggedUntil = make(map[string]time.Duration)
		}
		b.taggedUntil[cell] = x.env.Now() + timers.WithoutBundles
	}
	return x.env.Now() >= b.taggedUntil[cell]
}

// fellows takes the turns of the letters that can go with a first one. It looks at no window, or bundles would shrink
// to the size of the last answer. So it takes no more than one long letter's bytes, unless far more is in flight.
func (x *transmitter) fellows(first departure) []departure {
	room := max(wire.MaxPart, x.window.Flying()/2)
	if x.links.Budget().ThinForMail() {
		room = pace.Small
	}
	most := wire.MostUnpacked / (len(first.frame.Letter.Seal) + letter.SharedOverhead) * 7 / 8
	all := []departure{first}
	turns := &first.stream.send.streams
	for looks := pace.LooksATurn; turns.Len() > 0 && looks > 0; {
		s := turns.First()
		if s == first.stream {
			break
		}
		m := x.nextInTurn(s)
		if m == nil {
			looks--
			continue
		}
		if !m.inCrowd || m.salt != first.salt || room <= 0 || len(all) >= most {
			break
		}
		// A letter that must be sealed again is left to its own turn.
		frame := &wire.Upload{Before: m.beforeAck, Former: m.formerAck()}
		_, sound := x.outbox.storedLetter(m, &frame.Letter)
		if !sound || x.outbox.hasStaleKey(m) || !x.mayBundle(m, frame) || !letter.Together(&first.frame.Letter, &frame.Letter) {
			break
		}
		all, room = append(all, departure{m, frame, x.entry(s)}), room-letter.BundledSize(&frame.Letter)
		s.turn.Leave()
	}
	return all
}

// uploadTogether sends one bundle through each path that some of the letters take.
func (x *transmitter) uploadTogether(all []departure) {
	slices.SortFunc(all, func(a, b departure) int { return letter.CompareLeaves(&a.frame.Letter, &b.frame.Letter) })
	for rest := all; len(rest) > 0; {
		var some, others []departure
		for _, d := range rest {
			if d.path == rest[0].path {
				some = append(some, d)
			} else {
				others = append(others, d)
			}
		}
		if rest = others; len(some) == 1 {
			some[0].frame.Tags = x.env.LetterTags(some[0].row.Peer, some[0].ref)
			x.uploadSingly(some[0])
		} else {
			x.uploadBundle(some)
		}
	}
	for _, d := range all {
		x.review(d.stream) // it has lost its turn
	}
}

func (x *transmitter) uploadBundle(all []departure) {
	b, p, letters := &x.bundling, all[0].path, make([]*wire.Letter, len(all))
	if b.letters == nil {
		b.letters = recent.New[uint64, bundled](rememberedLetters)
	}
	x.env.After(&b.forget, timers.BundledLetters, func() { b.letters, b.gain = nil, 0 })
	retries := 0
	for i, d := range all {
		letters[i] = &d.frame.Letter
		b.letters.Put(b.next+uint64(i), bundled{d.ref, d.row.Peer, d.toKey})
		if x.depart(d) {
			retries++
		}
	}
	frame := letter.Pack(letters)
	frame.First, frame.All, b.next = b.next, retries > 0, b.next+uint64(len(all))
	p.Send(frame)
	size := max(links.Cost(frame)/len(all), 1)
	x.repeatBytes += uint64(retries * size)
	b.gain = (len(letters[0].Seal) + unpackedOverhead) / size
	// No letter arrives before the whole frame has, and only one of them is timed.
	ahead := x.window.Flying() + size*(len(all)-1)
	for i, d := range all {
		f := flight{Flight: x.window.Launch(size, x.env.Now()), pos: d.pos, path: p, untimed: i > 0}
		f.Ahead = ahead
		d.stream.flights = append(d.stream.flights, f)
	}
}

func (b *bundling) find(number uint64) (bundled, bool) {
	if b.letters == nil {
		return bundled{}, false
	}
	return b.letters.Get(number)
}

// takeBundleAnswers treats each as it would the frame that it stands for.
func (x *transmitter) takeBundleAnswers(p *links.Path, f *wire.BundleAnswers) {
	for _, joint := range f.Receipts {
		x.takeJointReceipt(p, joint)
	}
	for _, a := range f.Acks {
		if l, known := x.bundling.find(a.Number); known {
			x.outbox.takeAnswer(p, &wire.Answer{
				Kind: wire.Acked, From: x.env.Identity.Name, To: l.to, ToKey: l.toKey, Ref: wire.Ref{ID: l.ref.ID},
				RunSum: a.RunSum, Serial: a.Serial, Day: a.Day, Sig: a.Sig,
			})
		}
	}
}

// takeJointReceipt counts a sum only for the letters that its giver owns in this device's roster.
func (x *transmitter) takeJointReceipt(p *links.Path, joint wire.JointReceipt) {
	letters, refs := make([]bundled, len(joint.Numbers)), make([]wire.Ref, len(joint.Numbers))
	seen := make(map[wire.Ref]bool, len(refs))
	for i, number := range joint.Numbers {
		l, known := x.bundling.find(number)
		if !known || seen[l.ref] { // a letter that went twice has two numbers, and its receipts would cancel out
			return
		}
		letters[i], refs[i], seen[l.ref] = l, l.ref, true
	}
	if len(letters) == 0 {
		return
	}
	v, cell := joint.Vouch, x.env.CellOf(letters[0].to)
	pair := x.env.Pairs.With(cell.Relays[v.Seat].Key)
	if pair == nil || v.Version > x.env.Roster().Version {
		return
	}
	stamps, ok := pair.CheckReceipts(refs, v.Version, v.Proof)
	if !ok {
		x.links.Suspect()
		return
	}
	for _, l := range letters {
		if m := x.sentWith(l.ref); m != nil && m.pos > m.stream.confirmed && x.env.CellOf(l.to) == cell {
			m.noteReceipt(v.Seat, stamps)
			x.followReceipts(p, m)
		}
	}
}
