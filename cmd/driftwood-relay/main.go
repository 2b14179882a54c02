// Driftwood-relay stores and forwards sealed messages as one seat of a cell.
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/relay/daemon"
	"tideline.example/driftwood/roster"
)

type commands struct {
	Init     initCommand     `cmd:"" help:"Make a relay's folder and key, and print its public key."`
	Run      runCommand      `cmd:"" help:"Run the relay until it is stopped."`
	Merge    mergeCommand    `cmd:"" help:"Add the mail of another of this relay's disks to its store."`
	Firewall firewallCommand `cmd:"" help:"Print nftables rules that put a relay's own devices first in an overload."`
}

func (commands) Help() string { return initCommand{}.Help() }

func main() {
	cli.Main("driftwood-relay", "A Driftwood relay stores and forwards sealed messages.", new(commands),
		kong.Vars{"dir": cli.DefaultDir("driftwood-relay")})
}

type folder struct {
	Dir string `default:"${dir}" placeholder:"DIR" help:"The relay's folder (default: ${default})."`
}

type initCommand struct {
	folder
	Name    string   `required:"" placeholder:"NAME" help:"The relay's name in the roster, such as c01-a."`
	Address []string `required:"" placeholder:"HOST:PORT" help:"Where devices and relays reach it. Repeat for more."`
	Out     string   `placeholder:"FILE" help:"Write the name, key and addresses here, for driftwood-root."`
	JSON    bool     `help:"Print the name, key and addresses as JSON."`
}

func (initCommand) Help() string {
	return cli.Example("driftwood-relay init --dir r1 --name c01-a --address relay1.example.org:7443 --out c01-a.relay")
}

func (c *initCommand) Run() error {
	problems := []error{roster.CheckName(c.Name)}
	for _, address := range c.Address {
		problems = append(problems, roster.CheckAddress(address))
		if ip, err := netip.ParseAddrPort(address); err == nil && ip.Addr().IsUnspecified() {
			problems = append(problems, fmt.Errorf("%s is a place to listen, and nobody can reach the relay there: give the server's public name or address", address))
		}
	}
	if err := errors.Join(problems...); err != nil {
		return cli.Usagef("%v", err)
	}
	_, keyErr := daemon.LoadKey(c.Dir)
	entry, err := daemon.Init(c.Dir, c.Name, c.Address)
	if err != nil {
		return err
	}
	if !errors.Is(keyErr, fs.ErrNotExist) {
		cli.Remarkf("%s has a key already, and keeps it. A replacement for a burned relay needs a new folder.", c.Dir)
	}
	if c.Out != "" {
		data, err := toml.Marshal(entry)
		if err == nil {
			err = cli.Output{Path: c.Out, Kind: "relay's entry", Is: isEntry}.Write(data)
		}
		if err != nil {
			return err
		}
	}
	if c.JSON {
		return cli.JSON(os.Stdout, entry)
	}
	_, err = fmt.Println(entry.Key)
	return err
}

func isEntry(file []byte) bool {
	var entry roster.Relay
	return toml.Unmarshal(file, &entry) == nil && entry.Check() == nil
}

type runCommand struct {
	folder
	Listen  string   `default:":7443" placeholder:"ADDRESS" help:"Where to accept devices and relays (default: ${default})."`
	Roster  string   `blank:"" placeholder:"FILE" help:"A roster to start from. It is needed only the first time: the newest wins."`
	Metrics string   `blank:"" placeholder:"ADDRESS" help:"Serve /metrics and /health here. Keep it off the public network."`
	Behind  []string `env:"DRIFTWOOD_BEHIND" placeholder:"ADDRESS" help:"A reverse proxy's IP address or network. It is believed when it names a caller, by the PROXY protocol or X-Forwarded-For. Repeatable."`
	JSON    bool     `help:"Log one JSON object a line."`
	Verbose bool     `help:"Log failed handshakes and other routine events too."`
}

func (runCommand) Help() string {
	return cli.Example("driftwood-relay run --dir r1 --listen :7443 --roster v1.roster --metrics 127.0.0.1:9443")
}

func (c *runCommand) Run(ctx context.Context) (err error) {
	config := daemon.Config{Dir: c.Dir, Metrics: c.Metrics, Log: cli.BecomeDaemon(c.logFormat())}
	for _, front := range c.Behind {
		network, err := parseNetwork(front)
		if err != nil {
			return cli.Usagef("--behind takes an IP address or a network, such as 127.0.0.1 or 10.0.0.0/24, not %q", front)
		}
		config.Fronts = append(config.Fronts, network)
	}
	// The service names a file that a server from a first-boot script never gets.
	_, missing := os.Stat(c.Roster)
	if c.Roster != "" && !(errors.Is(missing, fs.ErrNotExist) && daemon.NeedsNoRoster(c.Dir)) {
		bundle, err := cli.ReadRoster(c.Roster)
		if err != nil {
			return err
		}
		config.Roster = bundle.Bytes()
	}
	if config.Listener, err = live.Listen(c.Listen); err != nil {
		return fmt.Errorf("%w: choose another address with --listen", err)
	}
	config.OwnsProcess = true
	return daemon.Run(cli.UntilStopped(ctx), config)
}

func parseNetwork(text string) (netip.Prefix, error) {
	if ip, err := netip.ParseAddr(text); err == nil {
		return ip.Prefix(ip.BitLen())
	}
	return netip.ParsePrefix(text)
}

func (c *runCommand) logFormat() cli.LogFormat {
	format := cli.LogFormat{JSON: c.JSON}
	if c.Verbose {
		format.Level = slog.LevelDebug
	}
	return format
}
