// Package webapp is the life of a device whose user has no commands: joining, unlocking, restoring and erasing.
// While the device runs, it serves the chat page's calls too. web/device runs it in a browser, and web/app has its screens.
package webapp

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
)

// A Host is what the device runs on.
type Host struct {
	Dir     string
	Options device.Options // without a Secret, which the user gives
	Seams   seam.Seams
}

func (h Host) under(passphrase string) device.Options {
	h.Options.Secret = device.Secret{Passphrase: passphrase}
	return h.Options
}

type app struct {
	Host
	changing sync.Mutex // for a whole step of the device's life
	running  atomic.Pointer[running]
}

type running struct {
	*device.Device
	page http.Handler
}

// Handler serves the steps under /life/, each of which answers with one line of JSON, and the chat page's calls elsewhere.
func Handler(host Host) http.Handler {
	a, mux := &app{Host: host}, http.NewServeMux()
	mux.Handle("GET /life/stage", answer(a.stage))
	mux.Handle("GET /life/end", answer(a.awaitEnd))
	mux.Handle("/life/waking", answer(a.waking))
	mux.Handle("POST /life/invitation", answer(readInvitation))
	mux.Handle("POST /life/backup", answer(checkBackup))
	mux.Handle("POST /life/join", a.step(a.join))
	mux.Handle("POST /life/restore", a.step(a.restore))
	mux.Handle("POST /life/open", a.step(a.unlock))
	mux.Handle("POST /life/close", a.step(a.close))
	mux.Handle("POST /life/erase", a.step(a.erase))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if d := a.running.Load(); d != nil {
			d.page.ServeHTTP(w, r)
		} else {
			refuse(w, device.ErrClosed)
		}
	})
	return mux
}

func answer(serve func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if line, err := serve(r); err != nil {
			refuse(w, err)
		} else {
			writeLine(w, http.StatusOK, line)
		}
	}
}

func writeLine(w http.ResponseWriter, status int, line any) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(line)
}

// step makes one change at a time, and answers with the stage that it has led to.
func (a *app) step(change func(*http.Request) error) http.HandlerFunc {
	return answer(func(r *http.Request) (any, error) {
		a.changing.Lock()
		defer a.changing.Unlock()
		if err := change(r); err != nil {
			return nil, err
		}
		return a.stage(r)
	})
}

// The stages of a device's life.
const (
	empty      = "empty"
	unfinished = "unfinished" // it has keys, on which its invitation may have been spent
	locked     = "locked"
	open       = "open"
	erasing    = "erasing" // that was cut short, and any of the keys and the mail may be left
)

func (a *app) stage(*http.Request) (any, error) {
	stage, folder := empty, devicedir.Folder{Dir: a.Dir}
	if a.running.Load() != nil {
		stage = open
	} else if folder.IsHalfWiped() {
		stage = erasing
	} else if folder.HasJoined() {
		stage = locked
	} else if lock, err := device.LockOf(a.Dir); err != nil || lock.Protection != device.Unprotected {
		stage = unfinished
	}
	return map[string]string{"stage": stage}, nil
}

// A form is what the user has typed.
type form struct {
	Invitation string `json:"invitation"`
	Passphrase string `json:"passphrase"`
}

func readForm(body io.Reader) (f form, err error) {
	const most = 256 << 10
	err = json.NewDecoder(io.LimitReader(body, most)).Decode(&f)
	return f, err
}

func (a *app) unlock(r *http.Request) error {
	f, err := readForm(r.Body)
	if err != nil {
		return err
	}
	return a.start(f.Passphrase)
}

func (a *app) start(passphrase string) error {
	d, err := device.OpenWith(a.Dir, a.under(passphrase), a.Seams)
	if err == nil {
		a.running.Store(&running{d, chat.Calls(d)})
	}
	return err
}

// awaitEnd fails with the reason for which the device has stopped. After a wipe it waits until the files are gone.
func (a *app) awaitEnd(r *http.Request) (any, error) {
	d := a.running.Load()
	if d == nil {
		return nil, device.ErrClosed
	}
	select {
	case <-d.Done():
		d.Close()
		if !a.running.CompareAndSwap(d, nil) { // a step has stopped it, and will answer for that
			return nil, device.ErrClosed
		}
		return nil, d.Err()
	case <-r.Context().Done():
		return nil, context.Canceled
	}
}

func (a *app) close(*http.Request) error {
	if d := a.running.Swap(nil); d != nil {
		return d.Close()
	}
	return nil
}

func (a *app) erase(*http.Request) error {
	if d := a.running.Swap(nil); d != nil {
		return d.Wipe()
	}
	if err := device.Wipe(a.Dir); !errors.Is(err, devicedir.ErrNothingToWipe) {
		return err
	}
	return nil
}
