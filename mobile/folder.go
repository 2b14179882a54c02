package mobile

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
)

// A Folder is where a device lives, with the secret that protects it.
type Folder struct {
	dir        string
	secret     device.Secret
	bridgeLink string
}

// NewFolder takes a key of at least 16 random bytes, which the app keeps in the system's key store.
// A folder that has no protection yet gets this key when it is first used.
func NewFolder(dir string, key []byte) *Folder {
	return &Folder{dir: dir, secret: device.Secret{Key: bytes.Clone(key)}} // the bindings lend it only for the call
}

// NewFolderWithPassphrase takes a passphrase. A folder that has no protection yet gets it from
// CreateKeys, Join and JoinByInvitation.
func NewFolderWithPassphrase(dir, passphrase string) *Folder {
	return &Folder{dir: dir, secret: device.Secret{Passphrase: passphrase}}
}

func (f *Folder) options() device.Options {
	return device.Options{Secret: f.secret, Proxy: currentProxy(), BridgeLink: f.bridgeLink}
}

// CreateKeys makes a device's keys, and returns the request to take to an enroller.
func (f *Folder) CreateKeys(name string) ([]byte, error) {
	return device.InitWith(f.dir, name, f.options())
}

// Join stores a pass. The fingerprint is the network's, and must come from the operator by another way.
func (f *Folder) Join(pass []byte, fingerprint string) error {
	return device.JoinWith(f.dir, pass, fingerprint, f.options())
}

// JoinByInvitation makes a device's keys and joins, with the text of an invitation's QR code.
func (f *Folder) JoinByInvitation(invitation string, deadline int64) error {
	ctx, cancel := until(deadline)
	defer cancel()
	return device.JoinByInvitationWith(ctx, f.dir, invitation, "", f.options())
}

// Open runs the device until Close. If gossipListen is not empty, neighbours can swap rosters with
// it on that address.
func (f *Folder) Open(gossipListen string) (*Device, error) {
	options := f.options()
	options.GossipListen = gossipListen
	d, err := device.Open(f.dir, options)
	if err != nil {
		return nil, err
	}
	return &Device{device: d}, nil
}

// Accepts reports whether this secret is the folder's.
func (f *Folder) Accepts() (bool, error) {
	err := device.CheckSecret(f.dir, f.secret)
	if errors.Is(err, device.ErrWrongSecret) || errors.Is(err, device.ErrLocked) {
		return false, nil
	}
	return err == nil, err
}

// Restore makes the device of a backup here. The secret must be the backup's.
func (f *Folder) Restore(backupPath string) error {
	return device.WithBackup(backupPath, func(b *device.Backup) error { return device.Restore(f.dir, b, f.secret) })
}

// Wipe destroys the keys and the mail in dir. It needs no secret.
func Wipe(dir string) error { return device.Wipe(dir) }

// Wipe stops the device, and destroys its keys and its mail.
func (d *Device) Wipe() error { return d.device.Wipe() }

// Wiped reports whether the device has stopped for a wipe, which its operator may have ordered.
func (d *Device) Wiped() bool { return errors.Is(d.device.Err(), device.ErrWiped) }

// Protect gives the device's folder the secret of next, in place of that of present.
func (d *Device) Protect(present, next *Folder) error {
	return d.device.Folder().Protect(present.secret, next.secret)
}

// Backup writes the running device to a new file, under a passphrase. Present has the folder's secret.
func (d *Device) Backup(path string, present *Folder, passphrase string) error {
	if _, err := os.Lstat(path); err == nil {
		return &os.PathError{Op: "write", Path: path, Err: os.ErrExist}
	}
	next := device.Secret{Passphrase: passphrase}
	_, err := devicedir.SaveBackup(path, next, func(draft *os.File) error { return d.device.Folder().Backup(draft, present.secret, next) })
	return err
}

// SendExpiring is Send for a message that both devices erase so many milliseconds after its delivery.
func (d *Device) SendExpiring(to string, body []byte, key string, expiresIn int64) (*Outgoing, error) {
	if expiresIn <= 0 || expiresIn > int64(device.LongestLife/time.Millisecond) {
		return nil, device.ErrBadLife
	}
	terms := device.Terms{Key: key, ExpiresIn: time.Duration(expiresIn) * time.Millisecond}
	return outgoing(d.device.SendCheckedWith(context.Background(), to, body, terms, time.Minute))
}

// DeleteOutgoing erases a sent message. One that has left still arrives. It fails with the code undelivered if any text has to stay.
func (d *Device) DeleteOutgoing(pos int64) error {
	return d.device.DeleteSent(context.Background(), uint64(pos))
}

// DeleteConversation takes a name or a team's id. Messages that are still to be delivered stay.
func (d *Device) DeleteConversation(name string) error {
	return d.device.Conversations().Delete(context.Background(), name)
}
