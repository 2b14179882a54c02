package pouches

import (
	"encoding/binary"
	"slices"

	"tideline.example/driftwood/internal/protocol/pouch"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A text that no pouch holds crosses in parts, one each trip. On the way out the home relays keep the parts, and say how far they
// have come. The letter rides with the last. On the way in the device keeps them, and each pouch asks for the next.

// mostParted is how many long texts may be on their way, in each direction. Further ones take turns.
const mostParted = 16

// A parted is a long text of which two home relays have the first so many chunks.
type parted struct {
	mark blobMark
	have int
}

func (p *parted) Code(c *wire.Coder) { c.Fixed(p.mark[:]); wire.Int(c, &p.have, 1<<30) }

// partedHandles is the first handle that stands for a long text. Those are the same in every pouch, so that a reply names its text.
const partedHandles = 1 << 32

func (m blobMark) handle() uint64 { return partedHandles + uint64(binary.BigEndian.Uint32(m[:])) }

// homeKeys names the relays that keep the parts. A new one has none, so all are asked afresh how far they have come.
func (l *log) homeKeys() (keys [mostCopies]roster.Key) {
	for seat, relay := range l.env.Home().Relays {
		keys[seat] = relay.Key
	}
	return keys
}

// firstOwed is the first chunk of a blob that a pouch must carry. The last always goes with the letter.
func (l *log) firstOwed(b wire.Blob) int {
	at := slices.IndexFunc(l.parted, func(p parted) bool { return p.mark == markOf(b) })
	if at < 0 || b.Size <= pouch.MaxBlob || l.partedAt != l.homeKeys() {
		return 0
	}
	return min(l.parted[at].have, b.Chunks()-1)
}

// needsMorePouches reports whether what is left of a letter's text is too much for one. Relays of 3.0.0 ignore
// parts, so a long text also needs more until two relays have said that they hold some of it.
func (x *Service) needsMorePouches(letter wire.ID) bool {
	body, owed := x.owedBody(letter)
	from := x.log.firstOwed(body)
	return owed && body.Size > pouch.MaxBlob && (from == 0 || body.Size-body.Bytes(from) > pouch.Room)
}

// stagePart fills the pouch with the next part of a long text that does not fit.
func (p *packing) stagePart(b wire.Blob) {
	const leastPart = 16 << 10
	from := p.log.firstOwed(b)
	if b.Size <= pouch.MaxBlob || p.staged[b] || slices.Contains(p.begun, b) || p.load.Room < leastPart {
		return
	}
	p.begun = append(p.begun, b)
	for _, f := range p.framesOf(b, from, min(from+p.load.Room/wire.ChunkSize, b.Chunks()-1)) {
		if !p.load.Add(f) {
			return
		}
	}
}

// takeParts notes how far two relays have come with each long text. A text whose last part has gone starts afresh if it is owed again.
func (x *Service) takeParts(s *stub, replies []reply) {
	var marks []blobMark
	said := make(map[blobMark][]int)
	for i, r := range replies {
		each(r, func(f *wire.Staged) {
			mark := blobMark(binary.BigEndian.AppendUint32(nil, uint32(f.Handle)))
			if said[mark] == nil {
				said[mark], marks = make([]int, mostCopies), append(marks, mark)
			}
			said[mark][i] = f.Have + 1
		})
	}
	l := x.log
	if home := l.homeKeys(); l.partedAt != home {
		l.parted, l.partedAt = nil, home
	}
	for _, mark := range marks {
		slices.Sort(said[mark])
		if second := said[mark][mostCopies-2]; second > 0 {
			l.parted = append(slices.DeleteFunc(l.parted, func(p parted) bool { return p.mark == mark }), parted{mark, second - 1})
		}
	}
	l.parted = slices.DeleteFunc(l.parted, func(p parted) bool { return slices.Contains(s.blobs, p.mark) })
	l.parted = l.parted[max(len(l.parted)-mostParted, 0):]
}

// longBodies lists the texts that the inbox awaits, and that relays send only when they are asked.
func (x *Service) longBodies() []wire.Blob {
	return slices.DeleteFunc(x.Inbox.Files().AwaitedBodies(), func(b wire.Blob) bool { return b.Size <= pouch.MaxBlob || x.Shelf.Whole(b) })
}

// askForParts adds a request for the rest of each of those, and for each text that was given up, of which the relays then say that they lack it.
func (p *packing) askForParts() {
	bodies := p.longBodies()
	for _, b := range p.Inbox.GivenUpBodies() {
		if !slices.Contains(bodies, b) {
			bodies = append(bodies, b)
		}
	}
	p.env.Chance.Shuffle(len(bodies), func(i, j int) { bodies[i], bodies[j] = bodies[j], bodies[i] })
	for _, b := range bodies[:min(len(bodies), mostParted)] {
		have := p.Shelf.Stored(b) / wire.ChunkSize // a restart loses whatever else has come
		p.load.Add(&wire.Fetch{Blob: &b, From: int(have), Until: b.Chunks()})
	}
}
