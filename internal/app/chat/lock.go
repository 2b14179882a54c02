package chat

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

const maxPassphrase = 64 << 10

// A lock shuts every tab out until the folder's passphrase is given. The device runs on meanwhile.
type lock struct {
	handovers handovers
	device    *device.Device
	guessing  sync.Mutex // a check takes 32 MiB, so they go one at a time

	mu       sync.Mutex
	unlocked context.Context
	end      context.CancelFunc
}

func newLock(d *device.Device) *lock {
	l := &lock{device: d, handovers: handovers{keptAt: make(map[string]time.Time)}}
	l.unlocked, l.end = context.WithCancel(context.Background())
	return l
}

// guard refuses calls while the page is locked. Locking also ends those under way, such as the event stream.
func (l *lock) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if l.handovers.admit(r) {
			next.ServeHTTP(w, r)
			return
		}
		l.mu.Lock()
		unlocked := l.unlocked
		l.mu.Unlock()
		if unlocked.Err() != nil {
			refuse(w, http.StatusLocked, "locked", "the chat page is locked")
			return
		}
		l.handovers.note(r)
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(unlocked, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (l *lock) lock(w http.ResponseWriter, _ *http.Request) {
	status, err := l.device.Status()
	if err != nil || status.Protection != device.ByPassphrase.String() {
		refuse(w, http.StatusConflict, "no_passphrase", "only a running device that has a passphrase can be locked")
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.end()
}

func (l *lock) unlock(w http.ResponseWriter, r *http.Request) {
	passphrase, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPassphrase))
	if err == nil {
		l.guessing.Lock()
		err = l.device.Folder().CheckSecret(device.Secret{Passphrase: string(passphrase)})
		l.guessing.Unlock()
	}
	if err != nil {
		refuse(w, http.StatusForbidden, "wrong_passphrase", err.Error())
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unlocked.Err() != nil {
		l.unlocked, l.end = context.WithCancel(context.Background())
	}
}

// waiting tells even a locked page how many answers its user owes, how many people wait for her help, and how many
// closing texts she has. The alerts grow with any news of those, even if they stay the same, as when one call for help follows another's end.
func (l *lock) waiting(w http.ResponseWriter, _ *http.Request) {
	calls, _ := l.device.RollCalls().List()
	var owed, help, ended, alerts int
	for _, c := range calls {
		if c.Quiet {
			continue
		}
		alerts += c.Alerts
		if !c.Mine && c.SharedBy == "" && c.ClosingText != "" {
			ended++
		}
		if c.Owed {
			owed++
		}
		if !c.PutAway && (c.Phase != device.RollCallClosed || c.LateHelp) {
			help += c.Counts[device.Help]
		}
	}
	helpCalls, _ := l.device.HelpCalls().List()
	for _, c := range helpCalls {
		if c.Ringing {
			help, alerts = help+1, alerts+c.Alerts
		}
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	json.NewEncoder(w).Encode(map[string]int{"owed": owed, "help": help, "ended": ended, "alerts": alerts})
}

func refuse(w http.ResponseWriter, status int, code, message string) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(localapi.Error{Message: message, Code: code})
}
