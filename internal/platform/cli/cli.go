// Package cli is what the programs share: parsing a command line, exit statuses, reading the
// files that people name, and writing for people and for scripts. It links no network code.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"tideline.example/driftwood/internal/platform/text"
)

// Exit statuses.
const (
	Done      = 0
	Failed    = 1
	WrongCall = 2
	Expired   = 3 // refused because the roster has expired
	TimedOut  = 4 // with the work still queued
	Unknown   = 5 // the work may have been stored, or not
)

type exitError struct {
	status int
	error
}

func (e exitError) Unwrap() error { return e.error }

// WithStatus makes an error end the program with a status other than Failed.
func WithStatus(status int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{status, err}
}

// Usagef reports a wrong call.
func Usagef(format string, args ...any) error {
	return WithStatus(WrongCall, fmt.Errorf(format, args...))
}

// Main runs the command that the process's arguments select in a kong grammar, and exits. A
// command is a struct with a Run method, and a Help method that returns an Example. Run may
// take a context.Context, which is never cancelled, and whatever the options bind.
func Main(name, description string, grammar any, options ...kong.Option) {
	os.Exit(Run(name, description, grammar, os.Args[1:], options...))
}

// Run is Main for given arguments, and returns the exit status.
func Run(name, description string, grammar any, args []string, options ...kong.Option) int {
	defer flushOutputs()
	parser := kong.Must(grammar, append([]kong.Option{
		kong.Name(name),
		kong.Description(description),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, WrapUpperBound: 100}),
		kong.Vars{"version": name + " " + version()},
		kong.Embed(new(struct {
			Version kong.VersionFlag `help:"Print the program's version."`
		})),
		durationsInDays, exactStrings, exactPaths,
		kong.BindTo(context.Background(), (*context.Context)(nil)),
	}, options...)...)
	var command *kong.Context
	args, err := gather(parser.Model.Node, args)
	if err == nil {
		command, err = parser.Parse(args)
	}
	if err != nil {
		var parsing *kong.ParseError
		called := name
		if errors.As(err, &parsing) && parsing.Context.Selected() != nil {
			called += " " + parsing.Context.Selected().Path()
		} else if parsing != nil && len(args) == 0 {
			parser.Stdout = os.Stderr
			parsing.Context.PrintUsage(false)
			return WrongCall
		}
		err = Usagef("%w\nRun '%s --help' to see how to call it.", err, called)
	} else if err = finish(command.Run()); err == nil {
		return Done
	}
	for line := range strings.SplitSeq(name+": "+err.Error(), "\n") {
		fmt.Fprintln(Stderr, text.Safe(line))
	}
	exit := exitError{status: Failed}
	errors.As(err, &exit)
	return exit.status
}

// Then is what a command returns to go on once the parser's memory can be freed.
type Then func() error

func (Then) Error() string { return "the command has not finished" }

func finish(err error) error {
	if rest, ok := errors.AsType[Then](err); ok {
		return rest()
	}
	return err
}

// Example formats command lines for a Help method.
func Example(lines ...string) string { return "Example:\n\n    " + strings.Join(lines, "\n    ") }

// UntilStopped returns a context that ends at the first signal to stop. A second one kills.
func UntilStopped(ctx context.Context) context.Context {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}
