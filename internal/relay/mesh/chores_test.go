package mesh_test

import (
	"slices"
	"testing"

	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

type keyedLink struct {
	classedLink
	key roster.Key
}

func (l *keyedLink) Peer() roster.Key { return l.key }

func TestAChoreOffTheLoopHoldsUpItsOwnLinkAndNeverACellmates(t *testing.T) {
	lone := relaytest.New(t)
	lone.Publish(func(r *roster.Roster) {
		cells, _ := rostertest.Cells(lone.World, 3)
		r.Cells = append(r.Cells, cells[1:]...)
	})
	lone.Machine.Do(func() {
		m, cells := mesh.New(lone.Node), lone.Node.Roster().Cells
		m.MeetPeers()
		var begun []string
		contacts, ends := make(map[roster.Key]*mesh.Contact), make(map[string]func())
		bring := func(name string, key roster.Key) {
			if contacts[key] == nil {
				link := &keyedLink{key: key}
				m.Opened(link)
				contacts[key] = m.Contact(link)
			}
			m.Enqueue(contacts[key], 0, func(done func()) { begun, ends[name] = append(begun, name), done })
		}
		expect := func(names ...string) {
			t.Helper()
			if !slices.Equal(begun, names) {
				t.Errorf("%v began, and not %v", begun, names)
			}
			begun = nil
		}

		bring("stranger", roster.Key{1})
		bring("another stranger", roster.Key{2})
		bring("a", cells[1].Relays[0].Key)
		bring("a again", cells[1].Relays[0].Key)
		bring("b", cells[1].Relays[1].Key)
		bring("c", cells[1].Relays[2].Key)
		bring("d", cells[2].Relays[0].Key)
		expect("stranger", "a", "b", "c")
		bring("mate", cells[0].Relays[1].Key)
		bring("mate again", cells[0].Relays[1].Key)
		bring("other mate", cells[0].Relays[2].Key)
		expect("mate", "other mate")

		ends["b"]()
		expect("d")
		ends["c"]()
		expect()
		ends["a"]()
		expect("a again")
		ends["mate"]()
		expect("mate again")
		ends["stranger"]()
		expect("another stranger")
	})
}
