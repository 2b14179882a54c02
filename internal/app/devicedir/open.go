package devicedir

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/sparekv"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/trust"
)

// Parts are what a device is made of.
type Parts struct {
	Identity  *card.Identity
	Card      *card.Card
	Vault     host.Vault
	SpareDeal host.Vault          // nil for a device that has no folder
	OpenStore func(kv.Loop) Store // to be called once
	Files     *Files              // nil for a device that has no folder
}

// A Store holds a device's mail. Closing it frees the folder.
type Store interface {
	host.Store
	io.Closer
}

// Open takes the folder of a device that has joined. An app's key protects a folder that has no
// protection yet.
func (f Folder) Open() (_ *Parts, err error) {
	h, err := f.unlocked(f.notJoined())
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			h.lock.Close()
		}
	}()
	p, err := h.open()
	if err != nil {
		return nil, err
	}
	if f.Secret.protection() == ByKey && h.record.Protection == Unprotected {
		if err := p.Files.Protect(Secret{}, f.Secret); err != nil {
			return nil, errors.Join(err, p.Files.mail.Close())
		}
	}
	return p, nil
}

func (h *held) open() (_ *Parts, err error) {
	var p Parts
	if p.Identity, p.Card, err = h.credentials(); err != nil {
		return nil, err
	}
	if p.Card == nil {
		return nil, h.notJoined()
	}
	h.Secret = Secret{}
	files := &Files{held: h, deal: h.dealVault(p.Identity), identity: p.Identity.Marshal(), card: p.Card.Bytes()}
	if files.vault, err = h.pinnedVault(); err != nil {
		return nil, err
	}
	if files.mail, err = h.openToRun(p.Identity); err != nil {
		return nil, err
	}
	if err := files.reseal(); errors.Is(err, kv.ErrDamaged) {
		return nil, errors.Join(err, files.mail.Close())
	}
	p.Vault, p.SpareDeal, p.Files = files.vault, spareDeal{files.deal}, files
	p.OpenStore = func(loop kv.Loop) Store { return kv.New(loop, lockedBackend{files.mail, h.lock}) }
	return &p, nil
}

func (f Folder) notJoined() error { return fmt.Errorf("%s: %w", f.Dir, ErrNotJoined) }

type lockedBackend struct {
	*sparekv.Store
	lock io.Closer
}

func (b lockedBackend) Close() error { return errors.Join(b.Store.Close(), b.lock.Close()) }

// A sealedVault is a small value that is sealed and kept twice.
type sealedVault struct {
	folder *held
	name   string
	own    *box.Key // if set, it takes the place of the folder's present key

	mu   sync.Mutex // a backup reads it while the device runs
	file host.Vault
}

func (h *held) vault() *sealedVault { return h.vaultIn(trustFile) }

func (h *held) vaultIn(name string) *sealedVault {
	return &sealedVault{folder: h, name: name, file: trust.OpenFileOn(h.disk(), h.path(name))}
}

// dealVault is under the device's private key, so that a restore can read it with any backup. Whoever has that key
// can open the device's deals anyway, and an old key file does not give it.
func (h *held) dealVault(identity *card.Identity) *sealedVault {
	v := h.vaultIn(dealFile)
	v.own = new(box.Derive(identity.Key.Seed(), "spare deal"))
	return v
}

func (v *sealedVault) keys() *keyring {
	keys := v.folder.keys.Load()
	if v.own == nil {
		return keys
	}
	return &keyring{present: *v.own, former: keys.all()}
}

// A spareDeal is the vault with a copy of the device's bridges.
type spareDeal struct{ *sealedVault }

func (v spareDeal) Load() ([]byte, error) {
	value, err := v.sealedVault.Load()
	if errors.Is(err, trust.ErrDamaged) {
		err = fmt.Errorf("%s and its copy are damaged\nAsk your operator for a bridge link, delete both, and run 'driftwood bridge add' before any other command", v.folder.path(v.name))
	}
	return value, err
}

// Save writes over damage too, which for the trust state would be a rollback.
func (v spareDeal) Save(value []byte) error {
	err := v.sealedVault.Save(value)
	if !errors.Is(err, trust.ErrDamaged) {
		return err
	}
	v.folder.removeBoth(v.name) // if one stays, the next line fails
	return v.sealedVault.Save(value)
}

// pinnedVault is the trust state of a device that has joined.
func (h *held) pinnedVault() (*sealedVault, error) {
	vault := h.vault()
	if _, err := trust.Stored(vault); err != nil {
		return nil, h.lost(trustFile, err)
	}
	return vault, nil
}

func (v *sealedVault) Load() ([]byte, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	sealed, err := v.file.Load()
	if sealed == nil {
		return nil, err
	}
	value, _, err := v.keys().unseal(v.name, sealed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", trust.ErrDamaged, err)
	}
	return value, nil
}

func (v *sealedVault) Save(value []byte) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.file.Save(v.keys().seal(v.name, value))
}

// Files are the folder of a device that is open. They are safe for concurrent use.
type Files struct {
	mail        *sparekv.Store
	vault, deal *sealedVault

	identity, card []byte // as they were read, since their files may have gone bad

	// A change of the key record holds both locks. A backup holds the first for reading, since it needs the keys of its moment.
	rekeying sync.RWMutex
	mu       sync.Mutex
	held     *held
}

// Erase returns once no deletion that is on disk can be undone from the folder's files.
func (f *Files) Erase() error { return f.mail.Erase() }

// Damage is what the store has found wrong with its files, and gone on from.
func (f *Files) Damage() sqlitekv.Damage { return f.mail.Damage() }

// HasRow reports whether the store still has a row, also if the row's file is away.
func (f *Files) HasRow(key []byte) bool { return f.mail.HasRow(key) }

// ForgetDamage leaves only the rows that are away in that report.
func (f *Files) ForgetDamage() { f.mail.ForgetDamage() }

// Protection is the kind of secret that the folder needs.
func (f *Files) Protection() Protection {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.held.record.Protection
}

// CheckSecret returns nil if a secret opens the folder.
func (f *Files) CheckSecret(secret Secret) error {
	f.mu.Lock()
	record := f.held.record
	f.mu.Unlock()
	_, err := record.open(secret)
	return err
}

// Wipe is Folder.Wipe, and can be repeated.
func (f *Files) Wipe() error { return f.held.wipe() }

// DestroyKeys is the start of Wipe. After it nothing can be read from the folder, and the next program
// removes the files if this one does not.
func (f *Files) DestroyKeys() error { return f.held.destroyKeys() }

// Wiped reports whether the folder has been wiped under the device.
func (f *Files) Wiped() bool {
	h := f.held
	if h.has(keyFile) || h.has(keyFile+spareSuffix) {
		return false
	}
	inPlace, _ := h.exists(durable.LockFile)
	wiping, _ := h.exists(wipingFile)
	return inPlace && (wiping || !h.has(identityFile) && !h.has(mailFile))
}

// AddressFile holds hints for reaching relays, and may be deleted.
func (f *Files) AddressFile() string { return f.held.path(addressFile) }

// Seal encrypts the contents of AddressFile.
func (f *Files) Seal(contents []byte) []byte { return f.held.seal(addressFile, contents) }

// Unseal returns nil for what Seal did not make.
func (f *Files) Unseal(sealed []byte) []byte {
	contents, _ := f.held.unseal(addressFile, sealed)
	return contents
}
