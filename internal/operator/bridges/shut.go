package bridges

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/gate"
)

// A ShutList runs at a gate. It has the entrances that the desk has shut, and keeps them in a file, one to a line.
type ShutList struct {
	file     string
	changing sync.Mutex
	ids      atomic.Pointer[[]string]
}

// OpenShutList fails if the file is there and cannot be read.
func OpenShutList(file string) (*ShutList, error) {
	kept, err := os.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l := &ShutList{file: file}
	l.ids.Store(new(strings.Fields(string(kept))))
	return l, nil
}

// Has is for gate.Config.Shut.
func (l *ShutList) Has(e gate.Entrance) bool { return slices.Contains(*l.ids.Load(), string(e)) }

// Serve answers the requests of Prober.SetShut, and passes others on.
func (l *ShutList) Serve(others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			others.ServeHTTP(w, r)
		} else if l.set(r.FormValue("bridge"), r.FormValue("shut") == "true") != nil {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
	})
}

func (l *ShutList) set(id string, shut bool) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	if l.Has(gate.Entrance(id)) == shut {
		return nil
	}
	ids := slices.DeleteFunc(slices.Clone(*l.ids.Load()), func(listed string) bool { return listed == id })
	if shut {
		ids = append(ids, id)
	}
	err := durable.WriteFile(l.file, []byte(strings.Join(ids, "\n")+"\n"), 0o600)
	if err == nil {
		l.ids.Store(&ids)
	}
	return err
}

// Shut has every gate that a bridge has had refuse its path. It returns once that is on their disks.
func (p Prober) Shut(ctx context.Context, b *Bridge) error {
	failures := []error{p.setShut(ctx, b.Gate, b.Host, true)}
	for _, g := range b.FormerGates {
		if err := p.setShut(ctx, g, b.Host, true); err != nil {
			failures = append(failures, fmt.Errorf("it was moved from a gate that serves it for as long as that runs: %w", err))
		}
	}
	return errors.Join(failures...)
}

// ShutAnywhere is Shut for a ledger that may have missed a move. It has every gate in use refuse the bridge. It then calls the
// site, since that may lead to a gate of which the ledger has never heard.
func (p Prober) ShutAnywhere(ctx context.Context, l *Ledger, b *Bridge) error {
	failures := []error{p.Shut(ctx, b)}
	if l.Gap.Noticed.IsZero() {
		return failures[0]
	}
	for _, g := range without(l.gatesInUse(), b.Gates()) {
		if err := p.setShut(ctx, g, b.Host, true); err != nil {
			failures = append(failures, fmt.Errorf("it may have been moved to another gate: %w", err))
		}
	}
	if errors.Join(failures...) == nil && p.try(ctx, b) == nil {
		return errors.New("it leads to a gate that this desk does not know: add it there with --again, and then retire and shut it")
	}
	return errors.Join(failures...)
}

// Reopen has a bridge's present gate take its path again.
func (p Prober) Reopen(ctx context.Context, b *Bridge) error {
	return p.setShut(ctx, b.Gate, b.Host, false)
}

func (p Prober) setShut(ctx context.Context, g Gate, host string, shut bool) error {
	_, err := p.request(ctx, http.MethodPut, fmt.Sprintf("%s?bridge=%s&shut=%t", g.URL(), g.Secret.EntranceOf(host), shut), gate.PinnedTLS(g.Secret.Pin()))
	if err != nil {
		return fmt.Errorf("the gate at %s: %w", g.Address, err)
	}
	return nil
}
