package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/outbox"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/wire"
)

// RollCalls is package app/rollcall, which is built on an endpoint's mail. Each call is inside the transaction that it tells of.
type RollCalls interface {
	Open(Mail)
	Take(m *rows.Message, by wire.KeyID) // a message that is new, before it enters the inbox
	Ended(pos uint64, m *rows.Message)   // a sent one that is delivered or cancelled
	Mark(m *rows.Message) report.RollCallMark
	Gap(from string)
	WentBack()
	CardChanged(name string)
}

// Mail is the parts of an endpoint that roll calls use.
type Mail struct {
	Env     *env.Env
	Outbox  *outbox.Outbox
	Cards   *directory.Directory
	Links   *links.Set
	Offline bool
}

type noRollCalls struct{}

func (noRollCalls) Open(Mail)                              {}
func (noRollCalls) Take(*rows.Message, wire.KeyID)         {}
func (noRollCalls) Ended(uint64, *rows.Message)            {}
func (noRollCalls) Mark(*rows.Message) report.RollCallMark { return report.RollCallMark{} }
func (noRollCalls) Gap(string)                             {}
func (noRollCalls) WentBack()                              {}
func (noRollCalls) CardChanged(string)                     {}
