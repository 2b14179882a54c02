package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// mostHeld is several times what three owners have in flight.
const mostHeld = 2048

// shedLetters are those of a name that one way brought, and that found no room.
type shedLetters struct {
	way  Way
	from string
	refs []wire.Ref
}

// keepBound sheds the last letters of the name that has the most, and asks for them again once there is room.
func (in *Inbox) keepBound() {
	for in.count > mostHeld {
		q := slices.MaxFunc(in.sortedQueues(), func(a, b *queue) int { return len(a.letters) - len(b.letters) })
		if !in.dropStuck(q) {
			in.shedLast(q)
		}
		in.reviewSoon(q)
	}
	if in.count > mostHeld/2 {
		return
	}
	for _, s := range in.shed {
		slices.SortFunc(s.refs, wire.Ref.Compare)
		for some := range slices.Chunk(slices.Compact(s.refs), wire.MaxRefs) {
			in.want(s.way, s.from, some)
		}
	}
	in.shed = nil
}

// dropStuck lets go of the letters that may wait for good, and reports whether there were any. Otherwise a thief could
// fill the queue with those, and the saved mail behind them would always be shed. Their relays' notices bring them again.
func (in *Inbox) dropStuck(q *queue) bool {
	stuck := make(map[wire.Ref]bool)
	for at := 0; at < len(q.letters); {
		h := q.letters[at]
		if h.contents != unknownForm && !h.passed && !stuck[h.letter.After] {
			at++
			continue
		}
		stuck[h.ref] = true
		in.remove(q, at)
		h.postponeAtOnce(q.name)
	}
	if len(stuck) > 0 {
		q.listAfresh()
	}
	return len(stuck) > 0
}

// postponeAtOnce frees the relays' windows of a letter that is let go.
func (h *held) postponeAtOnce(from string) {
	for _, c := range h.ways {
		if !c.postponed {
			c.Send(&wire.Postpone{From: from, Refs: []wire.Ref{h.ref}})
		}
	}
}

// busiestWay is the one that has the most of a queue's letters.
func (q *queue) busiestWay() (busiest Way, most int) {
	counts := make(map[Way]int)
	for _, h := range q.letters {
		for _, c := range h.ways {
			counts[c.Way]++
			if counts[c.Way] > most {
				busiest, most = c.Way, counts[c.Way]
			}
		}
	}
	return busiest, most
}

// shedLast gives the busiest way back the last eighth of its letters. Those that another way has too stay. So a
// liar with a stolen key crowds out only what it has brought itself, however early it dates that.
func (in *Inbox) shedLast(q *queue) {
	way, count := q.busiestWay()
	var refs, unpostponed []wire.Ref
	fromAmongOthers := false
	// The latest converted letters stay too, since the owners may give them the first turns, and all the rest then wait for them.
	last := len(q.letters) - 1
	for spared := 0; spared < count/4 && q.letters[last].letter.Form == wire.Converted; spared++ {
		last--
	}
	for at := last; len(refs) < (count+7)/8; at-- {
		h := q.letters[at]
		i := slices.IndexFunc(h.ways, func(c carrier) bool { return c.Way == way })
		if i < 0 {
			continue
		}
		refs = append(refs, h.ref)
		if !h.ways[i].postponed {
			unpostponed = append(unpostponed, h.ref)
		}
		h.ways = slices.Delete(h.ways, i, i+1)
		if len(h.ways) == 0 {
			in.remove(q, at)
			fromAmongOthers = fromAmongOthers || at < len(q.letters)
		}
	}
	if fromAmongOthers {
		q.listAfresh()
	}
	slices.Reverse(unpostponed)
	for some := range slices.Chunk(unpostponed, wire.MaxRefs) {
		way.Send(&wire.Postpone{From: q.name, Refs: some})
	}
	in.noteShed(way, q.name, refs)
}

func (in *Inbox) noteShed(way Way, from string, refs []wire.Ref) {
	at := slices.IndexFunc(in.shed, func(s *shedLetters) bool { return s.way == way && s.from == from })
	if at < 0 {
		at, in.shed = len(in.shed), append(in.shed, &shedLetters{way: way, from: from})
	}
	if s := in.shed[at]; len(s.refs) < mostHeld { // no honest relay pushes more, and its notices would bring them
		s.refs = append(s.refs, refs...)
	}
	in.shed = slices.DeleteFunc(in.shed, func(s *shedLetters) bool { return s.way.Closed() })
}
