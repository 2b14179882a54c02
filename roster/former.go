package roster

import (
	"encoding/hex"
	"errors"
	"slices"
)

// A KeyStart is the first four bytes of a key. Cards name their enroller by it, and a roster
// names by it the keys that it lists no more.
type KeyStart [4]byte

// Start returns the key's first bytes.
func (k Key) Start() KeyStart { return KeyStart(k[:]) }

// String returns eight hexadecimal digits.
func (s KeyStart) String() string { return hex.EncodeToString(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s KeyStart) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

func parseKeyStart(text string) (KeyStart, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(KeyStart{}) {
		return KeyStart{}, errors.New("it is not the start of a key")
	}
	return KeyStart(raw), nil
}

// HasEnroller reports whether the key is an active or a retired enroller's.
func (r *Roster) HasEnroller(key Key) bool {
	return slices.Contains(r.Enrollers, key) || slices.Contains(r.RetiredEnrollers, key)
}

// Unseated reports whether the roster says that a relay with this key has lost its seat.
func (r *Roster) Unseated(key Key) bool {
	return slices.Contains(r.FormerRelays, key.Start()) || slices.ContainsFunc(r.Removed, func(gone Removed) bool { return gone.Key == key })
}

// NoteFormer fills in the former keys of an unsigned roster: those of the last one, and those
// that the last one listed and this one does not. In a full list the oldest make room.
func (r *Roster) NoteFormer(last *Roster) {
	r.FormerEnrollers, r.FormerRelays = slices.Clone(last.FormerEnrollers), slices.Clone(last.FormerRelays)
	for _, key := range slices.Concat(last.Enrollers, last.RetiredEnrollers) {
		if !r.HasEnroller(key) {
			r.FormerEnrollers = append(r.FormerEnrollers, key.Start())
		}
	}
	listed := make(map[Key]bool)
	for _, relay := range r.AllRelays() {
		listed[relay.Key] = true
	}
	for _, gone := range r.Removed { // a wrong date may have dropped it too soon
		r.FormerRelays = slices.DeleteFunc(r.FormerRelays, func(start KeyStart) bool { return start == gone.Key.Start() })
	}
	for _, relay := range last.AllRelays() {
		if !listed[relay.Key] {
			r.FormerRelays = append(r.FormerRelays, relay.Key.Start())
		}
	}
	r.FormerEnrollers = r.FormerEnrollers[max(len(r.FormerEnrollers)-MaxFormerEnrollers, 0):]
	r.FormerRelays = r.FormerRelays[max(len(r.FormerRelays)-MaxFormerRelays, 0):]
}

// AllRelays returns the seated relays, and then the removed ones.
func (r *Roster) AllRelays() []Relay {
	relays := make([]Relay, 0, 3*len(r.Cells)+len(r.Removed))
	for _, cell := range r.Cells {
		relays = append(relays, cell.Relays[:]...)
	}
	for _, gone := range r.Removed {
		relays = append(relays, gone.Relay)
	}
	return relays
}
