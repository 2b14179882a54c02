package storedir

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/platform/kv/pebblekv"
)

// A state is all that a start goes by. Paths are within the relay's folder.
type state struct {
	away      []string           // mount points whose volumes are not there
	empty     string             // an empty folder in the place of the first store or its attachments, which may be one more
	hasRun    bool               // the folder has a roster or a stamp
	noted     string             // the store that the note names; a folder of an older release has no note
	condition pebblekv.Condition // of that store
	found     []string           // every store in the folder
}

// isOfAnOldRelease tells that from a folder which has only lost its note.
func (s state) isOfAnOldRelease() bool {
	return s.noted == "" && !slices.ContainsFunc(s.found, func(store string) bool { return !slices.Contains(oldStores, store) })
}

type action uint8

const (
	wait    action = iota // until the volumes are back, and touch nothing
	begin                 // make the relay's first store
	resume                // run on the noted store
	rebuild               // make a store under a new name, from all that can be read
)

type plan struct {
	action  action
	own     string   // the store that the relay ran on last, or is to begin on; empty if none is left
	sources []string // for a rebuild
}

// decide leaves one question open: whether the store has all that the relay has promised. Its stamps answer that.
func decide(s state) plan {
	switch {
	case len(s.away) > 0:
		return plan{action: wait}
	case !s.hasRun && (s.noted != "" || len(s.found) == 0):
		return plan{action: begin, own: cmp.Or(s.noted, firstStore)}
	case s.isOfAnOldRelease() && s.empty != "": // releases up to 2.0.0 kept no list of their volumes
		return plan{action: wait}
	case s.noted != "" && s.condition != pebblekv.Absent && !s.condition.LacksAName():
		return plan{action: resume, own: s.noted}
	}
	candidates := []string{s.noted}
	if s.noted == "" {
		candidates = oldStores
	}
	for _, own := range candidates {
		if slices.Contains(s.found, own) {
			return plan{action: rebuild, own: own, sources: s.found}
		}
	}
	return plan{action: rebuild, sources: s.found}
}

// observe changes no store.
func (f *Folder) observe() (s state, err error) {
	s = state{hasRun: HasRoster(f.Dir) || f.hasStamp(), noted: f.note.Store, empty: f.emptyMountPoint()}
	s.away, err = f.volumesAway()
	if err != nil {
		return s, err
	}
	if s.noted != "" {
		// A rebuild that was killed at its last step has left its store under the draft's name.
		s.condition = pebblekv.Inspect(f.path(s.noted+draftSuffix), f.storeOptions())
		if s.condition == pebblekv.Absent {
			s.condition = pebblekv.Inspect(f.path(s.noted), f.storeOptions())
		}
	}
	if len(s.away) == 0 {
		s.found, err = f.stores()
	}
	if s.empty == "" && s.isOfAnOldRelease() && slices.Contains(s.found, firstStore) && f.filesSeemAway() {
		s.empty = blobFolder
	}
	return s, err
}

func (f *Folder) hasStamp() bool { return f.Stamp.Last().Current.Number > 0 }
