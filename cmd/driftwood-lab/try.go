package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"tideline.example/driftwood/internal/lab/playground"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/web"
)

type tryCmd struct {
	Web bool `help:"Also serve the web app, with an invitation to it. This needs a checkout, and Go."`
}

func (tryCmd) Help() string {
	return "It runs the four programs that lie beside this one, or else builds them from the checkout that you are in.\n\n" +
		cli.Example("driftwood-lab try")
}

const tryCommands = `Type one of these here:

  burn %-9[1]s replace that relay, or any other, while the chat goes on
  kill %-9[1]s crash it
  status         list the relays
  quit           stop, and delete everything; so does Ctrl-C
`

func (c tryCmd) Run(ctx context.Context) error {
	// Closing the terminal, or a pipe, must leave as little behind as Ctrl-C does.
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	defer stop()
	// The settings of the user's real device are not meant for these.
	for _, setting := range os.Environ() {
		name, _, _ := strings.Cut(setting, "=")
		if strings.HasPrefix(name, "DRIFTWOOD_") {
			os.Unsetenv(name)
		}
	}
	dir, err := os.MkdirTemp("", "driftwood-try-")
	if err != nil {
		return err
	}
	err = c.tryIn(ctx, dir)
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func (c tryCmd) tryIn(ctx context.Context, dir string) error {
	programs, err := findPrograms(ctx, dir)
	if err != nil {
		return err
	}
	app := filepath.Join(dir, "app")
	if c.Web {
		cli.Remarkf("Building the web app.")
		if err := web.Build(ctx, app); err != nil {
			return fmt.Errorf("run this in a checkout of Driftwood: %w", err)
		}
	}
	cli.Remarkf("Starting two cells of three relays, a spare and two devices, in %s", dir)
	network := playground.New(dir, programs)
	defer network.Close()
	invitation, err := c.start(ctx, network, app)
	if err != nil {
		return err
	}
	fmt.Fprintf(cli.Stdout, "\nOpen these in a browser on this machine:\n\n")
	for _, name := range []string{playground.Amina, playground.Chen} {
		fmt.Fprintf(cli.Stdout, "  %-14s %s\n", name+"'s chat", network.Chats[name])
	}
	if c.Web {
		fmt.Fprintf(cli.Stdout, "  %-14s %s\n", playground.Farah+"'s app", invitation)
	}
	fmt.Fprintf(cli.Stdout, "  the console    %s\n\n", network.Console)
	fmt.Fprintf(cli.Stdout, tryCommands, network.Relays()[0])

	typed := typedLines()
	for {
		fmt.Fprint(cli.Stdout, "\n> ")
		select {
		case <-ctx.Done():
			fmt.Fprintln(cli.Stdout)
			return nil
		case line := <-typed:
			command, relay, _ := strings.Cut(line, " ")
			if command == "quit" || command == "exit" {
				return nil
			}
			if err := obey(ctx, network, command, relay); err != nil && ctx.Err() == nil {
				cli.Remarkf("%v", err)
			}
		}
	}
}

// start returns the link that invites a third person to the web app, if that was asked for.
func (c tryCmd) start(ctx context.Context, network *playground.Network, app string) (invitation string, err error) {
	if !c.Web {
		return "", network.Start(ctx)
	}
	if err := network.OpenSite(); err != nil {
		return "", err
	}
	if err := network.StartRelays(ctx); err != nil {
		return "", err
	}
	if err := network.Release(ctx, app); err != nil {
		return "", err
	}
	if err := network.StartPages(ctx); err != nil {
		return "", err
	}
	if err := network.StartDesk(); err != nil {
		return "", err
	}
	return network.Invite(ctx, playground.Farah, "--web")
}

// findPrograms returns the folder of the shipped programs. It builds any that it needs under scratch.
func findPrograms(ctx context.Context, scratch string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if playground.HasPrograms(filepath.Dir(self)) {
		return filepath.Dir(self), nil
	}
	built, err := filepath.Abs(filepath.Join(scratch, "bin"))
	if err != nil {
		return "", err
	}
	if err := os.Mkdir(built, 0o700); err != nil {
		return "", err
	}
	cli.Remarkf("Building the programs.")
	if err := playground.Build(ctx, built); err != nil {
		return "", fmt.Errorf("run this in a checkout of Driftwood, or put its four programs into %s: %w", filepath.Dir(self), err)
	}
	return built, nil
}

// typedLines gives each line in lower case, with single spaces. It is never closed, so the
// network stays up when there is no terminal.
func typedLines() <-chan string {
	typed := make(chan string)
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			typed <- strings.Join(strings.Fields(strings.ToLower(lines.Text())), " ")
		}
	}()
	return typed
}

func obey(ctx context.Context, network *playground.Network, command, relay string) error {
	if relay == "" {
		relay = network.Relays()[0]
	}
	switch command {
	case "burn":
		return network.Burn(ctx, relay, cli.Stdout)
	case "kill":
		if err := network.Kill(relay); err != nil {
			return err
		}
		fmt.Fprintf(cli.Stdout, "%[1]s is dead, and its cell works on with two relays. To replace it, type: burn %[1]s\n", relay)
	case "status":
		status, err := network.Status(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(cli.Stdout, status)
	default:
		fmt.Fprintf(cli.Stdout, tryCommands, network.Relays()[0])
	}
	return nil
}
