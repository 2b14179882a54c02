package playground

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"tideline.example/driftwood/internal/lab/run/proc"
)

var shipped = []string{"driftwood", "driftwood-relay", "driftwood-root", "driftwood-ops"}

// The programs print each of these on a line of its own.
var (
	link = regexp.MustCompile(`(?m)^http://\S+/$`)
	key  = regexp.MustCompile(`(?m)^\S{32,}$`)
)

// HasPrograms reports whether a folder holds all four shipped programs.
func HasPrograms(dir string) bool {
	for _, name := range shipped {
		if _, err := exec.LookPath(filepath.Join(dir, name)); err != nil {
			return false
		}
	}
	return true
}

// Build compiles the shipped programs into a folder, from the checkout that the caller runs in.
func Build(ctx context.Context, dir string) error {
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", dir)
	for _, name := range shipped {
		build.Args = append(build.Args, "tideline.example/driftwood/cmd/"+name)
	}
	build.Env = append(os.Environ(), "GOTMPDIR="+dir) // an interrupted build does not tidy up
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	return nil
}

// A program is a shipped one that was started in the network's folder.
type program struct {
	*proc.Process
	line string
	log  string
}

// start leaves a command running until the network is closed. The line is split at its spaces, and the rest is not.
func (n *Network) start(line string, rest ...string) (*program, error) {
	log, err := os.CreateTemp(n.path("logs"), "")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := append(strings.Fields(line), rest...)
	args[0] = filepath.Join(n.programs, args[0])
	process, err := proc.Start(proc.Spec{Args: args, Dir: n.dir, Output: log})
	if err != nil {
		return nil, err
	}
	n.started = append(n.started, process)
	return &program{process, line, log.Name()}, nil
}

// run carries out commands in turn, and returns what the last one printed.
func (n *Network) run(ctx context.Context, lines ...string) (printed string, err error) {
	for _, line := range lines {
		p, err := n.start(line)
		if err != nil {
			return "", err
		}
		if err := p.wait(ctx); err != nil {
			return "", err
		}
		printed = p.printed()
	}
	return printed, nil
}

// makeKey runs a command, and returns the key or the fingerprint that it prints.
func (n *Network) makeKey(ctx context.Context, line string) (string, error) {
	printed, err := n.run(ctx, line)
	return key.FindString(printed), err
}

// startPage starts a command that serves a page, and returns its link.
func (n *Network) startPage(ctx context.Context, line string) (string, error) {
	p, err := n.start(line)
	if err != nil {
		return "", err
	}
	for !link.MatchString(p.printed()) {
		select {
		case <-ctx.Done():
			return "", ctx.Err()
		case <-p.Done():
			return "", p.failure()
		case <-time.After(pollEvery):
		}
	}
	return link.FindString(p.printed()), nil
}

func (p *program) wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-p.Done():
	}
	if !p.State().Success() {
		return p.failure()
	}
	return nil
}

func (p *program) ended() bool {
	select {
	case <-p.Done():
		return true
	default:
		return false
	}
}

func (p *program) printed() string {
	text, _ := os.ReadFile(p.log)
	return strings.TrimSpace(string(text))
}

func (p *program) failure() error {
	return fmt.Errorf("%s: %s\n%s", p.line, p.State(), p.printed())
}
