package chat

import (
	"errors"
	"io"
	"net/http"
	"sync"

	"tideline.example/driftwood/device"
)

// Shut serves the page's lock screen for a device that cannot start without its passphrase.
// It gives start each one that is typed, until that succeeds.
func Shut(start func(passphrase string) error) http.Handler {
	var guessing sync.Mutex
	var started bool
	notStarted := func(w http.ResponseWriter, _ *http.Request) {
		refuse(w, http.StatusLocked, "not_started", "this device waits for its passphrase")
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(Page()))
	for _, call := range []string{"/v1/", "/keys", "/lock", "/waiting", "/help"} {
		mux.HandleFunc(call, notStarted)
	}
	mux.HandleFunc("POST /unlock", func(w http.ResponseWriter, r *http.Request) {
		passphrase, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxPassphrase))
		guessing.Lock()
		defer guessing.Unlock()
		if err == nil && !started {
			err = start(string(passphrase))
			started = err == nil
		}
		switch {
		case errors.Is(err, device.ErrWrongSecret), errors.Is(err, device.ErrLocked):
			refuse(w, http.StatusForbidden, "wrong_passphrase", err.Error())
		case err != nil:
			refuse(w, http.StatusConflict, "not_started", err.Error())
		}
	})
	return mux
}
