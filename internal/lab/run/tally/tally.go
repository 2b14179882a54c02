// Package tally keeps a process's running counts, and appends them to a file each second. So they can be watched while a run
// goes on, and they outlast one that fails.
package tally

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Suffix ends the name of each file of counts.
const Suffix = ".counts"

// The counts that have a fixed name. A relay also counts each frame that it receives, under the name of its type.
const (
	Started        = "devices started"
	Linked         = "devices with a link"
	ThreeLinks     = "devices with three links"
	CutOff         = "devices cut off"
	SecondRoster   = "devices that have had a second roster"
	Sent           = "texts sent"
	Delivered      = "texts delivered"
	Prompt         = "texts delivered within 2 s"
	Dials          = "dials"
	Datagrams      = "datagrams"
	ShadowsLeftOut = "shadow dials left out"
	VisitsLost     = "first packets lost at the outlet"
	RelayCPU       = "relays' CPU, in microseconds"
	DeviceCPU      = "devices' CPU, in microseconds"
	RelayMemory    = "relays' peak memory, in bytes"
	DeviceMemory   = "devices' peak memory, in bytes"
)

// Counts are totals by name.
type Counts map[string]int64

var (
	kept   atomic.Bool
	counts sync.Map
)

// Kept reports whether anybody will read the counts.
func Kept() bool { return kept.Load() }

// Add changes a count.
func Add(name string, n int) {
	if n == 0 || !Kept() {
		return
	}
	count, ok := counts.Load(name)
	if !ok {
		count, _ = counts.LoadOrStore(name, new(atomic.Int64))
	}
	count.(*atomic.Int64).Add(int64(n))
}

// Keep appends a line to a file on every second of the clock, until the process ends. Measure starts each line.
func Keep(path string, measure func() Counts) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	kept.Store(true)
	go func() {
		for {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			line := measure()
			line["at"] = time.Now().Unix()
			for name, count := range counts.Range {
				line[name.(string)] = count.(*atomic.Int64).Load()
			}
			json.NewEncoder(file).Encode(line)
		}
	}()
	return nil
}

// Latest adds up the last whole line of each file of counts in the folders that match a pattern.
func Latest(folders string) (Counts, error) {
	paths, err := filepath.Glob(filepath.Join(folders, "*"+Suffix))
	if err != nil {
		return nil, err
	}
	total := Counts{}
	for _, path := range paths {
		line, err := lastLine(path)
		if err != nil {
			return nil, err
		}
		delete(line, "at")
		for name, n := range line {
			total[name] += n
		}
	}
	return total, nil
}

// All adds up the files of counts in some folders for each second, from the Unix time of the first line on.
func All(folders []string) (first int64, totals []Counts, err error) {
	changes, last := map[int64]Counts{}, int64(0)
	for _, folder := range folders {
		paths, _ := filepath.Glob(filepath.Join(folder, "*"+Suffix))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			if err != nil {
				return 0, nil, err
			}
			var before Counts
			for text := range bytes.Lines(data) {
				var line Counts
				if json.Unmarshal(text, &line) != nil {
					break // a kill has cut it short
				}
				at := line["at"]
				if changes[at] == nil {
					changes[at] = Counts{}
				}
				for name, n := range line {
					changes[at][name] += n - before[name]
				}
				before, first, last = line, min(cmp.Or(first, at), at), max(last, at)
			}
		}
	}
	for at, total := first, (Counts{}); at <= last && last != 0; at++ {
		for name, n := range changes[at] {
			total[name] += n
		}
		delete(total, "at")
		totals = append(totals, maps.Clone(total))
	}
	return first, totals, nil
}

func lastLine(path string) (line Counts, err error) {
	const longestTwoLines = 16 << 10
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(size, longestTwoLines))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	lines := bytes.Split(tail, []byte("\n"))
	if len(lines) < 2 {
		return nil, nil
	}
	err = json.Unmarshal(lines[len(lines)-2], &line)
	return line, err
}
