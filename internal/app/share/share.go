// Package share lets any number of commands use one device at once.
//
// A folder has one writer. Whichever command opens it serves the local API on a socket inside,
// and all commands, that one too, work through the socket. When the holder leaves, another
// takes its place and the calls that broke are repeated. A holder makes way for a command that
// needs more than it does.
//
// A socket's path may have only about 100 bytes, so this package works in the current
// directory, which must be the device's folder.
package share

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/platform/localweb"
)

// Socket is where the holder of a folder serves the local API.
var Socket = filepath.Join("local", "api.sock")

// A Need is what a command asks of the device. Each covers those before it.
type Need int

const (
	Disk    Need = iota // its folder
	Network             // its connections too
	Daemon              // to be the holder, for good
)

const (
	patience = 15 * time.Second // for a holder that does not answer
	poll     = 10 * time.Millisecond

	mostRepairs = 3 // in one command
)

// ErrRunning refuses a second Daemon.
var ErrRunning = errors.New("this device is running already")

var errSilentHolder = errors.New("another program has this device open and does not answer: stop it, or resume it if it is suspended")

// A Hold is an open device whose socket is being served.
type Hold struct {
	Device *device.Device
	Socket string
	stop   context.CancelFunc
	ended  chan struct{}
	err    error
	page   page
}

// Done is closed once the folder is free again.
func (h *Hold) Done() <-chan struct{} { return h.ended }

// Close frees the folder. The error is what stopped the device, if anything did.
func (h *Hold) Close() error {
	h.stop()
	<-h.ended
	return h.err
}

func hold(need Need, options device.Options) (*Hold, error) {
	dir, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	options.Offline, options.Brief = need == Disk, need == Network
	d, err := device.Open(dir, options)
	for repairs := 0; errors.Is(err, sqlitekv.ErrRestart) && repairs < mostRepairs; repairs++ {
		d, err = device.Open(dir, options)
	}
	if err != nil {
		return nil, err
	}
	listener, err := listenAnywhere()
	if err != nil {
		d.Close()
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	h := &Hold{Device: d, Socket: listener.Addr().String(), stop: stop, ended: make(chan struct{})}
	mux := http.NewServeMux()
	mux.Handle("/v1/", localapi.Handler(d))
	if need == Daemon {
		h.page.offered = make(chan struct{})
		mux.Handle("POST "+pagePath, &h.page)
	}
	mux.HandleFunc("POST /claim/{need}", func(w http.ResponseWriter, r *http.Request) {
		if wanted, _ := strconv.Atoi(r.PathValue("need")); Need(wanted) > need {
			stop()
		}
		fmt.Fprintln(w, int(need))
	})
	go func() {
		select {
		case <-d.Done():
			stop()
		case <-ctx.Done():
		}
	}()
	go func() {
		defer close(h.ended)
		served := localweb.Serve(ctx, listener, mux)
		h.err = errors.Join(served, d.Err(), d.Close())
	}()
	return h, nil
}

// listen opens the socket in a directory that only this user can enter, whatever the modes of
// the folder and the umask are. The folder is locked, so a socket that exists is a dead one.
func listen(socket string) (net.Listener, error) {
	private := filepath.Dir(socket)
	if err := errors.Join(os.MkdirAll(private, 0o700), os.Chmod(private, 0o700)); err != nil {
		return nil, err
	}
	os.Remove(socket)
	return net.Listen("unix", socket)
}

// sockets adds places outside the folder, for one that is read-only, or on a stick that cannot hold a socket.
// The last is in memory, since a disk that has no inode left usually has the cache folder too.
func sockets() []string {
	places := []string{Socket}
	dir, err := os.Getwd()
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return places
	}
	sum := sha256.Sum256([]byte(dir))
	cache, _ := os.UserCacheDir() // empty if there is none
	for _, outside := range []string{cache, os.Getenv("XDG_RUNTIME_DIR")} {
		if outside != "" {
			places = append(places, filepath.Join(outside, "driftwood", fmt.Sprintf("%x.sock", sum[:8])))
		}
	}
	return places
}

