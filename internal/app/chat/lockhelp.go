package chat

import (
	"encoding/json"
	"errors"
	"net/http"

	"tideline.example/driftwood/device"
)

// Whoever holds a locked device may call for help, since she may have no time for her passphrase. That may be someone who has taken it.
// So the call has no words and no place, and he learns only how far that very press has come: no name, no reply, and no other call.

// lockedHelp is all that a locked page is told.
type lockedHelp struct {
	CanCall   bool   `json:"can_call"`
	ID        string `json:"id,omitempty"`
	State     string `json:"state,omitempty"`
	Hindrance string `json:"hindrance,omitempty"`
}

func (l *lock) press(w http.ResponseWriter, r *http.Request) {
	made, err := l.device.HelpCalls().Call(r.Context(), "", nil)
	if err != nil && made.ID == "" {
		code := "unwritten"
		if errors.Is(err, device.ErrNoDuty) {
			code = "no_duty"
		}
		refuse(w, http.StatusConflict, code, err.Error())
		return
	}
	l.describePress(w, made.ID)
}

func (l *lock) followPress(w http.ResponseWriter, r *http.Request) {
	l.describePress(w, r.URL.Query().Get("id"))
}

func (l *lock) describePress(w http.ResponseWriter, id string) {
	status, _ := l.device.Status()
	calls, _ := l.device.HelpCalls().List()
	shown := lockedHelp{CanCall: len(status.Duty) > 0}
	for _, c := range calls {
		if c.Mine && c.ID == id {
			shown.ID, shown.State, shown.Hindrance = id, c.State.String(), string(c.Hindrance)
		}
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	json.NewEncoder(w).Encode(shown)
}
