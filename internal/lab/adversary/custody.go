package adversary

import "tideline.example/driftwood/internal/protocol/wire"

// How the modes treat the frames by which relays hand each other mail.

func (a *liar) distortCustody(l *tapped, f wire.Frame) wire.Frame {
	hides := a.has(drop | withhold)
	switch f := f.(type) {
	case *wire.Compare:
		// Saying at once that it has offered everything makes an empty cellmate ready.
		if hides {
			return &wire.Finished{Version: l.version}
		}
	case *wire.Compared:
		if hides {
			f.Version, f.Buckets = l.version, nil
		}
	}
	return f
}

func handAnswer(answer wire.Answer) wire.Frame { return &wire.Acknowledge{Answer: answer} }

func (a *liar) junkCustody(upload *wire.Upload, refs []wire.Ref) wire.Frame {
	return &wire.Compare{Table: wire.Table(a.IntN(2)), Group: a.IntN(wire.Fanout)}
}
