package devicedir_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"

	"tideline.example/driftwood/internal/app/devicedir"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A badBlock is a file of which some bytes cannot be read.
type badBlock struct {
	*bytes.Reader
	from, until int
}

func (b badBlock) ReadAt(p []byte, at int64) (int, error) {
	if int(at) < b.until && int(at)+len(p) > b.from {
		return 0, syscall.EIO
	}
	return b.Reader.ReadAt(p, at)
}

func restoredFrom(t *testing.T, file io.ReaderAt, size int) (string, error) {
	backup, err := devicedir.ReadBackup(file, int64(size))
	if err != nil {
		return "", err
	}
	folder := hasty(t.TempDir(), first)
	if err := folder.Restore(backup); err != nil {
		return "", err
	}
	return listing(folder)
}

func TestNoBadBlockVoidsABackup(t *testing.T) {
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	d := dt.Must(open(hasty(dir, first)))
	dt.Must(d.Send(t.Context(), "bilal", []byte("Road open"), "")) // which the store keeps twice
	dt.Check(d.Close())
	good, want := dt.Must(os.ReadFile(backUp(t, dir))), dt.Must(listing(hasty(dir, first)))
	for from := 0; from < len(good); from += 512 {
		// A sector that two pages of the store share is two faults to the store.
		if mailEnd := bytes.Index(good, []byte("PK\x07\x08")); from > 0 && from < mailEnd && from%4096 != 512 {
			continue
		}
		until, spoiled := min(from+512, len(good)), bytes.Clone(good)
		clear(spoiled[from:until])
		if bytes.Equal(spoiled, good) {
			continue
		}
		for _, file := range []io.ReaderAt{bytes.NewReader(spoiled), badBlock{bytes.NewReader(good), from, until}} {
			if got, err := restoredFrom(t, file, len(good)); got != want {
				t.Fatalf("with a %T at byte %d of %d, the device has %.200q, %v", file, from, len(good), got, err)
			}
		}
	}
}

func TestABackupThatIsCutShortOrWhollyUnreadableIsRefused(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	good := dt.Must(os.ReadFile(backUp(t, dir)))
	cut := bytes.Index(good, []byte("PK\x07\x08")) + 16
	if _, err := restoredFrom(t, bytes.NewReader(good[:cut]), cut); err == nil {
		t.Error("one that ends after mail.db was restored")
	}
	if _, err := restoredFrom(t, badBlock{bytes.NewReader(good), 0, len(good)}, len(good)); !errors.Is(err, syscall.EIO) {
		t.Errorf("one that cannot be read gives %v", err)
	}
}

// A looseStick fails a run of reads, and is sound.
type looseStick struct {
	*bytes.Reader
	reads, first, count int
}

func (s *looseStick) ReadAt(p []byte, at int64) (int, error) {
	if s.reads++; s.first <= s.reads && s.reads < s.first+s.count {
		return 0, syscall.EIO
	}
	return s.Reader.ReadAt(p, at)
}

func TestAStickThatFailsForAMomentIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	good := dt.Must(os.ReadFile(backUp(t, dir)))
	for count := range 12 {
		stick := &looseStick{Reader: bytes.NewReader(good)}
		backup := dt.Must(devicedir.ReadBackup(stick, stick.Size()))
		stick.first, stick.count = stick.reads+1, count
		if err := backup.Check(); err != nil && !errors.Is(err, syscall.EIO) {
			t.Errorf("after %d failed reads it says %v", count, err)
		}
	}
}

func TestAnArchiveThatHoldsABackupIsNone(t *testing.T) {
	t.Parallel()
	dir, _ := withMail(t)
	archive := append(make([]byte, 512), dt.Must(os.ReadFile(backUp(t, dir)))...)
	if _, err := devicedir.ReadBackup(bytes.NewReader(archive), int64(len(archive))); err == nil {
		t.Error("the next backup would replace it")
	}
}
