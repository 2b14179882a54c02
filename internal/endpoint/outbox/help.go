package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
)

// SendAtAnyTime queues a user's short text with a further field, even under an expired roster. MayKeep must have allowed it.
func (o *Outbox) SendAtAnyTime(to string, body []byte, place *label.Location, field label.Field) (pos uint64) {
	route := o.parts.People.Route(to)
	m := o.enterLead(route, to, parcel{body: body, fields: slices.Concat(o.fieldsIn(to, report.Terms{Location: place}), label.Fields{field}, route.Fields)})
	o.enterCopies(route, m)
	return m.pos
}

// SendNotice queues some fields for one device, in a message that every release hides.
func (o *Outbox) SendNotice(to string, fields ...label.Field) {
	o.report(to, label.Report{}, fields...)
}

// Holds reports whether some message waits for a device, by its fields.
func (o *Outbox) Holds(name string, matches func(label.Fields) bool) bool {
	s := o.streams[name]
	return s != nil && slices.ContainsFunc(s.all(), func(m *message) bool { return matches(m.row.Fields) })
}
