package env

import "tideline.example/driftwood/internal/protocol/wire"

// LetterTags returns the device's tags of a letter, for its recipient's owners.
func (e *Env) LetterTags(to string, ref wire.Ref) (tags wire.Tags) {
	for seat, owner := range e.CellOf(to).Relays {
		if pair := e.Pairs.With(owner.Key); pair != nil {
			tags[seat] = pair.LetterTag(ref)
		}
	}
	return tags
}
