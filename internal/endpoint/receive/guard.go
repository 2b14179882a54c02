package receive

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The thief of a sender's phone can sign and seal another letter under a saved one's number, but cannot guard it.

// An opened is a letter that may be counted.
type opened struct {
	label   label.OldLabel
	message rows.Message // as far as the letter alone gives it
	guard   *proof.Guard // nil unless it has a true one
}

// read opens a letter that its sender has signed. It refuses one with a false guard while some owner may have the
// true one. Any other that can't be read is counted all the same, or it would block what follows.
func (in *Inbox) read(p *links.Path, seg *inSegment, letter *wire.OldLetter) (o opened, ok bool) {
	// Release 2.0.0 stored no form, so what it began as Bare may have guards.
	inside, sound := max(seg.form, proof.Guarded).Open(seg.secret, letter.Seq, letter.Body)
	if sound {
		o.guard, o.message.Salt = &inside.Guard, inside.Salt
	} else {
		if seg.form != proof.Bare && !in.isFalseEverywhere(p, seg) {
			return o, false
		}
		// A sender that has gone back to 2.0.0 seals its waiting letters bare.
		inside, sound = proof.Bare.Open(seg.secret, letter.Seq, letter.Body)
	}
	if !sound {
		o.message.Fate = label.Garbled
		return o, true
	}
	var err error
	if o.label, err = label.ParseOld(inside.Label); err != nil {
		o.label.Data, o.message.Unparsed = inside.Label, true
	}
	return o, true
}

// isFalseEverywhere notes a relay whose copy of the segment's next letter has a false guard. A saved letter is
// on an honest owner, so once all three have shown a false one there is no other to wait for.
func (in *Inbox) isFalseEverywhere(p *links.Path, seg *inSegment) bool {
	if p.AtHome() && !slices.Contains(seg.falseAt, p.Relay().Key) {
		seg.falseAt = append(seg.falseAt, p.Relay().Key)
	}
	owners := in.env.Home().Relays
	return !slices.ContainsFunc(owners[:], func(r roster.Relay) bool { return !slices.Contains(seg.falseAt, r.Key) })
}

// sumUp comes before the segment's next letter is counted. The sum ends at a gap, or a letter without a guard.
func (seg *inSegment) sumUp(guard *proof.Guard) {
	if guard != nil && seg.summed == seg.count {
		seg.sum.Add(*guard)
		seg.summed++
	}
}

// tally goes with the segment's ack. It is nil if the device does not know all those letters.
func (seg *inSegment) tally() *wire.Tally {
	if seg.count == 0 || seg.summed != seg.count {
		return nil
	}
	return new(seg.secret.Key().Tally(seg.count, seg.sum))
}
