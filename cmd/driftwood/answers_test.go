package main

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPipedTextIsNotDroppedBesideAFileOrALocation(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	path := filepath.Join(t.TempDir(), "map.txt")
	dt.Check(os.WriteFile(path, []byte("a map"), 0o600))
	contains(t, amina.feed([]byte("one"), 2, "send", "amina", "--attach", path).remarks, "standard input")
	contains(t, amina.feed([]byte("two"), 2, "send", "amina", "--location", "33.5,36.2").remarks, "standard input")
	amina.feed([]byte("bilal\n"), 0, "send", "amina", "", "--attach", path, "--wait", "delivered")
	amina.run(0, "send", "amina", "--attach", path, "--wait", "delivered")
	expect(t, amina.run(0, "inbox", "--json").column("size"), "0 0")
}

func TestDotsAreNoTeamOrPost(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	for _, args := range [][]string{{"team", "set", "..", "bilal"}, {"team", "end", ".."}, {"cancel", "--post", ".."}} {
		contains(t, amina.run(1, args...).remarks, "only dots")
	}
}

func TestARefusedSendKeepsNoFile(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.Start(t, 1).Folder("amina")}
	film, path := make([]byte, 4<<20), filepath.Join(t.TempDir(), "film.mp4")
	rand.Read(film)
	dt.Check(os.WriteFile(path, film, 0o600))
	daemon := amina.start("run")
	amina.run(0, "send", "amina", "The device is connected")
	for range 5 {
		contains(t, amina.run(1, "send", "nobody", "--attach", path).remarks, "nobody")
	}
	daemon.interrupt()
	var size int64
	dt.Check(filepath.WalkDir(amina.dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			size += dt.Must(entry.Info()).Size()
		}
		return err
	}))
	if size > 3*int64(len(film)) {
		t.Errorf("the folder has %d MiB", size>>20)
	}
}
