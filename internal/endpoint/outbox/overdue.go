package outbox

import (
	"iter"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
)

// A Backlog describes the oldest of the user's messages that waits for a device.
type Backlog struct {
	Name    string
	Written time.Time // by this device's clock
	Stuck   bool      // it waits for its recipient, and not for this device's link
	Urgent  bool      // it or a later one is
}

// Backlogs yields one for each name that such a message waits for. The outbox must not be changed meanwhile.
func (o *Outbox) Backlogs() iter.Seq[Backlog] {
	return func(yield func(Backlog) bool) {
		for _, s := range o.active {
			for _, m := range s.queue {
				if m.row.Fields.Automatic() {
					continue
				}
				if !yield(Backlog{s.to, time.UnixMilli(m.row.SentMs), m.shown == report.Saved || s.reason != "", s.priority() < ordinary}) {
					return
				}
				break
			}
		}
	}
}

// Addressees yields the names that letters have been sealed to, in order from the first after a name, with the last one's date.
func (o *Outbox) Addressees(after string) iter.Seq2[string, time.Time] {
	return func(yield func(string, time.Time) bool) {
		for key, row := range record.Values[addresseeRow](o.env.Store, []byte{rows.AddresseeTable}, rows.NamePrefix(rows.AddresseeTable, after)) {
			if !yield(string(key[1:]), row.lastDate.Time()) {
				return
			}
		}
	}
}
