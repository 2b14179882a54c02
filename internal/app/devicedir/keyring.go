package devicedir

import (
	"errors"
	"slices"

	"tideline.example/driftwood/internal/platform/box"
)

// A keyring is all the keys that a folder has had. Whoever once had its secret may have the key of that time, so
// each change of secret draws another. The former ones stay, for files and backups that were sealed under them.
type keyring struct {
	present box.Key
	former  []box.Key // the oldest first; the present one may be among them
}

// first is the same in all of a device's folders and backups.
func (k *keyring) first() box.Key {
	if len(k.former) == 0 {
		return k.present
	}
	return k.former[0]
}

func (k *keyring) all() []box.Key { return append(slices.Clip(k.former), k.present) }

func (k *keyring) renewed() *keyring { return &keyring{box.NewKey(), k.all()} }

// derive returns the keys for one purpose.
func (k *keyring) derive(purpose string) *keyring {
	derived := &keyring{present: box.Derive(k.present[:], purpose)}
	for _, key := range k.former {
		derived.former = append(derived.former, box.Derive(key[:], purpose))
	}
	return derived
}

// keyOfFile is the key for a small file. The roster and the card are no secrets, and stay under the first
// key, so that a restore can read them with any backup, and without the folder's secret.
func (k *keyring) keyOfFile(name string) box.Key {
	key := k.present
	if name == trustFile || name == cardFile {
		key = k.first()
	}
	return box.Derive(key[:], "files")
}

func (k *keyring) seal(name string, contents []byte) []byte {
	key := k.keyOfFile(name)
	return key.Seal(nil, contents, []byte(name))
}

// unseal also reports whether the file has the key that seal would give it.
func (k *keyring) unseal(name string, sealed []byte) (contents []byte, current bool, err error) {
	due := k.keyOfFile(name)
	for _, key := range append([]box.Key{due}, k.derive("files").all()...) {
		if contents, _, err = key.Open(nil, sealed, []byte(name)); err == nil {
			return contents, key == due, nil
		}
	}
	return nil, false, err
}

// A keyLink is a former key in a key record. It is sealed under the present key or, if a restore has brought it, under the first.
type keyLink struct {
	Name   [16]byte
	Sealed [len(box.Key{}) + box.Overhead]byte
}

func nameOf(key box.Key) [16]byte {
	name := box.Derive(key[:], "link name")
	return [16]byte(name[:])
}

func linkKey(key box.Key) box.Key { return box.Derive(key[:], "key links") }

func (l keyLink) open(under box.Key) (key box.Key, opens bool) {
	outer := linkKey(under)
	_, _, err := outer.Open(key[:0], l.Sealed[:], nil)
	return key, err == nil
}

// link adds the keys that a record lacks.
func (r *keyRecord) link(keys []box.Key, under box.Key) {
	outer := linkKey(under)
	for _, key := range keys {
		if l := (keyLink{Name: nameOf(key)}); !slices.ContainsFunc(r.links, func(had keyLink) bool { return had.Name == l.Name }) {
			outer.Seal(l.Sealed[:0], key[:], nil)
			r.Format, r.links = linkedKeyFormat, append(slices.Clip(r.links), l)
		}
	}
}

// with returns a record that also gives the keys of another copy of its device. It needs no secret.
func (r keyRecord) with(other *keyring) *keyRecord {
	if len(other.former) > 0 {
		r.link(other.all(), other.first())
	}
	return &r
}

// relinked returns the record of a keyring, with no key under a former one. It lists the present key too, so that no restore brings that.
func (r keyRecord) relinked(keys *keyring) *keyRecord {
	if r.links = nil; len(keys.former) > 0 {
		r.link(keys.all(), keys.present)
	}
	return &r
}

// hasBrought reports whether a restore has added a link, which is then the last.
func (r *keyRecord) hasBrought(keys *keyring) bool {
	if len(r.links) == 0 {
		return false
	}
	_, opens := r.links[len(r.links)-1].open(keys.present)
	return !opens
}

func (r *keyRecord) followLinks(present box.Key) (*keyring, error) {
	keys := &keyring{present: present}
	for _, l := range r.links {
		key, opens := l.open(present)
		if !opens {
			key, opens = l.open(keys.first())
		}
		if !opens {
			return nil, errors.New("the key file holds a key of another device")
		}
		keys.former = append(keys.former, key)
	}
	return keys, nil
}
