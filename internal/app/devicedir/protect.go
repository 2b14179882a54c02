package devicedir

import (
	"tideline.example/driftwood/internal/platform/durable"
)

// Protect replaces the folder's secret, and its key. After a crash either the old or the new secret opens it.
func (f Folder) Protect(secret Secret) error {
	h, err := f.unlocked(f.notJoined())
	if err != nil {
		return err
	}
	defer h.lock.Close()
	p, err := h.open()
	switch {
	case durable.Full(err) || durable.ReadOnly(err): // it may be an earlier release's, which could not read the new key file
		return err
	case err != nil:
		return h.protect(secret)
	}
	defer p.Files.mail.Close()
	return p.Files.protect(secret)
}

// Protect is Folder.Protect. It asks for the present secret, so that whoever finds a device
// unlocked cannot give it a secret of their own.
func (f *Files) Protect(present, next Secret) error {
	if err := f.CheckSecret(present); err != nil {
		return err
	}
	return f.protect(next)
}

func (f *Files) protect(next Secret) error {
	f.rekeying.Lock()
	defer f.rekeying.Unlock()
	keys := f.held.keys.Load().renewed()
	record, err := newKeyRecord(keys, next) // this takes a while, and Protection must not wait
	if err == nil {
		err = f.replaceKey(record, keys)
	}
	if err == nil {
		f.reseal() // the new secret holds whatever becomes of this, and the next start tries again
	}
	return err
}

func (f *Files) replaceKey(record *keyRecord, keys *keyring) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.held.has(identityFile) {
		return ErrWiped
	}
	return f.held.replaceKey(record, keys)
}

// reseal has all that is written from now on sealed under the present key, which cannot fail. It then does the same
// for what is stored, as far as the disk allows. Its error is the store's.
func (f *Files) reseal() error {
	h := f.held
	f.keepCredentials()
	keys, mail := h.keys.Load(), h.mailKeys()
	if len(keys.former) == 0 {
		return nil
	}
	secrets := secretsKeys(mail)
	f.mail.UseKeys(mail.present, mail.former)
	f.mail.ResealSpare(secrets.present, secrets.former)
	f.deal.reseal()
	if h.record.hasBrought(keys) {
		f.replaceKey(h.record.relinked(keys), keys)
	}
	return f.mail.Reseal()
}

func (v *sealedVault) reseal() {
	v.mu.Lock()
	defer v.mu.Unlock()
	sealed, _ := v.file.Load()
	if value, current, err := v.keys().unseal(v.name, sealed); err == nil && !current {
		v.file.Save(v.keys().seal(v.name, value))
	}
}
