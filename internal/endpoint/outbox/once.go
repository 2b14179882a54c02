package outbox

import (
	"crypto/sha256"
	"fmt"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/roster"
)

// SendOnce queues a message from one program to another that has only a field. A repeated call sends nothing
// new, and says how far the first has come.
func (o *Outbox) SendOnce(to string, field label.Field, done func(report.Outgoing, error)) {
	terms := report.Terms{Key: fmt.Sprintf("field %x", sha256.Sum256(fmt.Appendln(nil, to, field)))}
	if use, found := o.use(terms.Key); found {
		if m, held := o.survivor(use); held {
			sent := o.describeRow(m.pos, &m.Message)
			o.env.Store.Sync(func() { done(sent, nil) })
			return
		}
		o.repeat(use, to, nil, terms, func(sent report.Outgoing, err error) {
			sent.Reason = "" // the key itself shows that the message is the same
			done(sent, err)
		})
		return
	}
	err := roster.CheckName(to)
	if err == nil {
		err = o.MayAccept(len(field.Value), 1)
	}
	if err != nil {
		done(report.Outgoing{}, err)
		return
	}
	m := o.enter(to, parcel{fields: label.Fields{field}})
	o.remember(m.pos, &m.row, to, nil, terms, terms.Key)
	o.env.Store.Sync(func() { done(o.describe(m), nil) })
}
