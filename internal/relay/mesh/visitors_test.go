package mesh_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

type classedLink struct {
	host.Link
	class host.Class
}

func (l *classedLink) Peer() roster.Key       { return roster.Key{1} }
func (l *classedLink) Send(wire.Frame)        {}
func (l *classedLink) Allow(class host.Class) { l.class = class }

func TestADeviceOfAnotherCellIsAVisitorUntilItMovesMail(t *testing.T) {
	lone := relaytest.New(t)
	lone.Publish(func(r *roster.Roster) {
		cells, _ := rostertest.Cells(lone.World, 2)
		r.Cells = append(r.Cells, cells[1])
	})
	lone.Machine.Do(func() {
		m, seen := mesh.New(lone.Node), map[host.Class]bool{}
		for i := range 20 {
			name, link := fmt.Sprint("device-", i), new(classedLink)
			m.Opened(link)
			m.NoteName(m.Contact(link), name)
			m.SetSession(m.Contact(link), struct{ mesh.Session }{})
			m.Heard(link, new(wire.RollRequest))
			if atHome := lone.Node.Roster().Home(name) == 0; atHome != (link.class == host.Device) {
				t.Errorf("%s is at home: %v, and of class %d", name, atHome, link.class)
			}
			seen[link.class] = true
			if m.Heard(link, new(wire.Upload)); link.class != host.Device {
				t.Errorf("after an upload, %s is of class %d", name, link.class)
			}
		}
		if !seen[host.Device] || !seen[host.Visitor] {
			t.Errorf("the classes were %v", seen)
		}
	})
}
