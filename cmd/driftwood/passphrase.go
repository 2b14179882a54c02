package main

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/keyfile"
)

type passphraseCommand struct {
	folder
	NewPassphraseFile string `xor:"new" type:"path" placeholder:"FILE" help:"Read the new passphrase from the first line of this file instead of asking."`
	KeyStore          bool   `xor:"new" help:"Use the system's key store in place of a passphrase."`
	None              bool   `xor:"new" help:"Leave the folder unprotected."`
}

func (passphraseCommand) Help() string {
	return cli.Example("driftwood passphrase", "driftwood passphrase --passphrase-file old.txt --new-passphrase-file new.txt")
}

func (c *passphraseCommand) Run(ctx context.Context) error {
	dir, err := c.path()
	if err != nil {
		return err
	}
	if err := cli.CheckOwner(dir); err != nil { // the change writes most of the files afresh
		return err
	}
	old, err := device.LockOf(dir)
	if err != nil {
		return err
	}
	present, err := c.secretFor(old, "this device, as it is now")
	if err == nil {
		err = device.CheckSecret(dir, present)
	}
	if err != nil {
		return err
	}
	next, err := c.nextSecret()
	if err != nil {
		return err
	}
	err = devicedir.Folder{Dir: dir, Secret: present, OnUpgrade: remarkOnUpgrade}.Protect(next)
	if errors.Is(err, device.ErrInUse) {
		err = c.use(ctx, share.Disk, func(client *localapi.Client) error {
			return client.Stream(ctx, http.MethodPost, "/v1/passphrase", localapi.SecretsOf(present, next), nil)
		})
	}
	if err != nil {
		return err
	}
	forgetKey(old)
	switch {
	case c.None:
		cli.Remarkf("The folder is now unprotected.")
	case c.KeyStore:
		cli.Remarkf("The system's key store now protects the folder.")
	default:
		cli.Remarkf("The passphrase is set. Nobody can recover it: without it, this device has to be replaced.")
	}
	return nil
}

func (c *passphraseCommand) nextSecret() (device.Secret, error) {
	switch {
	case c.None:
		return device.Secret{}, nil
	case c.KeyStore:
		return newKeyInStore()
	}
	return newPassphrase(c.NewPassphraseFile, "this device from now on")
}

func newPassphrase(file, what string) (device.Secret, error) {
	if file == "" && !cli.Attended() {
		return device.Secret{}, cli.Usagef("there is no terminal to ask for the new passphrase on: pass --new-passphrase-file")
	}
	passphrase, err := (&keyfile.Flags{PassphraseFile: file}).AskNew(what)
	secret := device.Secret{Passphrase: passphrase.Text}
	return secret, cmp.Or(err, secret.Check())
}
