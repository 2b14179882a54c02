package desk

import (
	"context"
	"fmt"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/roster"
)

// HandIn is all that a retired desk can do of Republish. Relays show it no records, so it signs and publishes
// only ends of the keys that it owes. Those count until it is dropped, which has to wait until they are adopted.
// It also repeats the ends that it has finished, which the relays may have lost. It has an outcome for each name with work left.
func (d *Desk) HandIn(ctx context.Context, b *roster.Bundle) (outcomes []Outcome, err error) {
	var ends []*card.Card
	err = transact(d.folder, b, func(l *ledger) error {
		for _, name := range l.openOrEnded() {
			e, outcome := l.entry(name), Outcome{Name: name}
			if e.trial == nil {
				ends = append(ends, onlyEnds(e.read(b.Roster).Records())...)
			}
			if !e.open() {
				continue
			}
			var drafts []*card.Card
			if e.inherited != nil {
				drafts = holder.End(name, card.Terms{Ends: slices.DeleteFunc(slices.Clone(e.inherited.ended), e.read(b.Roster).Ended)})
				e.inherited, e.unconfirmed = nil, true
			}
			if e.trial != nil && e.trial.record.Revoked && e.note == nil {
				e.owe(e.trial.record, false)
			}
			if e.note != nil {
				drafts = append(drafts, holder.End(name, card.Terms{Ends: e.note.keys, Wipe: e.note.wipe, Signed: e.note.at})...)
				outcome.Err = fmt.Errorf("%w for certain, since a retired desk cannot see whether it has another device: run driftwood-ops adopt --from %s at an active desk", ErrNoted, d.folder)
			}
			for _, draft := range drafts {
				e.add(card.Reissue(b.Roster.Network, d.key, draft, draft.Serial))
			}
			l.putEntry(e)
			ends, outcomes = append(ends, e.keyEnds(b.Roster)...), append(outcomes, outcome)
		}
		for _, name := range l.names(orderPrefix) {
			if l.entry(name).note == nil {
				outcomes = append(outcomes, Outcome{Name: name, Err: fmt.Errorf("%w: run driftwood-ops adopt --from %s at an active desk", ErrOthersLeft, d.folder)})
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return outcomes, d.relays.PublishCards(ctx, b, ends)
}
