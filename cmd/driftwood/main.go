// Driftwood is a field device: the daemon, its commands and its chat page.
package main

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
)

type commands struct {
	Init     initCommand     `cmd:"" help:"Make this device's keys, and a request for the enroller."`
	Join     joinCommand     `cmd:"" help:"Join a network, with a pass or an invitation."`
	Daemon   runCommand      `cmd:"" name:"run" help:"Stay connected, and serve the local API and the chat page."`
	Open     openCommand     `cmd:"" help:"Show the chat page in the browser, and run the device if it does not run yet."`
	Send     sendCommand     `cmd:"" help:"Send a message to one name, a team or a list."`
	Inbox    inboxCommand    `cmd:"" help:"Print the messages that have arrived."`
	Delete   deleteCommand   `cmd:"" help:"Erase messages from the inbox or the outbox."`
	Outbox   outboxCommand   `cmd:"" help:"Print how far each sent message has come."`
	Cancel   cancelCommand   `cmd:"" help:"Take back a message that has not left this device."`
	Contacts contactsCommand `cmd:"" help:"Print the names that this device knows, and whose key has changed."`
	Find     findCommand     `cmd:"" help:"Find a colleague in the staff directory, by name, job or station."`
	Status   statusCommand   `cmd:"" help:"Print the device's roster and connections."`
	Doctor   doctorCommand   `cmd:"" help:"Find out why messages do not move, and what to do."`
	Bridge   bridgeCommand   `cmd:"" help:"Print or replace the bridges that get this device past a block."`
	Camp     campCommand     `cmd:"" help:"Start, join or leave a camp, whose members exchange mail with no internet."`
	Roster   rosterCommand   `cmd:"" help:"Carry a roster by hand."`
	Pouches  pouchesCommand  `cmd:"" help:"Carry mail on a stick, between a camp and a device that is online."`

	Sos           sosCommand           `cmd:"" help:"Call your duty desk for help."`
	Calls         callsCommand         `cmd:"" help:"Print the calls for help, or as a dispatcher take or close one."`
	Rollcall      rollCallCommand      `cmd:"" help:"Ask many people whether they are safe, or answer."`
	Team          teamCommand          `cmd:"" help:"Set, list, accept or leave teams."`
	Conversations conversationsCommand `cmd:"" help:"Print the conversations, the newest first, with what is unread."`
	Read          readCommand          `cmd:"" help:"Print the end of one conversation, both ways, and mark it read."`
	Secrecy       secrecyCommand       `cmd:"" help:"Say whether a conversation has forward secrecy yet, or why not."`
	Search        searchCommand        `cmd:"" help:"Print the messages that have some words in them."`
	Draft         draftCommand         `cmd:"" help:"Keep or print a conversation's draft."`
	Block         blockCommand         `cmd:"" help:"Hide a person's mail, or print who is blocked."`
	Timer         timerCommand         `cmd:"" help:"Set or print after how long a conversation's messages disappear."`

	Directory  directoryCommand  `cmd:"" help:"On a device of the staff directory, load the list that it answers from."`
	Passphrase passphraseCommand `cmd:"" help:"Set or change what locks this device's folder."`
	Backup     backupCommand     `cmd:"" help:"Write this device to one file, even while it runs."`
	Restore    restoreCommand    `cmd:"" help:"Make a device from its backup."`
	Recover    recoverCommand    `cmd:"" help:"Fetch the mail that waited for a lost phone, with its backup."`
	Upgrade    upgradeCommand    `cmd:"" help:"Upgrade a folder of an earlier release."`
	Wipe       wipeCommand       `cmd:"" help:"Destroy this device's keys and mail, at once and for good."`
}

func main() {
	cli.Main("driftwood", "Sends and receives messages on a Driftwood network.\n\n"+
		cli.Example(`driftwood send bilal "Road north is open"`, "driftwood inbox --follow"), new(commands))
}

// folder is the flags that every command takes.
type folder struct {
	Dir            string `env:"DRIFTWOOD_DIR" placeholder:"DIR" help:"The device's folder. The default is 'driftwood' in the user's configuration folder."`
	PassphraseFile string `env:"DRIFTWOOD_PASSPHRASE_FILE" type:"path" placeholder:"FILE" help:"Read the device's passphrase from the first line of this file instead of asking."`

	FetchLimit byteSize `env:"DRIFTWOOD_FETCH_LIMIT" placeholder:"SIZE" help:"On a metered link, put off the attachments that are larger than this, such as 200kB, and spend fewer bytes while idle. 'driftwood inbox --save' still fetches one."`

	secret  device.Secret // kept, because a pipe can be read only once
	entered string
}

func (f *folder) path() (string, error) {
	if f.entered != "" {
		return f.entered, nil
	}
	if f.Dir != "" {
		return kong.ExpandPath(f.Dir), nil
	}
	config, err := os.UserConfigDir()
	if err != nil {
		return "", cli.Usagef("there is no default folder, so give --dir: %v", err)
	}
	return filepath.Join(config, "driftwood"), nil
}

// enter makes the folder the current directory, as package share needs. Flags of type "path"
// are absolute by then.
func (f *folder) enter() error {
	dir, err := f.path()
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	f.entered = dir
	return os.Chdir(dir)
}

// use runs work on the device, perhaps more than once.
func (f *folder) use(ctx context.Context, need share.Need, work func(*localapi.Client) error) error {
	if need == share.Network {
		work = remarkingOnProxy(ctx, remarkingOnMismatch(ctx, work))
	}
	return f.unlocking(func(options device.Options) error { return share.Use(ctx, need, options, work) })
}

// optionsWith is where every command's options start, so that none upgrades a folder in silence.
func optionsWith(secret device.Secret) device.Options {
	return device.Options{Secret: secret, OnUpgrade: remarkOnUpgrade}
}

func remarkOnUpgrade() {
	cli.Remarkf("This folder was of an earlier release, and has been upgraded. Earlier releases can no longer open it, and its mail moves only through upgraded relays.")
}

func openOffline(dir string, secret device.Secret) (*device.Device, error) {
	options := optionsWith(secret)
	options.Offline = true
	return device.Open(dir, options)
}

// remarkingOnMismatch says why no mail has moved, if the relays run another release.
func remarkingOnMismatch(ctx context.Context, work func(*localapi.Client) error) func(*localapi.Client) error {
	return func(client *localapi.Client) error {
		err := work(client)
		if status, _ := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil); status.Mismatch {
			cli.Remarkf("%s", status.Warning)
		}
		return err
	}
}

type format struct {
	JSON bool `help:"Print one JSON object a line."`
}

// remarkIfSlow explains a wait that lasts, unless it is stopped first.
func remarkIfSlow(format string, args ...any) (stop func() bool) {
	return time.AfterFunc(4*time.Second, func() { cli.Remarkf(format, args...) }).Stop
}
