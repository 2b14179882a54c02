package desk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"tideline.example/driftwood/internal/card"
	"tideline.example/driftwood/internal/durable"
	"tideline.example/driftwood/internal/wire"
	"tideline.example/driftwood/roster"
)

// The ledger is one bbolt bucket, whose keys start with one of these.
const (
	formatKey        = "format"
	networkKey       = "network"     // the fingerprint of the one network that the desk serves
	cardPrefix       = "card/"       // name: its newest card
	endedPrefix      = "ended/"      // key id of a device that was revoked or replaced: its name
	invitationPrefix = "invitation/" // name: its latest invitation
	idPrefix         = "id/"         // an invitation's id: its salt, then the name
)

const (
	ledgerFormat = "1"
	lockPatience = time.Minute
)

var bucketName = []byte("ledger")

func ledgerPath(dir string) string { return filepath.Join(dir, "ledger.db") }

// createLedger builds the file under another name, because bbolt's own creation is not atomic.
func createLedger(dir string) error {
	path := ledgerPath(dir)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	scratch, err := os.MkdirTemp(dir, "new-ledger-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	db, err := bbolt.Open(ledgerPath(scratch), 0o600, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucket(bucketName)
		if err != nil {
			return err
		}
		return bucket.Put([]byte(formatKey), []byte(ledgerFormat))
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	empty, err := os.ReadFile(ledgerPath(scratch))
	if err != nil {
		return err
	}
	if err := durable.CreateFile(path, empty, 0o600); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// A ledger is one transaction. Damage that a read finds fails the whole of it.
type ledger struct {
	roster  *roster.Roster
	bucket  *bbolt.Bucket
	written map[string][]byte // nil deletes
	damage  error
}

// transact runs work on the ledger in dir, and stores its writes if it succeeds. The file is open
// only meanwhile, so that a desk that redeems invitations all day does not lock out a revocation.
func transact(dir string, b *roster.Bundle, work func(*ledger) error) (err error) {
	path := ledgerPath(dir)
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("%s is not an enroller's folder: %w", dir, err)
	}
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockPatience})
	if err != nil {
		return fmt.Errorf("cannot open %s: %w", path, err)
	}
	defer db.Close()
	tx, err := db.Begin(true)
	if err != nil {
		return err
	}
	defer tx.Rollback()

	l := &ledger{roster: b.Roster, bucket: tx.Bucket(bucketName), written: make(map[string][]byte)}
	if l.bucket == nil || string(l.get(formatKey)) != ledgerFormat {
		return fmt.Errorf("%s is damaged, or a newer program wrote it", path)
	}
	if network := l.get(networkKey); network == nil {
		l.written[networkKey] = []byte(b.Fingerprint())
	} else if string(network) != b.Fingerprint() {
		return fmt.Errorf("the enroller in %s serves the network %s, and this roster belongs to %s", dir, network, b.Fingerprint())
	}
	err = work(l)
	if l.damage != nil {
		return fmt.Errorf("%s is damaged (%w): restore it from a backup, or move it away, since the relays have every card", path, l.damage)
	}
	if err != nil || len(l.written) == 0 {
		return err
	}
	// Within one transaction, bbolt takes quadratic time for keys that come out of order.
	for _, key := range slices.Sorted(maps.Keys(l.written)) {
		if value := l.written[key]; value != nil {
			err = l.bucket.Put([]byte(key), value)
		} else {
			err = l.bucket.Delete([]byte(key))
		}
		if err != nil {
			return err
		}
	}
	return tx.Commit()
}

// transact is for work that signs, which only an active enroller may do.
func (d *Desk) transact(b *roster.Bundle, work func(*ledger) error) error {
	if err := d.CheckActive(b.Roster); err != nil {
		return err
	}
	return transact(d.dir, b, work)
}

func (l *ledger) get(key string) []byte {
	if value, ok := l.written[key]; ok {
		return value
	}
	return l.bucket.Get([]byte(key))
}

// names lists what was stored under a prefix when the transaction began.
func (l *ledger) names(prefix string) (names []string) {
	cursor := l.bucket.Cursor()
	for key, _ := cursor.Seek([]byte(prefix)); bytes.HasPrefix(key, []byte(prefix)); key, _ = cursor.Next() {
		names = append(names, string(key[len(prefix):]))
	}
	return names
}

// anyCard returns the name's newest card, or nil.
func (l *ledger) anyCard(name string) *card.Card {
	data := l.get(cardPrefix + name)
	if data == nil {
		return nil
	}
	c, err := card.Parse(data)
	if err != nil {
		l.damage = fmt.Errorf("the card of %q: %w", name, err)
	}
	return c
}

// card leaves out a card whose enroller has been disowned: it claims nothing, not even its serial.
func (l *ledger) card(name string) *card.Card {
	if c := l.anyCard(name); c != nil && c.Standing(l.roster) != card.Void {
		return c
	}
	return nil
}

// putCard also remembers the keys that the card ends.
func (l *ledger) putCard(c *card.Card) {
	if old := l.card(c.Name); old != nil && old.KeyID() != c.KeyID() {
		l.written[endedKey(old.KeyID())] = []byte(old.Name)
	}
	if c.Revoked {
		l.written[endedKey(c.KeyID())] = []byte(c.Name)
	}
	l.written[cardPrefix+c.Name] = c.Bytes()
}

func endedKey(id wire.KeyID) string { return endedPrefix + string(id[:]) }

func (l *ledger) ended(id wire.KeyID) bool { return l.get(endedKey(id)) != nil }
