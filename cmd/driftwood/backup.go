package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type backupCommand struct {
	folder
	Out               string `required:"" type:"path" placeholder:"FILE" help:"Where to write the backup. It replaces only a backup of this device."`
	NewPassphraseFile string `type:"path" placeholder:"FILE" help:"Give the backup the passphrase in this file, and not the folder's."`
}

func (backupCommand) Help() string { return cli.Example("driftwood backup --out hq.backup") }

func (c *backupCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.Out); err == nil && device.WithBackup(c.Out, func(*device.Backup) error { return nil }) != nil {
		return fmt.Errorf("%s exists and is not a backup, so it is not overwritten: choose another name", c.Out)
	}
	dir, err := c.path()
	if err != nil {
		return err
	}
	lock, err := device.LockOf(dir)
	if err != nil {
		return err
	}
	var present, next device.Secret
	// A key store's key stays on this machine, and a backup must open on another.
	if c.NewPassphraseFile != "" || lock.Protection == device.ByKey {
		if present, err = c.secretFor(lock, "this device"); err != nil {
			return err
		}
		if next, err = newPassphrase(c.NewPassphraseFile, "the backup"); err != nil {
			return err
		}
	}
	ctx = cli.UntilStopped(ctx) // so that the draft is removed
	kept, err := devicedir.SaveBackup(c.Out, next, func(draft *os.File) error {
		err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
			if err := draft.Truncate(0); err != nil {
				return err
			}
			return client.Backup(ctx, localapi.SecretsOf(present, next), io.NewOffsetWriter(draft, 0))
		})
		if err != nil {
			return err
		}
		return c.checkEarlier(draft.Name(), present, next)
	})
	if kept != "" {
		cli.Remarkf("The earlier backup may hold mail that this device has lost since, so it is kept as %s. Delete that once you need nothing from it.", kept)
	}
	if err == nil && lock.Protection == device.Unprotected && next.Passphrase == "" {
		cli.Remarkf("This backup has no passphrase, so whoever has it can be this device. --new-passphrase-file gives it one.")
	}
	return err
}

// checkEarlier refuses to replace what may be the only backup of another device.
func (c *backupCommand) checkEarlier(draft string, secrets ...device.Secret) error {
	if _, err := os.Stat(c.Out); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return device.WithBackup(c.Out, func(earlier *device.Backup) error {
		return device.WithBackup(draft, func(next *device.Backup) error {
			if !devicedir.OfOneDevice(earlier, next, secrets...) {
				return fmt.Errorf("%s may be another device's backup, so it is not overwritten: move it away, or choose another name", c.Out)
			}
			return nil
		})
	})
}

type restoreCommand struct {
	folder
	Backup string `arg:"" type:"path" help:"A file that 'driftwood backup' wrote."`
}

func (restoreCommand) Help() string { return cli.Example("driftwood restore hq.backup") }

func (c *restoreCommand) Run() error {
	dir, err := c.path()
	if err != nil {
		return err
	}
	return device.WithBackup(c.Backup, func(backup *device.Backup) error {
		secret, err := c.secretFor(backup.Lock(), "the backup")
		if err == nil {
			err = device.Restore(dir, backup, secret)
		}
		if err != nil {
			return err
		}
		if backup.Check() != nil {
			cli.Remarkf("The backup is damaged. What is sound has been restored, and 'driftwood inbox' names what is lost.")
		}
		status, err := offlineStatus(dir, secret)
		if aside, _ := os.ReadDir(filepath.Join(dir, devicedir.AsideDir)); len(aside) > 0 {
			cli.Remarkf("The long texts and attachments of the earlier mail.db are kept in %s. Delete that folder if you will never put that mail.db back.", filepath.Join(dir, devicedir.AsideDir))
		}
		if err != nil && device.CheckSecret(dir, secret) != nil {
			cli.Remarkf("The folder keeps its own passphrase or key. Before it connects, see what it will send with 'driftwood outbox --undelivered'.")
		} else if err != nil {
			return fmt.Errorf("the device is restored, but does not start: %w", err)
		}
		if status.Undelivered > 0 {
			cli.Remarkf("Messages that were not delivered when the backup was made: %d. They go when this device connects, unless its relays know that you have cancelled them since. 'driftwood outbox --undelivered' lists them.", status.Undelivered)
		}
		cli.Remarkf("The device is restored. 'driftwood inbox', 'outbox', 'read' and 'search' show its mail without connecting.")
		cli.Remarkf("If it was revoked with --wipe, use only those, and without --follow: a command that connects would erase this folder.")
		if status.Ways.Only && !status.Ways.Cautious {
			cli.Remarkf("It will connect only through its bridges, as it was told to. If they have changed since, ask your operator for its present link, and run 'driftwood bridge add'.")
		} else if status.Ways.Only {
			cli.Remarkf("It will connect only through its bridges, in case it was told to after the backup. Ask your operator for its present link, and run 'driftwood bridge add'.")
			cli.Remarkf("If you know that it was never told so, 'driftwood bridge direct' lets it call the relays directly.")
		} else {
			cli.Remarkf("If it was told after the backup to use only bridges, run 'driftwood bridge add' with a link from your operator before it connects.")
		}
		cli.Remarkf("If it is to take over, make sure that the one that was backed up never runs again, and then run 'driftwood run'.")
		return nil
	})
}

func offlineStatus(dir string, secret device.Secret) (device.Status, error) {
	d, err := openOffline(dir, secret)
	if err != nil {
		return device.Status{}, err
	}
	status, err := d.Status()
	return status, errors.Join(err, d.Close())
}
