package devicedir

import (
	"crypto/rand"
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/endpoint/ways"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/roster"
)

// EnsureIdentity returns the device's keys, which it makes if there are none. A secret protects a
// folder that has none yet.
func (f Folder) EnsureIdentity(name string) (*card.Identity, error) {
	if err := roster.CheckName(name); err != nil {
		return nil, err
	}
	h, err := f.unlocked(nil)
	if err != nil {
		return nil, err
	}
	defer h.lock.Close()
	identity, own, err := h.credentials()
	switch {
	case err != nil:
		return nil, err
	case identity != nil && identity.Name != name && own == nil:
		return nil, fmt.Errorf("%s has keys for %s, who has not joined: if that name was a mistake, delete %s and try again", f.Dir, identity.Name, f.path(identityFile))
	case identity != nil && identity.Name != name:
		return nil, fmt.Errorf("%s already holds the device %s: give %s a folder of its own", f.Dir, identity.Name, name)
	}
	if err := h.adoptSecret(); err != nil || identity != nil {
		return identity, err
	}
	if identity, err = card.NewIdentity(name, rand.Reader); err != nil {
		return nil, err
	}
	return identity, h.write(identityFile, identity.Marshal())
}

// CheckNetwork refuses a folder that has joined another network than the one with this fingerprint.
func (f Folder) CheckNetwork(fingerprint string) error {
	h, err := f.unlocked(nil)
	if err != nil {
		return err
	}
	defer h.lock.Close()
	// A folder that has no roster, or a damaged one, is for Join to judge.
	if pinned, err := trust.Stored(h.vault()); err == nil && pinned.Fingerprint() != fingerprint {
		return fmt.Errorf("%s has joined another network, with the fingerprint %s: join in an empty folder", f.Dir, pinned.Fingerprint())
	}
	return nil
}

// Confinement reports whether the folder's deal lets the device use only some bridges.
func (f Folder) Confinement(identity *card.Identity) (bridges []string, confined bool, err error) {
	h, err := f.unlocked(nil)
	if err != nil {
		return nil, false, err
	}
	defer h.lock.Close()
	spare := spareDeal{h.dealVault(identity)}
	if bridges, confined, err = ways.Confinement(spare, nil); confined || err != nil || !h.has(mailFile) {
		return bridges, confined, err
	}
	mail, err := h.openMail()
	if err != nil {
		return nil, false, err
	}
	unread := withStore(mail, func(store host.Store) { bridges, confined, err = ways.Confinement(spare, store) })
	return bridges, confined, errors.Join(err, unread, mail.Close())
}

// Create makes a joined, unprotected device in an empty folder, from keys that were made elsewhere.
func Create(dir string, identity *card.Identity, pass *card.Pass) error {
	h, err := Folder{Dir: dir}.unlocked(nil)
	if err != nil {
		return err
	}
	defer h.lock.Close()
	if h.has(identityFile) {
		return fmt.Errorf("%s already holds a device", dir)
	}
	if err := h.write(identityFile, identity.Marshal()); err != nil {
		return err
	}
	return h.join(identity, nil, pass)
}

// Join stores a pass. On a device that has joined, it can only advance the roster and the card.
// A secret protects a folder that has none yet.
func (f Folder) Join(pass *card.Pass) error {
	noKeys := fmt.Errorf("%s has no keys: join in the folder where 'driftwood init' made the request", f.Dir)
	h, err := f.unlocked(noKeys)
	if err != nil {
		return err
	}
	defer h.lock.Close()
	identity, old, err := h.credentials()
	switch {
	case err != nil:
		return err
	case identity == nil:
		return noKeys
	case identity.Name != pass.Card.Name:
		return fmt.Errorf("this pass is for %s, and the device in %s is %s", pass.Card.Name, f.Dir, identity.Name)
	case !identity.Owns(pass.Card):
		return fmt.Errorf("this pass is for another device called %s: run 'driftwood init' here, and have that request enrolled", identity.Name)
	case pass.Card.Revoked:
		return errors.New("the card in this pass is revoked: ask your operator for a new pass")
	}
	if err := h.adoptSecret(); err != nil {
		return err
	}
	return h.join(identity, old, pass)
}

func (h *held) join(identity *card.Identity, old *card.Card, pass *card.Pass) (err error) {
	var vault host.Vault = h.vault()
	if old != nil || h.has(mailFile) {
		if vault, err = h.pinnedVault(); err != nil {
			return err
		}
	}
	if err := trust.Pin(vault, pass.Bundle, h.now()); err != nil {
		return err
	}
	if h.has(mailFile) {
		var mail *sqlitekv.DB
		if mail, err = h.openMail(); err == nil {
			err = mail.Close()
		}
	} else {
		err = h.createMail(old == nil)
	}
	if err != nil || !pass.Card.Supersedes(old) {
		return err
	}
	return h.writeCredentials(identity.Marshal(), pass.Card.Bytes())
}

// createMail gives a device's first store its seed, so that no backup can lack that. A later store draws its own, and waits.
func (h *held) createMail(first bool) error {
	if err := sqlitekv.SetBulkAside(h.disk(), h.path(bulkDir)); err != nil {
		return err
	}
	if !first {
		return sqlitekv.Create(h.path(mailFile), h.mailOptions(), nil)
	}
	return sqlitekv.Create(h.path(mailFile), h.mailOptions(), func(mail *sqlitekv.DB) error {
		return withStore(mail, PlantSeed)
	})
}

// PlantSeed is for the first store of a new device; see grants.FirstRows.
func PlantSeed(store host.Store) {
	var seed keytree.Key
	rand.Read(seed[:])
	grants.FirstRows(seed, store.Put)
}
