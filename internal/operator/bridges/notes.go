package bridges

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/gate"
)

// Notes are what desks leave with every gate, so that a backup or another desk finds out what its ledger lacks.
// They name no person and no site, and an entrance means nothing without the secret of its own gate.
type Notes struct {
	Editions    []Edition                `json:"editions,omitempty"` // the latest of each ledger that has not heard of the others
	Retirements []Retirement             `json:"retirements,omitempty"`
	Paths       map[gate.Entrance]string `json:"paths,omitempty"` // that the sites serve which were moved to this gate
}

// An Edition stands for one change to a ledger's deals.
type Edition struct {
	ID     string `json:"id"`
	Serial uint64 `json:"serial"` // the highest of any deal so far
}

// A Retirement has an id of its own, so that a desk which has brought the bridge back knows it for an old one.
type Retirement struct {
	ID       string        `json:"id"`
	Entrance gate.Entrance `json:"entrance"`
}

// A telling is a desk's request. An empty one only asks.
type telling struct {
	Notes
	Heard []Edition `json:"heard,omitempty"` // the gate may forget these
}

// A testimony is a gate's answer.
type testimony struct {
	Notes
	KeepsNotes bool     `json:"keeps_notes"` // a gate of release 3.0.0 answers with its Report instead
	Shut       []string `json:"shut,omitempty"`
}

// mostNoteBytes holds about 50,000 retirements.
const mostNoteBytes = 4 << 20

// A Notebook runs at a gate, and keeps its Notes in a file.
type Notebook struct {
	file  string
	shut  *ShutList
	inUse sync.Mutex
	notes Notes
}

// OpenNotebook fails if the file is there and cannot be read.
func OpenNotebook(file string, shut *ShutList) (*Notebook, error) {
	n := &Notebook{file: file, shut: shut}
	kept, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		return n, nil
	} else if err != nil {
		return nil, err
	}
	if json.Unmarshal(kept, &n.notes) != nil {
		return nil, fmt.Errorf("%s is damaged: delete it, start the gate, and run driftwood-ops bridges deal", file)
	}
	return n, nil
}

// Serve answers the requests of Witnesses, and passes others on.
func (n *Notebook) Serve(others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var told telling
		if r.Method != http.MethodPost {
			others.ServeHTTP(w, r)
		} else if json.NewDecoder(http.MaxBytesReader(w, r.Body, mostNoteBytes)).Decode(&told) != nil {
			w.WriteHeader(http.StatusBadRequest)
		} else if notes, err := n.take(told); err != nil {
			w.WriteHeader(http.StatusInsufficientStorage)
		} else {
			json.NewEncoder(w).Encode(testimony{notes, true, *n.shut.ids.Load()})
		}
	})
}

// take returns all the notes, once they are on disk.
func (n *Notebook) take(told telling) (Notes, error) {
	n.inUse.Lock()
	defer n.inUse.Unlock()
	next := Notes{
		Editions:    union(without(n.notes.Editions, told.Heard), told.Editions),
		Retirements: union(n.notes.Retirements, told.Retirements),
		Paths:       make(map[gate.Entrance]string),
	}
	maps.Copy(next.Paths, n.notes.Paths)
	maps.Copy(next.Paths, told.Paths)
	before, _ := json.Marshal(n.notes) // its types always encode
	after, _ := json.Marshal(next)
	if !slices.Equal(before, after) {
		if err := durable.WriteFile(n.file, after, 0o600); err != nil {
			return Notes{}, err
		}
	}
	n.notes = next
	return next, nil
}

// without returns a new list.
func without[T comparable](list, others []T) []T {
	listed := make(map[T]bool, len(others))
	for _, item := range others {
		listed[item] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return listed[item] })
}

func union[T comparable](list, others []T) []T { return slices.Concat(list, without(others, list)) }