func listenAnywhere() (net.Listener, error) {
	var failures error
	for _, socket := range sockets() {
		listener, err := listen(socket)
		if err == nil {
			return listener, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// Client calls whichever program holds the folder.
func Client() *localapi.Client { return localapi.NewClient(sockets()...) }

// Attach makes sure that the socket is served as need asks. It returns nil if another program
// does that, which for a Daemon is an error.
//
// A holder is silent while it opens, upgrades or closes the folder, which on a busy disk can take any time.
// So a Daemon, which nobody may be there to start again, waits for as long as that lasts, and needs a log to say so.
func Attach(ctx context.Context, need Need, options device.Options) (*Hold, error) {
	client := Client()
	for silentSince := time.Now(); ctx.Err() == nil; time.Sleep(poll) {
		// Opening comes first, so that only a folder in use makes us trust its socket.
		if h, err := hold(need, options); !errors.Is(err, device.ErrInUse) {
			return h, err
		}
		if time.Since(silentSince) >= patience {
			if need != Daemon {
				return nil, errSilentHolder
			}
			options.Log.Warn("waiting for the folder", "reason", errSilentHolder)
			silentSince = time.Now()
		}
		offered, err := claim(ctx, client, need)
		switch {
		case err != nil:
		case offered < need: // it is making way
			silentSince = time.Now()
		case need == Daemon:
			return nil, ErrRunning
		case options.Secret.Passphrase != "": // none is needed, but a wrong one must not pass for right
			return nil, device.CheckSecret(".", options.Secret)
		default:
			return nil, nil
		}
	}
	return nil, ctx.Err()
}

// ErrTooOld refuses a holder whose calls differ from today's in ways that would give wrong answers.
var ErrTooOld = errors.New("release 3.0.0 or an earlier one runs this device, and this release cannot work through it: stop it, and start this release in its place")

// CheckRelease returns ErrTooOld unless the holder is of release 4.0.0 or later. That one names no release, but was the first to give its format.
func CheckRelease(ctx context.Context, client *localapi.Client) error {
	status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
	if err == nil && status.Format == 0 {
		return ErrTooOld
	}
	return err
}

// claim tells the holder of a need, and returns the need that it serves.
func claim(ctx context.Context, client *localapi.Client, need Need) (Need, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return localapi.One[Need](ctx, client, http.MethodPost, fmt.Sprint("/claim/", int(need)), nil)
}

// Use calls work with a client of the device, and again whenever a change of holder breaks it.
func Use(ctx context.Context, need Need, options device.Options, work func(*localapi.Client) error) error {
	repairs := 0
	for steady := time.Now(); ; {
		h, err := Attach(ctx, need, options)
		if err != nil {
			return err
		}
		began := time.Now()
		if h == nil {
			err = CheckRelease(ctx, Client())
		}
		if err == nil {
			err = work(Client())
		}
		if time.Since(began) > time.Second {
			steady = time.Now()
		}
		if h != nil {
			// A device that only ever runs short commands has no other time to find a newer roster, or to tell its relays of cancels.
			h.Device.WaitStatus(ctx, func(s device.Status) bool { return !s.Searching && !s.TellingCancels })
			failure := h.Close()
			// A repair stops the device, whose next start goes on from it. A command that sends must not repeat itself
			// on a store that may have forgotten its first try.
			if errors.Is(failure, sqlitekv.ErrRestart) && need == Disk && err != nil && repairs < mostRepairs {
				repairs++
				continue
			}
			if failure != nil {
				return failure
			}
		}
		// Calls that keep breaking at once are a fault, not a change of holder.
		if !localapi.Stopped(err) || time.Since(steady) > 4*patience {
			return err
		}
		if h != nil {
			time.Sleep(10 * poll) // the command that we made way for goes first
		}
	}
}
