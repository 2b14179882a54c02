// Command driftwood-root is the offline signer. It links no network code.
package main

import (
	"github.com/alecthomas/kong"

	"tideline.example/driftwood/internal/platform/cli"
)

type commands struct {
	Keygen  keygenCommand  `cmd:"" help:"Make a successor key, and print its fingerprint."`
	Init    initCommand    `cmd:"" help:"Start a network: make its root key, and print the network's fingerprint."`
	Sign    signCommand    `cmd:"" help:"Sign the roster that a plan describes."`
	Renew   renewCommand   `cmd:"" help:"Sign the last roster again, with a new expiry."`
	Burn    burnCommand    `cmd:"" help:"Replace relays, or a whole cell."`
	Spare   spareCommand   `cmd:"" help:"Add spares, which wait to replace burned relays, or list them."`
	Site    siteCommand    `cmd:"" help:"Sign a release of the web app, and write the static site that serves it."`
	Show    showCommand    `cmd:"" help:"Verify a roster file and print what it says."`
	CatchUp catchUpCommand `cmd:"" help:"Bring a signer that was restored from a backup up to the newest published roster."`
	Succeed succeedCommand `cmd:"" help:"Replace a lost, stolen or old root key."`
	Approve approveCommand `cmd:"" help:"Sign a proposed succession with one successor key."`
	Drill   drillCommand   `cmd:"" help:"Prove that a stored successor key still works."`

	Passphrase passphraseCommand `cmd:"" help:"Change the passphrase of the root key, or of a successor key."`
}

type folder struct {
	Dir string `default:"${dir}" placeholder:"DIR" help:"The signer's folder (default: ${dir})."`
}

func main() {
	description := "Signs the rosters of a Driftwood network. Run it on a machine that is offline.\n\n" +
		cli.Example("driftwood-root burn --dir root c01-b --out v48.roster")
	cli.Main("driftwood-root", description, new(commands), kong.Vars{"dir": cli.DefaultDir("driftwood-root"), "app": packagedApp()})
}
