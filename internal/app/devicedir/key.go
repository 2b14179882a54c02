package devicedir

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/trust"
)

// A Secret protects a folder. At most one field is set, and the zero value protects nothing.
type Secret struct {
	Passphrase string
	// Key is at least 16 random bytes, which the system's key store keeps.
	Key []byte
}

// A Protection is the kind of secret that a folder needs.
type Protection uint8

const (
	Unprotected Protection = iota
	ByPassphrase
	ByKey
)

func (p Protection) String() string { return [...]string{"none", "passphrase", "key"}[p] }

var (
	// ErrLocked reports a folder whose secret was not given.
	ErrLocked = errors.New("the device is locked")
	// ErrWrongSecret reports a secret that does not open a folder. Nothing has been changed.
	ErrWrongSecret = errors.New("the passphrase or key is wrong")
)

func (s Secret) protection() Protection {
	switch {
	case s.Passphrase != "":
		return ByPassphrase
	case len(s.Key) > 0:
		return ByKey
	}
	return Unprotected
}

// Check refuses a secret that cannot protect a folder.
func (s Secret) Check() error {
	const leastKey = 16
	if len(s.Key) > 0 && (s.Passphrase != "" || len(s.Key) < leastKey) {
		return fmt.Errorf("give either a passphrase or a key of at least %d random bytes", leastKey)
	}
	switch spelled := s.spellings()[0]; {
	case s.Passphrase == "":
	case strings.ContainsRune(s.Passphrase, utf8.RuneError): // which also finds bytes that are not UTF-8
		return errors.New("the new passphrase is not UTF-8 text, so it could not be typed again: save its file as UTF-8")
	case spelled == "":
		return errors.New("the new passphrase has nothing but blanks")
	case strings.Contains(spelled, "\n"):
		return errors.New("the new passphrase has more than one line, so it could not be typed again")
	}
	return nil
}

// spellings is the only place where a passphrase becomes bytes. A new record takes the first, which is the same
// from any keyboard, file or program. Release 2.0.0 took the second, and the third when JSON had carried it.
func (s Secret) spellings() []string {
	return slices.Compact([]string{
		strings.TrimSpace(norm.NFKC.String(text.Passphrase(s.Passphrase))),
		norm.NFKC.String(s.Passphrase),
		norm.NFKC.String(string([]rune(s.Passphrase))),
	})
}

// KeyID is the Lock.ID of a folder that has this key.
func (s Secret) KeyID() string {
	id := s.keyID()
	return hex.EncodeToString(id[:])
}

func (s Secret) keyID() [16]byte {
	id := box.Derive(s.Key, "key id")
	return [16]byte(id[:])
}

// The cost of Argon2id. Its memory fits the cheapest phones, and more passes make up for that.
const (
	passphraseKiB    = 32 << 10
	passphrasePasses = 6
)

// Stretch is Argon2id with one lane. A browser's host replaces it before it opens a folder, to have another thread do the work.
var Stretch = func(passphrase, salt []byte, passes, kib uint32) []byte {
	return argon2.IDKey(passphrase, salt, passes, kib, 1, 32)
}

// A keyRecord is what the key file holds. A new one overwrites all of the last one's head.
type keyRecord struct {
	keyHead
	links []keyLink
}

type keyHead struct {
	Format      uint8
	Converting  bool // files of the first release may be left
	Protection  Protection
	KiB, Passes uint32
	Salt        [16]byte
	Sealed      [len(box.Key{}) + box.Overhead]byte
}

// A record has the second format if it has links.
const keyFormat, linkedKeyFormat = 1, 2

func newKeyRecord(keys *keyring, secret Secret) (*keyRecord, error) {
	if err := secret.Check(); err != nil {
		return nil, err
	}
	r := &keyRecord{keyHead: keyHead{Format: keyFormat, Protection: secret.protection(), KiB: passphraseKiB, Passes: passphrasePasses}}
	rand.Read(r.Salt[:])
	if r.Protection == ByKey {
		r.Salt = secret.keyID()
	}
	outer := r.outerKey(secret.spellings()[0], secret.Key)
	outer.Seal(r.Sealed[:0], keys.present[:], nil)
	return r.relinked(keys), nil
}

func (r *keyRecord) outerKey(passphrase string, key []byte) box.Key {
	var material []byte
	switch r.Protection {
	case ByPassphrase:
		material = Stretch([]byte(passphrase), r.Salt[:], r.Passes, r.KiB)
	case ByKey:
		material = key
	}
	return box.Derive(append(r.Salt[:], material...), "folder key")
}

