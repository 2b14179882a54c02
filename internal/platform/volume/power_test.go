package volume

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

// A life is a volume that is used at random, beside what its files should hold.
type life struct {
	t      *testing.T
	random *rand.Rand
	medium *shakyMedium
	volume *Volume
	states []tree // since the last sync, which is the first
	lastID int
}

type tree map[string]version

// A version is a file's contents at some moment.
type version struct {
	id   int
	data []byte
}

func (l *life) now() tree { return l.states[len(l.states)-1] }

// act makes one change. It is listed before it is made, since a cut in its middle may leave it on disk.
func (l *life) act() error {
	name, other := fmt.Sprint("/", l.random.IntN(5)), fmt.Sprint("/", l.random.IntN(5))
	next := maps.Clone(l.now())
	file, exists := next[name]
	size := []int{1, 700, chunkSize, 3 * chunkSize, 12 * chunkSize}[l.random.IntN(5)]
	var change func() error
	switch choice := l.random.IntN(10); {
	case choice < 2:
		err := l.volume.Sync()
		if err == nil {
			l.states = []tree{next}
		}
		return err
	case !exists:
		l.lastID++
		next[name] = version{id: l.lastID}
		change = func() error { return withFile(l.volume, name, func(*File) error { return nil }) }
	case choice == 2:
		delete(next, name)
		change = func() error { return l.volume.Remove(name, false) }
	case choice == 3:
		delete(next, name)
		next[other] = file
		change = func() error { return l.volume.Rename(name, other) }
	case choice == 4:
		size = l.random.IntN(size)
		next[name] = version{file.id, slices.Concat(file.data, make([]byte, size))[:size]}
		change = func() error { return withFile(l.volume, name, func(f *File) error { return f.Truncate(int64(size)) }) }
	default:
		at, data := l.random.IntN(len(file.data)+1000), bytes.Repeat([]byte{byte(1 + l.random.IntN(255))}, 1+l.random.IntN(size))
		written := slices.Concat(file.data, make([]byte, max(at+len(data)-len(file.data), 0)))
		copy(written[at:], data)
		next[name] = version{file.id, written}
		change = func() error { return withFile(l.volume, name, func(f *File) error { return f.Write(data, int64(at)) }) }
	}
	l.states = append(l.states, next)
	err := change()
	if errors.Is(err, errFull) {
		l.states = l.states[:len(l.states)-1]
	}
	return err
}

// explains reports whether the files have the names and sizes of a state, and only bytes that they had since the last sync.
func (l *life) explains(state tree, found map[string][]byte) bool {
	if !maps.EqualFunc(state, found, func(v version, data []byte) bool { return len(v.data) == len(data) }) {
		return false
	}
	for name, data := range found {
		var versions [][]byte
		for _, each := range l.states {
			for _, v := range each {
				if v.id == state[name].id {
					versions = append(versions, v.data)
				}
			}
		}
		for i, b := range data {
			if !slices.ContainsFunc(versions, func(v []byte) bool { return i < len(v) && v[i] == b }) {
				return false
			}
		}
	}
	return true
}

func (l *life) restart(powerCut bool) {
	for l.volume = nil; l.volume == nil; powerCut = l.random.IntN(2) == 0 {
		if l.medium.kill(); powerCut {
			l.medium.cutPower(l.random)
		}
		l.medium.stepsOn = l.random.IntN(12) // the mount is cut short too
		var err error
		if l.volume, err = Mount(l.medium); err != nil && !l.medium.off {
			l.t.Fatal(err)
		}
	}
	found := contents(l.t, l.volume)
	at := slices.IndexFunc(l.states, func(state tree) bool { return l.explains(state, found) })
	if at < 0 {
		l.t.Fatal("the files are neither as they were at the last sync, nor as they were at any time since")
	}
	state := maps.Clone(l.states[at])
	for name, data := range found {
		state[name] = version{state[name].id, data}
	}
	l.states = []tree{state}
}

func TestNoPowerCutOrKillLosesWhatWasSynced(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := &life{t: t, random: rand.New(rand.NewPCG(seed, 0)), medium: new(shakyMedium), states: []tree{{}}}
			if seed%2 == 0 {
				l.medium.quota = 30 * chunkSize
			}
			for range 60 {
				l.restart(l.random.IntN(4) > 0)
				for l.medium.stepsOn = 1 + l.random.IntN(80); !l.medium.off; {
					if err := l.act(); err != nil && !l.medium.off && !errors.Is(err, errFull) {
						t.Fatal(err)
					}
				}
			}
		})
	}
}

func withFile(v *Volume, name string, use func(*File) error) error {
	f, err := v.Open(name, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer f.Close()
	return use(f)
}

// contents reads the files in the root.
func contents(t *testing.T, v *Volume) map[string][]byte {
	t.Helper()
	found := make(map[string][]byte)
	names, err := v.List("/")
	must(t, err)
	for _, name := range names {
		must(t, withFile(v, name, func(f *File) error {
			found["/"+name] = make([]byte, f.Stat().Size)
			_, err := f.Read(found["/"+name], 0)
			return err
		}))
	}
	return found
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
