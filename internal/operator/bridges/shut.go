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

// SetShut has a bridge's gate refuse its path, or take it again. It returns once that is on the gate's disk.
func (p Prober) SetShut(ctx context.Context, b *Bridge, shut bool) error {
	_, err := p.request(ctx, http.MethodPut, fmt.Sprintf("%s?bridge=%s&shut=%t", b.Gate.URL(), b.ID(), shut), gate.PinnedTLS(b.Gate.Secret.Pin()))
	if err != nil {
		return fmt.Errorf("the gate at %s: %w", b.Gate.Address, err)
	}
	return nil
}
