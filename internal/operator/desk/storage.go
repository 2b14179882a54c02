package desk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/boltfile"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
)

// A Folder is where a ledger is kept.
type Folder interface {
	fmt.Stringer
	// Use gives work the ledger's table, which nobody else uses meanwhile.
	Use(work func(kv.Backend) error) error
}

// Dir is a Folder on disk.
type Dir string

func (dir Dir) String() string { return string(dir) }

// HasLedger is false for a folder in which no enroller was ever made.
func (dir Dir) HasLedger() bool {
	_, err := os.Stat(ledgerPath(string(dir)))
	return !errors.Is(err, fs.ErrNotExist)
}

// Use implements Folder.
func (dir Dir) Use(work func(kv.Backend) error) error { return dir.use(withAges(string(dir)), work) }

func (dir Dir) use(options sqlitekv.Options, work func(kv.Backend) error) error {
	if _, err := os.Stat(ledgerPath(string(dir))); err != nil {
		return fmt.Errorf("%s is not an enroller's folder: %w", dir, err)
	}
	return withStore(string(dir), options, work)
}

// A BackupDir is a Dir that must not change. A ledger of the first release is converted in a temporary copy.
type BackupDir struct{ Dir }

// Use implements Folder.
func (backup BackupDir) Use(work func(kv.Backend) error) error {
	path := ledgerPath(string(backup.Dir))
	if firstRelease, _ := boltfile.Is(path); !firstRelease {
		options := withAges(string(backup.Dir))
		if _, err := os.Stat(options.AgesPath); errors.Is(err, fs.ErrNotExist) {
			options.AgesPath = ""
		}
		return backup.use(options, work)
	}
	scratch, err := os.MkdirTemp("", "driftwood-ledger-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	data, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(ledgerPath(scratch), data, 0o600)
	}
	if err == nil {
		err = withStore(scratch, sqlitekv.Options{}, work)
	}
	if err != nil {
		return fmt.Errorf("reading a copy of %s: %w", path, err)
	}
	return nil
}

const lockTimeout = time.Minute

func ledgerPath(dir string) string { return filepath.Join(dir, "ledger.db") }

// withAges is how a ledger is kept. It is checked, also for writes that its disk has lost, but it is not secret.
func withAges(dir string) sqlitekv.Options {
	return sqlitekv.Options{AgesPath: ledgerPath(dir) + "-ages"}
}

// LockFolder waits for other programs' transactions.
func LockFolder(dir string) (io.Closer, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		lock, err := durable.Lock(dir)
		if !errors.Is(err, durable.ErrLocked) || time.Since(began) > lockTimeout {
			return lock, err
		}
	}
}

// withStore has the file open only while use runs, so that a desk that redeems invitations all
// day does not lock out a revocation. It creates a file that is missing.
func withStore(dir string, options sqlitekv.Options, use func(kv.Backend) error) error {
	lock, err := LockFolder(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	store, err := openLedger(ledgerPath(dir), options)
	if err == nil {
		if err = use(store); errors.Is(err, kv.ErrDamaged) {
			err = fmt.Errorf("%s: %w", ledgerPath(dir), err)
		}
		store.Close()
	}
	return adviseOnDamage(err)
}

func adviseOnDamage(err error) error {
	const then = "Then revoke again any name whose revocation had failed here, since only the ledger had a note of it. Its newest invitations may be gone too"
	switch {
	case errors.Is(err, sqlitekv.ErrWentBack):
		return fmt.Errorf("%w\nAn older copy was put back, or the disk has lost a write. To go on from that moment, delete ledger.db-ages and ledger.db-wal. %s", err, then)
	case errors.Is(err, kv.ErrDamaged):
		return fmt.Errorf("%w\nRestore it from a backup with the rest of its folder, or move it away: the relays have every card. %s", err, then)
	}
	return err
}

// openLedger also converts a file of the first release.
func openLedger(path string, options sqlitekv.Options) (*sqlitekv.DB, error) {
	firstRelease, err := boltfile.Is(path)
	if _, missing := os.Stat(path); errors.Is(missing, fs.ErrNotExist) {
		err = sqlitekv.Create(path, options, nil)
	} else if firstRelease {
		err = sqlitekv.Create(path, options, func(converted *sqlitekv.DB) error {
			losses, err := boltfile.Copy(path, converted)
			if err == nil && (losses.Keys != nil || losses.Unnamed) {
				return kv.Damaged(errors.New("some of its rows are lost"))
			}
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return sqlitekv.Open(path, options)
}

func createLedger(dir string) error {
	if Dir(dir).HasLedger() {
		return nil
	}
	return withStore(dir, withAges(dir), func(kv.Backend) error { return nil })
}
