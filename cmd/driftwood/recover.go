package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type recoverCommand struct {
	folder
	format
	Backup               string `arg:"" type:"path" help:"A backup of the phone that this one replaces."`
	BackupPassphraseFile string `type:"path" placeholder:"FILE" help:"Read the backup's passphrase from this file instead of asking."`
}

func (recoverCommand) Help() string {
	return "Relays keep a lost phone's mail for a roster's longest life. Its backup has the keys, which this device does not keep.\n\n" +
		cli.Example("driftwood recover old-phone.backup")
}

func (c *recoverCommand) Run(ctx context.Context) error {
	var secret device.Secret
	err := device.WithBackup(c.Backup, func(backup *device.Backup) (err error) {
		var former folder
		former.PassphraseFile = c.BackupPassphraseFile
		secret, err = former.secretFor(backup.Lock(), "the backup")
		return err
	})
	if err != nil {
		return err
	}
	request, _ := json.Marshal(localapi.Recovery{Backup: c.Backup, Passphrase: secret.Passphrase, Key: secret.Key})
	var found device.Recovered
	err = c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		found, err = localapi.One[device.Recovered](ctx, client, http.MethodPost, "/v1/recover", request)
		return err
	})
	switch {
	case err != nil:
		return err
	case c.JSON:
		err = cli.JSON(os.Stdout, found)
	default:
		_, err = fmt.Printf("Messages recovered: %d. Their attachments come while this device runs.\n", found.Taken)
	}
	if found.Unopened > 0 {
		err = errors.Join(err, fmt.Errorf("%d more could not be opened: another backup of that phone may have their keys", found.Unopened))
	}
	if found.Incomplete > 0 {
		err = errors.Join(err, fmt.Errorf("%d more are long texts that the relays do not have whole, as when a sender gives one up: no backup can help", found.Incomplete))
	}
	if found.Unconfirmed > 0 {
		err = errors.Join(err, fmt.Errorf("%d more were at one relay only, and so were not taken: try again in a few minutes", found.Unconfirmed))
	}
	if found.Unsure {
		err = errors.Join(err, errors.New("relays that are out of reach may have more: try again when they are back"))
	}
	return err
}
