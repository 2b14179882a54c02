// Command driftwood-ops publishes rosters, shows the network's state and enrols devices.
package main

import (
	"fmt"
	"time"

	"github.com/alecthomas/kong"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

type commands struct {
	Publish  publishCommand  `cmd:"" group:"Network" help:"Hand a signed roster to the relays and mirrors."`
	Status   statusCommand   `cmd:"" group:"Network" help:"Show each relay, and what is safe to burn or destroy."`
	Devices  devicesCommand  `cmd:"" group:"Network" help:"Show which roster and release each device was last seen with."`
	Evidence evidenceCommand `cmd:"" group:"Network" help:"After a burn, show when each device took its roster, and whose mailboxes the relay held."`
	Console  consoleCommand  `cmd:"" group:"Network" help:"Watch the network on a local web page."`
	Monitor  monitorCommand  `cmd:"" group:"Network" help:"Export for Prometheus what devices can reach."`
	Mirror   mirrorCommand   `cmd:"" group:"Network" help:"Serve the newest roster over HTTP."`

	Gate    gateCommand    `cmd:"" group:"Bridges" help:"Connect those who come through bridges to the relays."`
	Bridges bridgesCommand `cmd:"" group:"Bridges" help:"Keep devices in touch when the relays' addresses are blocked."`

	Servers serversCommand `cmd:"" group:"Servers" help:"Write each server's first-boot script, from an inventory."`
	Plan    planCommand    `cmd:"" group:"Servers" help:"Fetch the new servers' keys, and write the plan for the signer."`

	Enroller    enrollerCommand    `cmd:"" group:"Enrolment" help:"Create an enroller, or print its public key again."`
	Enrol       enrolCommand       `cmd:"" group:"Enrolment" aliases:"enroll" help:"Answer devices' requests with passes."`
	Sync        syncCommand        `cmd:"" group:"Enrolment" help:"Invite, rename and revoke people as an HR export says, after a preview."`
	Invite      inviteCommand      `cmd:"" group:"Enrolment" help:"Make one-use invitations from a staff list."`
	Redeem      redeemCommand      `cmd:"" group:"Enrolment" help:"Stay online and enrol the devices that present an invitation."`
	AddDevice   addDeviceCommand   `cmd:"" group:"Enrolment" help:"Invite another device for a person who has one."`
	Duty        dutyCommand        `cmd:"" group:"Enrolment" help:"Set or print the duty addresses that people's calls for help go to."`
	Directory   directoryCommand   `cmd:"" group:"Enrolment" help:"Set or print the name whose devices find colleagues for everyone."`
	Invitations invitationsCommand `cmd:"" group:"Enrolment" help:"Show which invitations have been used."`
	Names       namesCommand       `cmd:"" group:"Enrolment" help:"Sign the display names in a staff list, or change them."`
	Revoke      revokeCommand      `cmd:"" group:"Enrolment" help:"Cut off a lost device, and withdraw its name's invitations."`
	Withdraw    withdrawCommand    `cmd:"" group:"Enrolment" help:"Withdraw a name's invitations, and leave its device alone."`
	Revocations revocationsCommand `cmd:"" group:"Enrolment" help:"List the revocations and replacements, with when and by which enroller."`
	Leavers     leaversCommand     `cmd:"" group:"Enrolment" help:"Show who is enrolled or invited but not in a staff list, and revoke them."`
	Republish   republishCommand   `cmd:"" group:"Enrolment" help:"Give the relays every card in the enroller's ledger again."`
	Adopt       adoptCommand       `cmd:"" group:"Enrolment" help:"Take over from a retired or disowned enroller, without touching any device."`
}

func (commands) Help() string {
	return cli.Example("driftwood-ops publish --wait v48.roster", "driftwood-ops status --roster v48.roster")
}

func main() {
	cli.Main("driftwood-ops", "Operate a Driftwood network.", new(commands), kong.Vars{
		"patience": ops.DefaultPatience.String(), "desk": cli.DefaultDir("driftwood-ops"), "mirror": cli.DefaultDir("driftwood-mirror"), "gate": cli.DefaultDir("driftwood-gate"),
	})
}

// relayFlags is for every command that talks to relays.
type relayFlags struct {
	Patience time.Duration `default:"${patience}" env:"DRIFTWOOD_PATIENCE" help:"The timeout for one exchange with a relay. Raise it on a slow link."`
}

func (f relayFlags) client() ops.Client { return ops.Client{Patience: max(f.Patience, 0)} }

// rosterFlag is where a command starts from.
type rosterFlag struct {
	Roster string `required:"" placeholder:"FILE" help:"A roster of the network. If relays hold another one, that is used."`
}

func (f rosterFlag) read() (*roster.Bundle, error) { return cli.ReadRoster(f.Roster) }

type jsonFlag struct {
	JSON bool `help:"Print one JSON object a line."`
}

// print writes one result, as the object or as the line of text.
func (f jsonFlag) print(object any, format string, args ...any) error {
	if f.JSON {
		return cli.JSON(cli.Stdout, object)
	}
	_, err := fmt.Fprintf(cli.Stdout, format+"\n", args...)
	return err
}

// count writes "1 card" or "2 cards".
func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
