package sim

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A handOnWatch checks that a relay confirms to others only what it has synced. A confirmation names no letters:
// it answers the oldest open list on its link. So this stands next to the relay's own code, and sees both.
type handOnWatch struct {
	relay *Relay
	open  map[host.Link][][]wire.Ref
}

func (r *Relay) watchHandOns() host.Layer {
	w := handOnWatch{r, make(map[host.Link][][]wire.Ref)}
	return (&Meddler{Hear: w.hear, Speak: w.speak}).Layer
}

func (w handOnWatch) hear(on host.Link, f wire.Frame) {
	var refs []wire.Ref
	switch f := f.(type) {
	case *wire.Manifest:
		for _, list := range f.Lists {
			refs = append(refs, list.Refs...)
		}
	case *wire.Parcel:
		for i := range f.Letters {
			refs = append(refs, letter.RefOf(&f.Letters[i].Letter))
		}
	default:
		return
	}
	w.open[on] = append(w.open[on], refs)
}

func (w handOnWatch) speak(on host.Link, f wire.Frame) {
	if holdings, ok := f.(*wire.Holdings); ok {
		w.checkHoldings(on, holdings)
	}
	on.Send(f)
}

func (w handOnWatch) checkHoldings(on host.Link, f *wire.Holdings) {
	r, n, open := w.relay, w.relay.Net, w.open[on]
	if len(open) == 0 || (len(f.Items) > 0 && len(f.Items) != len(open[0])) {
		n.Failf("custody: %s answers a list that is not the oldest on its link", r)
	}
	w.open[on] = open[1:]
	if f.Version == wire.NotOnDisk { // such an answer says itself that it vouches for nothing
		return
	}
	for i, item := range f.Items {
		if l := n.Letters[open[0][i]]; item.Held && l != nil && !l.acknowledged() && !slices.Contains(l.synced, r) {
			n.Failf("custody: %s vouched for %s before it was on its disk", r, l)
		}
	}
}
