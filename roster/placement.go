package roster

import (
	"cmp"
	"slices"
)

// index makes Home and Find fast. A roster that was never signed has none, and builds one at
// each call.
type index struct {
	seeds   []uint64 // of each cell's name
	seats   map[Key]int32
	removed map[Key]bool
}

func (r *Roster) indexed() *index {
	if r.index != nil {
		return r.index
	}
	x := &index{seeds: r.seeds(), seats: make(map[Key]int32, 3*len(r.Cells))}
	for i, cell := range r.Cells {
		for seat, relay := range cell.Relays {
			x.seats[relay.Key] = int32(3*i + seat)
		}
	}
	x.removed = make(map[Key]bool, len(r.Removed))
	for _, gone := range r.Removed {
		x.removed[gone.Key] = true
	}
	return x
}

func (r *Roster) seeds() []uint64 {
	if r.index != nil {
		return r.index.seeds
	}
	seeds := make([]uint64, len(r.Cells))
	for i := range r.Cells {
		seeds[i] = mix(fnv(r.Cells[i].Name))
	}
	return seeds
}

// Home returns the place in Cells of the cell that holds a name's mailbox. This is rendezvous
// hashing over the cells' names, so replacing relays moves no mailbox, and adding or removing
// a cell moves only that cell's share.
func (r *Roster) Home(name string) int {
	hash := fnv(name)
	home, best := 0, uint64(0)
	for i, seed := range r.seeds() {
		if score := mix(hash ^ seed); score > best {
			home, best = i, score
		}
	}
	return home
}

// KeepingCells is how many cells keep a name's first card, so that it outlives the loss of any two.
const KeepingCells = 3

// Keepers returns the places of those cells: the name's home, and then the cells that would be its
// home if those before them were retired.
func (r *Roster) Keepers(name string) []int {
	var scores [KeepingCells + 1]uint64
	hash, places := fnv(name), make([]int, 0, KeepingCells+1)
	for i, seed := range r.seeds() {
		score, at := mix(hash^seed), len(places)
		for at > 0 && score > scores[at-1] {
			at--
		}
		if at < KeepingCells {
			copy(scores[at+1:], scores[at:])
			scores[at], places = score, slices.Insert(places, at, i)
			places = places[:min(len(places), KeepingCells)]
		}
	}
	return places
}

// CellsInLine is Keepers, followed by all the other cells in the same order.
func (r *Roster) CellsInLine(name string) []int {
	hash, seeds, places := fnv(name), r.seeds(), make([]int, len(r.Cells))
	for i := range places {
		places[i] = i
	}
	slices.SortStableFunc(places, func(a, b int) int { return cmp.Compare(mix(hash^seeds[b]), mix(hash^seeds[a])) })
	return places
}

// Find returns the seat of the relay that has a key. Removed relays have none.
func (r *Roster) Find(key Key) (cell, seat int, ok bool) {
	place, ok := r.indexed().seats[key]
	return int(place / 3), int(place % 3), ok
}

// fnv is the 64-bit FNV-1a hash.
func fnv(s string) uint64 {
	hash := uint64(14695981039346656037)
	for i := range len(s) {
		hash = (hash ^ uint64(s[i])) * 1099511628211
	}
	return hash
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
