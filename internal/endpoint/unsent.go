package endpoint

import "tideline.example/driftwood/internal/endpoint/unsent"

// Unsent is the messages that wait for their user's word.
func (e *Endpoint) Unsent() unsent.Store { return unsent.New(e.env, e.index, e.shelf) }
