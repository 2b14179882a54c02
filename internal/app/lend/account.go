package lend

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

const (
	day = 24 * time.Hour
	// The disk is told of this share of the cap before it is used. So a crash costs the borrowers that much, and the lender nothing.
	advanceShare = 100
)

// spending is what is stored of an account.
type spending struct {
	Day   time.Time        `json:"day"` // its start, in UTC
	Total int64            `json:"total"`
	By    map[string]int64 `json:"by"`
	// Behind is the day that the clock last showed, if that is before Day. Either may be the wrong one.
	Behind time.Time `json:"behind,omitzero"`
}

// An account rations the day's bytes. Everyone who has borrowed today may use an equal share of the cap.
type account struct {
	now  func() time.Time
	save func([]byte) error

	saving sync.Mutex // held while save runs, which mu must not be: save waits for the loop, and the loop takes mu

	mu      sync.Mutex
	cap     int64 // zero once it is closed
	spent   spending
	covered int64     // the total that the disk has
	renews  time.Time // by this program's running time, which holds even if the clock is put back
	names   map[gate.Entrance]string
	links   map[string]int
}

func openAccount(cap int64, saved []byte, save func([]byte) error, now func() time.Time) *account {
	a := &account{now: now, save: save, cap: cap, renews: now().Add(day), names: make(map[gate.Entrance]string), links: make(map[string]int)}
	a.spent.By = make(map[string]int64)
	json.Unmarshal(saved, &a.spent) // the store has authenticated it, and there is none at first
	return a
}

// lock also starts a new day if it is time. A clock that goes back, as after a flat battery, starts none until its next midnight.
func (a *account) lock() {
	a.mu.Lock()
	now := a.now()
	today, behind := now.UTC().Truncate(day), time.Time{}
	if today.Before(a.spent.Day) {
		behind = today
	}
	passed := !a.spent.Behind.IsZero() && behind.After(a.spent.Behind)
	if !behind.Equal(a.spent.Behind) {
		a.spent.Behind, a.covered = behind, 0
	}
	if passed || today.After(a.spent.Day) || now.After(a.renews) {
		a.spent, a.covered, a.renews = spending{Day: today, By: make(map[string]int64)}, 0, now.Add(day)
		for name := range a.links {
			a.spent.By[name] = 0
		}
	}
}

func (a *account) setCap(bytes int64) {
	a.lock()
	defer a.mu.Unlock()
	a.cap = bytes
}

func (a *account) grant(e gate.Entrance, name string) {
	a.lock()
	defer a.mu.Unlock()
	a.names[e] = name
}

func (a *account) revoke(e gate.Entrance) {
	a.lock()
	defer a.mu.Unlock()
	delete(a.names, e)
}

// add counts bytes that have passed. A deposit that is given back is negative, and may be yesterday's.
func (a *account) add(e gate.Entrance, bytes int64) {
	a.lock()
	defer a.mu.Unlock()
	a.spent.Total = max(a.spent.Total+bytes, 0)
	if name, granted := a.names[e]; granted {
		a.spent.By[name] = max(a.spent.By[name]+bytes, 0)
	}
}

// allows reports whether an entrance may use more.
func (a *account) allows(e gate.Entrance) bool {
	a.lock()
	name, granted := a.names[e]
	used, known := a.spent.By[name]
	allowed := granted && a.spent.Total < a.cap && (!known || used < a.cap/int64(len(a.spent.By)))
	covered, undated := a.spent.Total < a.covered, a.cap > 0 && a.covered == 0 && !a.spent.Behind.IsZero()
	a.mu.Unlock()
	if undated { // a lender that is killed each day must still see a midnight pass
		covered = a.cover()
	}
	return allowed && (covered || a.cover())
}

// cover stores the total with an advance, and reports whether the disk has it. A lender that cannot count lends nothing.
func (a *account) cover() bool {
	a.saving.Lock()
	defer a.saving.Unlock()
	a.lock()
	stored, needed := a.spent, a.spent.Total >= a.covered
	stored.Total += a.cap / advanceShare
	data, _ := json.Marshal(stored) // its types always encode
	a.mu.Unlock()
	if !needed {
		return true
	}
	if a.save(data) != nil {
		return false
	}
	a.lock()
	defer a.mu.Unlock()
	if a.spent.Day.Equal(stored.Day) {
		a.covered = stored.Total
	}
	return true
}

// close gives back the advance that was not used.
func (a *account) close() {
	a.saving.Lock()
	a.lock()
	a.cap, a.covered = 0, 0
	a.mu.Unlock()
	a.saving.Unlock()
	a.cover()
}

func (a *account) status() Status {
	a.lock()
	defer a.mu.Unlock()
	s := Status{Cap: a.cap, Used: a.spent.Total}
	for name, used := range a.spent.By {
		s.Borrowers = append(s.Borrowers, Borrower{Name: name, Used: used, Links: a.links[name]})
	}
	slices.SortFunc(s.Borrowers, func(x, y Borrower) int { return cmp.Or(cmp.Compare(y.Used, x.Used), cmp.Compare(x.Name, y.Name)) })
	return s
}
