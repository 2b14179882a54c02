// Package readback_test checks that whatever vouches for a file has read it from the disk, and not from the system's cache.
package readback_test

import (
	"crypto/ed25519"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/stick"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/savefile"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// readFromDisk is how many bytes the disk gave while do ran.
func readFromDisk(t *testing.T, do func() error) int64 {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	unix.Getrusage(unix.RUSAGE_THREAD, &before)
	if err := do(); err != nil {
		t.Fatal(err)
	}
	unix.Getrusage(unix.RUSAGE_THREAD, &after)
	return int64(after.Inblock-before.Inblock) * 512
}

func TestEveryReadBackReachesTheDisk(t *testing.T) {
	dir, contents := t.TempDir(), strings.Repeat("mail", 1<<18)
	path := func(name string) string { return filepath.Join(dir, name) }
	probe := func() error {
		err := os.WriteFile(path("probe"), []byte(contents), 0o600)
		durable.Uncache(path("probe"))
		os.ReadFile(path("probe"))
		return err
	}
	if readFromDisk(t, probe) < int64(len(contents)) {
		t.Skip("the temporary folder is on no disk that counts its reads")
	}
	check := func(written string, do func() error) {
		t.Helper()
		if read, size := readFromDisk(t, do), dt.Must(os.Stat(path(written))).Size(); read < size {
			t.Errorf("%s has %d bytes, and the disk gave %d", written, size, read)
		}
	}
	check("roster", func() error { return durable.WriteFile(path("roster"), []byte(contents), 0o600) })
	check("created", func() error { return durable.CreateFile(path("created"), []byte(contents), 0o600) })
	check("photo", func() error { _, err := savefile.Write(dir, "photo", strings.NewReader(contents)); return err })
	check("pouches", func() error {
		return stick.Swap(path("pouches"), func(_ io.Reader, next io.Writer) error { _, err := io.WriteString(next, contents); return err })
	})

	passphrase := keyfile.Passphrase{Text: "correct horse", WorkFactor: 1}
	if err := keyfile.Create(path("key"), keyfile.Successor, ed25519.NewKeyFromSeed(make([]byte, 32)), passphrase); err != nil {
		t.Fatal(err)
	}
	check("key", func() error { _, err := keyfile.Load(path("key"), keyfile.Successor, passphrase); return err })

	bilal := dt.Start(t, 1).Device("bilal")
	check("backup", func() error {
		_, err := devicedir.SaveBackup(path("backup"), devicedir.Secret{}, func(draft *os.File) error {
			return bilal.Folder().Backup(draft, devicedir.Secret{}, devicedir.Secret{})
		})
		return err
	})
}
