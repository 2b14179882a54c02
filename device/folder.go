package device

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"tideline.example/driftwood/internal/app/devicedir"
)

type (
	// A Secret protects a device's folder: either a Passphrase, or a Key of at least 16 random bytes
	// that the system's key store keeps. The zero value protects nothing.
	Secret = devicedir.Secret
	// A Protection is the kind of secret that a folder needs.
	Protection = devicedir.Protection
	// A Lock is a folder's Protection, and an ID by which a key store can know its present secret.
	Lock = devicedir.Lock
	// A Backup is a file that Folder.Backup wrote.
	Backup = devicedir.Backup
)

// The kinds of protection. An unprotected folder is encrypted too, but holds its own key.
const (
	Unprotected  = devicedir.Unprotected
	ByPassphrase = devicedir.ByPassphrase
	ByKey        = devicedir.ByKey
)

// Errors of a folder's protection.
var (
	ErrLocked      = devicedir.ErrLocked
	ErrWrongSecret = devicedir.ErrWrongSecret
	ErrWiped       = devicedir.ErrWiped
)

var errNoFolder = errors.New("this device has no folder")

// Folder is the folder of a device that is open.
type Folder struct{ d *Device }

// Folder returns the calls about the device's folder.
func (d *Device) Folder() Folder { return Folder{d} }

func (o Options) folder(dir string) devicedir.Folder {
	return devicedir.Folder{Dir: dir, Secret: o.Secret, OnUpgrade: o.OnUpgrade}
}

// LockOf tells how the folder dir is protected. It needs no secret, and works while the folder is open.
func LockOf(dir string) (Lock, error) { return devicedir.Folder{Dir: dir}.Lock() }

// CheckSecret returns nil if a secret opens the folder dir. It works while the folder is open.
func CheckSecret(dir string, secret Secret) error {
	return devicedir.Folder{Dir: dir, Secret: secret}.CheckSecret()
}

// Protect replaces the secret of a folder that is not open. After a crash, one of the two opens it.
func Protect(dir string, present, next Secret) error {
	return devicedir.Folder{Dir: dir, Secret: present}.Protect(next)
}

// Protect replaces the secret of the device's folder. After a crash, one of the two opens it.
func (f Folder) Protect(present, next Secret) error {
	if f.d.files == nil {
		return errNoFolder
	}
	return f.d.files.Protect(present, next)
}

// CheckSecret returns nil if a secret opens the device's folder, as an app's lock screen must know.
func (f Folder) CheckSecret(secret Secret) error {
	if f.d.files == nil {
		return errNoFolder
	}
	return f.d.files.CheckSecret(secret)
}

// Wipe destroys the keys in dir, so that nothing there can ever be read, and then removes the
// device's files. It needs no secret. A program that has the folder open stops at its next call or write,
// and this one at once.
func Wipe(dir string) error {
	err := devicedir.Folder{Dir: dir}.Wipe()
	for open := range openDevices.Range {
		if d := open.(*Device); d.files != nil && d.files.Wiped() {
			err = d.Wipe()
		}
	}
	return err
}

// openDevices has each open Device as a key.
var openDevices sync.Map

// Wipe destroys the device's keys, stops it, and removes its files. Its Err is then ErrWiped.
func (d *Device) Wipe() error {
	d.stopWiped(d.destroyKeys())
	err := d.Close()
	if d.files != nil && !errors.Is(d.Err(), ErrWiped) { // it had stopped already, or the keys are still there
		return d.files.Wipe()
	}
	return err
}

// destroyKeys returns ErrWiped if it has succeeded, since an app may end as soon as it sees that.
func (d *Device) destroyKeys() error {
	if d.files == nil {
		return ErrWiped
	}
	if err := d.files.DestroyKeys(); err != nil {
		return fmt.Errorf("this device was to be wiped, and its keys could not be destroyed: %w", err)
	}
	return ErrWiped
}

// stopWiped does not wait, so it may run on the loop.
func (d *Device) stopWiped(cause error) {
	d.host.Fail(cause)
	go func() {
		<-d.started
		d.Close()
	}()
}

// Backup writes the device as it is at one moment, while it goes on running. If next is the zero
// secret, the backup has the folder's. Otherwise it has that one, and present must be the folder's.
func (f Folder) Backup(w io.Writer, present, next Secret) error {
	if f.d.files == nil {
		return errNoFolder
	}
	return f.d.files.Backup(w, present, next)
}

// WithBackup opens the backup at a path while use runs. Its Lock tells what secret it needs.
func WithBackup(path string, use func(*Backup) error) error { return devicedir.WithBackup(path, use) }

// Restore makes the device of a backup in dir. That must hold no device, or this one without its mail, and then
// keeps its roster if that is the newer. The secret is the backup's, and becomes the folder's unless that has one.
// The device that was backed up must never run again.
func Restore(dir string, backup *Backup, secret Secret) error {
	return devicedir.Folder{Dir: dir, Secret: secret}.Restore(backup)
}

// describe adds what the protocol's part of a device does not know.
func (f Folder) describe(s *Status) {
	s.Protection = Unprotected.String()
	if f.d.files == nil {
		return
	}
	s.Protection = f.d.files.Protection().String()
	s.Damage = f.d.damage()
}

// obeyWipe runs on the loop. The order is one that an enroller has signed.
func (d *Device) obeyWipe() {
	if d.core.Status().Wiped && d.host.Err() == nil {
		d.stopWiped(d.destroyKeys())
	}
}
