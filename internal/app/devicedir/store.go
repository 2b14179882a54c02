package devicedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/endpoint/legacy"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/host"
)

// AsideDir is where a folder keeps the long texts and attachments of a store that another has replaced.
var AsideDir = filepath.Join(bulkDir, sqlitekv.AsideDir)

func (h *held) mailKeys() *keyring { return h.keys.Load().derive("mail") }

func (h *held) mailOptions() sqlitekv.Options {
	keys := h.mailKeys()
	return sqlitekv.Options{
		Key: keys.present, FormerKeys: keys.former, Disk: h.disk(), BulkDir: h.path(bulkDir), ReservePath: h.path(reserveFile),
		AgesPath: h.path(agesFile), Expendable: rows.Expendable, MayBeAway: rows.MayBeAway, Repair: repair,
	}
}

// markRewound tells the device's next start that the store is not as its last run left it.
func markRewound(mail kv.Backend, how rows.Rewind) error {
	return mail.Commit([]kv.Write{{Key: how.Key(), Value: []byte{1}}})
}

// openMail never makes an empty store, which would pass for an outbox with nothing left to do.
func (h *held) openMail() (*sqlitekv.DB, error) {
	mail, err := sqlitekv.Open(h.path(mailFile), h.mailOptions())
	if err != nil {
		return nil, adviseOnMail(err)
	}
	if err := addChecksums(mail); err != nil {
		mail.Close()
		if errors.Is(err, sqlitekv.ErrRestart) {
			return h.openMail() // nobody has read a row yet
		}
		return nil, adviseOnMail(err)
	}
	return mail, nil
}

// addChecksums leaves a store of an earlier format as its own release can read it. A disk that cannot
// take them now stops nothing, and the next start tries again.
func addChecksums(mail *sqlitekv.DB) error {
	format, err := mail.Get([]byte{0}) // see record.Claim
	if err == nil && (format == nil || format[0] == legacy.FormatWithoutFates || format[0] == rows.Format) {
		err = mail.AddChecksums()
	}
	if errors.Is(err, kv.ErrDamaged) && !durable.Full(err) && !durable.ReadOnly(err) {
		return err
	}
	return nil
}

func adviseOnMail(err error) error {
	if errors.Is(err, sqlitekv.ErrLocked) {
		err = fmt.Errorf("%w\nIf you have put this %s back, put back the %s and its copy of that time too", err, mailFile, keyFile)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, kv.ErrDamaged) && !durable.Full(err) && !durable.ReadOnly(err) {
		return fmt.Errorf("%w\nMove any %[2]s away, and restore a backup in this folder. If there is none, move %[2]s away and join with the same pass again, to go on with an empty inbox and outbox", err, mailFile)
	}
	return err
}

// repair follows damage that may have cost any row.
func repair(salvaged *sqlitekv.DB) error {
	err := withStore(salvaged, func(store host.Store) {
		rows.EraseAgain(store)
		salvaged.NoteLost(rows.Missing(store, sqlitekv.MostReported), true)
	})
	return errors.Join(err, markRewound(salvaged, rows.Salvaged)) // the mark is due even if no loss could be named
}

// removeStores removes all of the store, and of any draft of one, but for mailFile itself.
func (f Folder) removeStores() (err error) {
	names := []string{mailFile + sqlitekv.LogSuffix, agesFile, reserveFile}
	for _, draft := range []string{mailFile + draftSuffix, mailFile + sealedSuffix, mailFile + sealedSuffix + draftSuffix} {
		names = append(names, draft, draft+sqlitekv.LogSuffix)
	}
	for _, name := range names {
		if f.has(name) {
			err = errors.Join(err, unlessAbsent(f.disk().Remove(f.path(name))))
		}
	}
	return errors.Join(err, f.emptyDir(AsideDir, f.disk().Remove), f.emptyDir(bulkDir, f.disk().Remove), f.disk().SyncDir(f.Dir))
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// withStore runs some of a device's own code on a store that no device has open, and commits what it writes.
func withStore(mail kv.Backend, use func(host.Store)) error {
	lent := &lentStore{Backend: mail}
	store := kv.New(lent, lent)
	lent.Do(func() { use(store) })
	return cmp.Or(store.Close(), lent.unread, lent.unwritten)
}

// A lentStore is the loop and the backend of withStore.
type lentStore struct {
	kv.Backend
	loop              sync.Mutex
	unread, unwritten error
}

func (l *lentStore) Do(f func()) bool {
	l.loop.Lock()
	defer l.loop.Unlock()
	f()
	return true
}

func (l *lentStore) Commit(writes []kv.Write) error {
	l.unwritten = l.Backend.Commit(writes)
	return l.unwritten
}

func (l *lentStore) Later(f func()) { f() }
func (l *lentStore) Fail(err error) { l.unread = err }
func (l *lentStore) Close() error   { return nil }
