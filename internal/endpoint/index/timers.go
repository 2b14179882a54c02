package index

import (
	"iter"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Timer is what the device knows of a conversation's disappearing messages. It outlasts the messages, and the conversation too.
type Timer struct {
	label.Setting               // that all in the conversation share
	By            string        // who set it
	Since         wire.Date     // when this device took it
	Own           time.Duration // for what the user posts to a team that she does not manage
}

// Code starts with the only field that releases up to 4.0.0 had.
func (t *Timer) Code(c *wire.Coder) {
	label.CodeLife(c, &t.Own)
	if c.More() {
		t.Setting.Code(c)
		c.Name(&t.By)
		t.Since.Code(c)
	}
}

// ForSending is the life of what the user writes, or zero.
func (t Timer) ForSending() time.Duration { return label.Shorter(t.Life, t.Own) }

func timerKey(id string) []byte { return record.Key(rows.TimerTable, id) }

// Timer returns a conversation's.
func (x *Index) Timer(id string) (t Timer) {
	record.Get(x.store, timerKey(id), &t)
	return t
}

// Timers yields each conversation that has one, in order. The store may be changed meanwhile.
func (x *Index) Timers() iter.Seq2[string, Timer] {
	return func(yield func(string, Timer) bool) {
		var ids []string
		for key := range record.Rows(x.store, []byte{rows.TimerTable}, nil) {
			ids = append(ids, string(key[1:]))
		}
		for _, id := range ids {
			if !yield(id, x.Timer(id)) {
				return
			}
		}
	}
}

// shareOldTimers has a timer that an earlier release kept for a person cover her messages too, from now on. It yields to any other.
func (x *Index) shareOldTimers() {
	var old []string
	for key, t := range record.Values[Timer](x.store, []byte{rows.TimerTable}, nil) {
		if id := string(key[1:]); t.Own != 0 && !isTeam(id) {
			old = append(old, id)
		}
	}
	for _, id := range old {
		setting := label.Setting{Life: x.Timer(id).Own, Version: 1}
		record.Put(x.store, timerKey(id), &Timer{Setting: setting, By: x.env.Identity.Name, Since: wire.DateOf(x.env.Keeper.Latest())})
	}
}

// SetTimer stores a conversation's timer.
func (x *Index) SetTimer(id string, t Timer) {
	if t == (Timer{}) {
		x.store.Delete(timerKey(id))
	} else {
		record.Put(x.store, timerKey(id), &t)
	}
	x.tell(id)
}