func (r *keyRecord) open(secret Secret) (*keyring, error) {
	if r.Protection != Unprotected && secret.protection() == Unprotected {
		return nil, fmt.Errorf("%w: it needs its %s", ErrLocked, r.Protection)
	}
	for _, spelling := range secret.spellings() {
		outer := r.outerKey(spelling, secret.Key)
		if key, _, err := outer.Open(nil, r.Sealed[:], nil); err == nil {
			return r.followLinks(box.Key(key))
		}
	}
	return nil, ErrWrongSecret
}

func (r *keyRecord) bytes() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r.keyHead)
	data, _ = binary.Append(data, binary.BigEndian, r.links)
	return data
}

func parseKeyRecord(data []byte) (*keyRecord, error) {
	const mostKiB, mostPasses = 1 << 20, 100
	r := new(keyRecord)
	read, err := binary.Decode(data, binary.BigEndian, &r.keyHead)
	if err == nil && r.Format == linkedKeyFormat {
		r.links = make([]keyLink, (len(data)-read)/binary.Size(keyLink{}))
		_, err = binary.Decode(data[read:], binary.BigEndian, r.links)
	}
	if err != nil || r.Format != keyFormat && r.Format != linkedKeyFormat || r.Protection > ByKey || r.KiB > mostKiB || r.Passes == 0 || r.Passes > mostPasses {
		return nil, errors.New("a newer Driftwood protected this device: use that version")
	}
	return r, nil
}

// loadKey returns nil if the folder has no key yet. The key is kept as the roster is: in two copies
// that are overwritten one after the other.
func (f Folder) loadKey(disk durable.Disk) (*keyRecord, error) {
	data, err := trust.OpenFileOn(disk, f.path(keyFile)).Load()
	if errors.Is(err, trust.ErrDamaged) {
		return nil, f.lost(keyFile, errors.New("neither copy is sound"))
	}
	if err != nil || data == nil {
		return nil, err
	}
	return parseKeyRecord(data)
}

func (h *held) saveKey(r *keyRecord) error {
	err := trust.OpenFileOn(h.disk(), h.path(keyFile)).Save(r.bytes())
	if err == nil {
		h.record = r
	}
	return err
}

func (h *held) makeKey(converting bool) error {
	h.keys.Store(&keyring{present: box.NewKey()})
	r, err := newKeyRecord(h.keys.Load(), h.Secret)
	if err != nil {
		return err
	}
	r.Converting = converting
	return h.saveKey(r)
}

func (h *held) unlock(secret Secret) error {
	keys, err := h.record.open(secret)
	h.keys.Store(keys)
	return err
}

// protect leaves it to the device's next start to seal its files afresh.
func (h *held) protect(secret Secret) error {
	keys := h.keys.Load().renewed()
	r, err := newKeyRecord(keys, secret)
	if err != nil {
		return err
	}
	return h.replaceKey(r, keys)
}

// replaceKey is saveKey for a change of secret. A write that fails may take effect all the same, so it
// puts the old record back, and says what opens the folder if even that fails.
func (h *held) replaceKey(next *keyRecord, keys *keyring) error {
	err := h.saveKey(next)
	if err == nil {
		h.keys.Store(keys) // only now, since nothing may be sealed under a key that a crash could lose
		return nil
	}
	if h.saveKey(h.record) == nil {
		return fmt.Errorf("the folder's protection is as it was: %w", err)
	}
	inForce := "the old passphrase or key"
	if found, _ := h.loadKey(untouched{}); found != nil && found.keyHead == next.keyHead {
		h.record, inForce = next, "the new passphrase or key"
	}
	return fmt.Errorf("%w\nFor now %s opens the folder, but the disk has not confirmed that. Keep both until a change succeeds", err, inForce)
}

// adoptSecret protects a folder that has no protection yet.
func (h *held) adoptSecret() error {
	if h.record.Protection != Unprotected || h.Secret.protection() == Unprotected {
		return nil
	}
	return h.protect(h.Secret)
}

// A Lock is what can be seen of a folder's protection without its secret.
type Lock struct {
	Protection Protection
	ID         string // differs for each secret that is set, and can name it in a key store
}

func (r *keyRecord) lock() Lock { return Lock{r.Protection, hex.EncodeToString(r.Salt[:])} }

// Lock works while another program has the folder open.
func (f Folder) Lock() (Lock, error) {
	r, err := f.loadKey(untouched{})
	if r == nil {
		return Lock{}, err
	}
	return r.lock(), nil
}

// CheckSecret returns nil if the folder's secret opens it. It works while another program has the
// folder open.
func (f Folder) CheckSecret() error {
	r, err := f.loadKey(untouched{})
	if r != nil {
		_, err = r.open(f.Secret)
	}
	return err
}

// untouched is a disk for reading a vault without mending it.
type untouched struct{ durable.System }

func (d untouched) Open(path string, flag int) (durable.File, error) {
	if flag != os.O_RDONLY {
		return nil, fs.ErrPermission
	}
	return d.System.Open(path, flag)
}
