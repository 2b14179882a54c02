package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// Settings are the user's choices that outlast a restart. The program applies them, since lending needs its sockets.
type Settings struct {
	Courier    bool
	LendingCap int64
	FetchLimit int64
}

func (s *Settings) Code(c *wire.Coder) {
	c.Flags(&s.Courier)
	c.Count(&s.LendingCap)
	c.Count(&s.FetchLimit)
}

var settingsKey = []byte{rows.SettingsTable}

// Settings are those that were last stored.
func (e *Endpoint) Settings() (s Settings) {
	record.Get(e.env.Store, settingsKey, &s)
	return s
}

// ChangeSettings calls done once the change is on disk.
func (e *Endpoint) ChangeSettings(change func(*Settings), done func(error)) {
	const rowSize = 32
	was := e.Settings()
	next := was
	change(&next)
	if next != was {
		if e.env.Store.Failing() != nil || (was == Settings{} && !e.env.Store.Take(rowSize)) {
			done(report.ErrNoRoom)
			return
		}
		record.Put(e.env.Store, settingsKey, &next)
	}
	e.env.Store.Sync(func() { done(nil) })
}
