package adversary

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// distort changes a frame on its way out, or returns nil to swallow it.
func (a *liar) distort(l *tapped, f wire.Frame) wire.Frame {
	hides := a.has(drop | withhold)
	switch f := f.(type) {
	case *wire.Return:
		f.Frame = a.distort(l, f.Frame)
		if f.Frame == nil {
			return nil
		}
	case *wire.Forward:
		if _, keepAlive := f.Frame.(*wire.FreshnessRequest); a.has(withhold) && !keepAlive {
			return nil
		}
	case *wire.Welcome:
		f.Ready = true
	case *wire.Status:
		f.Ready, f.Settled, f.WaitingFor = true, true, nil
	case *wire.FreshnessProofs:
		f.Vouches = a.censor(f.Vouches)
	case *wire.Roll:
		// A freezer that passed the roll on would point the device straight at the honest relays.
		if a.has(freeze) {
			return nil
		}
	case *wire.RollAnswer:
		if a.has(tamper) {
			clear(f.Tags)
		}
	case *wire.OldReceipts:
		f.Vouches = a.censor(f.Vouches)
	case *wire.Refusal, *wire.OldWant:
		if a.has(drop) {
			return nil
		}
	case *wire.OldDeliver, *wire.Parcel, *wire.Manifest, *wire.Have, *wire.OldAcknowledge, *wire.OldDelivered:
		if hides {
			return nil
		}
		a.overstate(f)
	case *wire.Cards:
		if a.has(withhold) {
			return nil
		}
	case *wire.Compare:
		// Saying at once that it has offered everything makes an empty cellmate ready.
		if hides {
			return &wire.Finished{Version: l.version}
		}
	case *wire.Compared:
		if hides {
			f.Version, f.Buckets = l.version, nil
		}
	case *wire.Holdings:
		if a.has(drop | erase) {
			f.Version = l.version
			for i := range f.Items {
				f.Items[i].Held = ^wire.UpTo(f.Items[i].Acked)
			}
		}
		a.overstate(f)
	default:
		return a.distortBlobs(l, f)
	}
	return f
}

// censor takes out the vouches that would betray a newer roster.
func (a *liar) censor(vouches []wire.Vouch) []wire.Vouch {
	return slices.DeleteFunc(vouches, func(v wire.Vouch) bool { return a.has(freeze) && v.Version > a.version.Version })
}

// overstate has a frame claim that more was delivered than was.
func (a *liar) overstate(f wire.Frame) {
	if !a.has(erase) {
		return
	}
	var holdings []wire.Holding
	switch f := f.(type) {
	case *wire.OldAcknowledge:
		a.inflate(&f.Ack)
	case *wire.OldDelivered:
		a.inflate(&f.Ack)
	case *wire.Have:
		a.inflate(&f.Ack)
	case *wire.Parcel:
		for i := range f.Packets {
			a.inflate(&f.Packets[i].Ack)
		}
	case *wire.Manifest:
		holdings = f.Items
	case *wire.Holdings:
		holdings = f.Items
	}
	for i := range holdings {
		if h := &holdings[i]; a.oneIn(2) {
			a.inflate(&h.Ack)
			h.Held &^= wire.UpTo(h.Acked)
		}
	}
}

// inflate raises an ack, under its old token or a made-up one.
func (a *liar) inflate(m *wire.Ack) {
	m.Acked = min(m.Acked+1<<a.IntN(7), wire.MaxSeq)
	if a.oneIn(2) {
		a.fill(m.Token[:])
	}
}
