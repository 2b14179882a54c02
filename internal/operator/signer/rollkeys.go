package signer

import (
	"encoding/hex"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/signedroll"
	"tideline.example/driftwood/roster"
)

// noteRollKeys gives a roster the root of its relays' roll keys, unless one of them is unknown here.
func (d *drafter) noteRollKeys(next *roster.Roster) error {
	var proven [][]byte
	for _, cell := range next.Cells {
		for _, relay := range cell.Relays {
			key, err := hex.DecodeString(relay.RollKey)
			if err != nil {
				return err
			}
			if len(key) == 0 && d.notes != nil {
				key, _ = os.ReadFile(d.notes.rollKeyPath(relay.Key))
			}
			if len(key) == 0 {
				return nil
			}
			proven = append(proven, key)
		}
	}
	keys, err := signedroll.Admit(proven)
	if err == nil {
		next.RollKeys = keys.Root()
	}
	return err
}

func (s *Signer) rollKeyPath(key roster.Key) string {
	return filepath.Join(s.dir, "roll-keys", key.String())
}

// keepRollKeys stores the keys that a plan brought, since a roster holds only their root.
func (s *Signer) keepRollKeys(r *roster.Roster) error {
	for _, cell := range r.Cells {
		for _, relay := range cell.Relays {
			key, _ := hex.DecodeString(relay.RollKey)
			if len(key) == 0 {
				continue
			}
			path := s.rollKeyPath(relay.Key)
			if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
				return err
			}
			if err := durable.WriteFile(path, key, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}
