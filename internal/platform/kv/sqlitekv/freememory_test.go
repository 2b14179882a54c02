package sqlitekv

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/fstest"

	"tideline.example/driftwood/internal/platform/durable"
)

func TestARepairThatLacksBothRoomAndMemoryAsksForRoom(t *testing.T) {
	t.Parallel()
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }
	dir, _ := worn(t, rand.New(rand.NewPCG(1, 2)), 5)
	for name, system := range map[string]fstest.MapFS{
		"a small machine": {"proc/meminfo": file("MemFree: 8 kB\nMemAvailable:   16 kB\n")},
		"a small service": {
			"proc/meminfo":                       file("MemAvailable: 16000000 kB\n"),
			"proc/self/cgroup":                   file("0::/apps/mail\n"),
			"sys/fs/cgroup/apps/mail/memory.max": file("max\n"),
			"sys/fs/cgroup/apps/memory.max":      file("100016000\n"),
			"sys/fs/cgroup/apps/memory.stat":     file("anon 100000000\n"),
		},
	} {
		damaged := spoiled(t, dir, "store", func(data []byte) []byte { clear(data[(sparesRoot-1)*pageSize:][:512]); return data })
		before := readFile(t, storeIn(damaged))
		db := open(t, damaged, crampedDisk(t, damaged, nil))
		db.Repair, db.system = func(*DB) error { return nil }, system
		if err := db.Verify(); !durable.Full(err) || !bytes.Equal(before, readFile(t, storeIn(damaged))) {
			t.Errorf("on %s it gives %v", name, err)
		}
	}
}
