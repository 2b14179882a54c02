package ops

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// A Memory keeps facts about relays that never stop being true, and that the network may be unable
// to repeat: that a removed one handed over, that its cell settled without it, and that the
// operator wrote it off, or its lost store. The zero value lasts as long as the process.
type Memory struct {
	Dir    string      // if set, each fact is also a file here, which other programs see at once
	Failed func(error) // is told of a fact that could not be stored; needed with Dir

	mu      sync.Mutex
	facts   map[string]bool
	shunned map[roster.Key]bool
}

const (
	writtenOffFact = ".written-off"
	noteHeading    = "driftwood-removed-relay 1\n"
)

// Reconcile notes the facts that the survey shows, and adds to it those that it lacks.
func (m *Memory) Reconcile(s *Survey) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	// A fact that is recalled may prove another, which is then noted too.
	for range 2 {
		for i := range s.Relays {
			m.reconcileLoss(&s.Relays[i])
		}
		for i, gone := range s.Bundle.Roster.Removed {
			m.reconcileRemoval(&s.RemovedRelays()[i], gone)
			m.noteCells(s.Bundle, gone)
		}
		s.judge()
	}
}

func (m *Memory) reconcileLoss(relay *RelayState) {
	if lost := relay.Status.LostStore; !lost.IsZero() {
		relay.LossWrittenOff = m.holds(fmt.Sprint(relay.Key, ".lost-", lost.Unix()), relay.Name, relay.LossWrittenOff)
	}
}

// reconcileRemoval names each fact by the removal's version. A relay that a thief's roster removed
// gets its seat back, and may be removed again.
func (m *Memory) reconcileRemoval(relay *RelayState, gone roster.Removed) {
	key, removal := relay.Key.String(), fmt.Sprint(relay.Key, ".", gone.Version)
	byFirstRelease := m.holds(key+".handed-over", relay.Name, false)
	relay.SafeToDestroy = m.holds(removal+".handed-over", relay.Name, relay.SafeToDestroy) || byFirstRelease
	relay.Mended = m.holds(removal+".mended", relay.Name, relay.Mended)
	relay.WrittenOff = m.holds(key+writtenOffFact, relay.Name, relay.WrittenOff)
}

// Shun keeps this process from dialling the relays that a survey writes off. It notes nothing,
// since the roster that removes them may yet be refused.
func (m *Memory) Shun(s *Survey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shunned = make(map[roster.Key]bool)
	for _, relay := range s.RemovedRelays() {
		m.shunned[relay.Key] = relay.WrittenOff
	}
}

// Reseat takes back the write-offs of the relays that the operator's newest roster seats. A thief's roster may have removed them.
func (m *Memory) Reseat(r *roster.Roster) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, relay := range seated(r) {
		fact := relay.Key.String() + writtenOffFact
		delete(m.facts, fact)
		if m.Dir == "" {
			continue
		}
		if err := os.Remove(filepath.Join(m.Dir, fact)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			m.Failed(err)
		}
	}
}

// shuns reports whether the relay is written off. Whoever has seized it must not learn the
// operator's address, or when she works.
func (m *Memory) shuns(key roster.Key) bool {
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.shunned[key] || m.holds(key.String()+writtenOffFact, "", false)
}

// holds reports whether a fact is true now, or was earlier.
func (m *Memory) holds(fact, relay string, now bool) bool {
	if m.facts[fact] {
		return true
	}
	if m.Dir != "" {
		path := filepath.Join(m.Dir, fact)
		if _, err := os.Stat(path); err == nil {
			now = true
		} else if now {
			if err := writeNote(path, []byte(noteHeading+relay+"\n")); err != nil {
				m.Failed(err)
			}
		}
	}
	if m.facts == nil {
		m.facts = make(map[string]bool)
	}
	m.facts[fact] = now
	return now
}

func writeNote(path string, data []byte) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}
