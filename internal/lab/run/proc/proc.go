// Package proc starts, stops and measures the lab's child processes, and makes sure that none
// outlives the lab. It works on Linux only.
package proc

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"tideline.example/driftwood/internal/lab/run/netns"
)

// A Spec says what to start.
type Spec struct {
	Args      []string
	Dir       string           // empty: that of the lab
	Env       []string         // added to the lab's own
	Output    *os.File         // takes standard output and standard error
	Cores     []int            // nil: those of the lab
	Namespace *netns.Namespace // nil: that of the lab
}

// A Process is a child. It holds one end of a socket, as its descriptor 3, which carries short
// lines both ways and whose closing tells each side that the other is gone.
type Process struct {
	cmd         *exec.Cmd
	control     *os.File
	ready, done chan struct{}
}

// Usage is what a process has used.
type Usage struct {
	CPU          time.Duration
	RSS, PeakRSS int64
}

// Start starts a child.
func Start(spec Spec) (*Process, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd := exec.Command(spec.Args[0], spec.Args[1:]...)
	cmd.Dir = spec.Dir
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = append(os.Environ(), spec.Env...), spec.Output, spec.Output, []*os.File{theirs}
	if err := spawn(cmd, spec); err != nil {
		ours.Close()
		return nil, err
	}
	p := &Process{cmd: cmd, control: ours, ready: make(chan struct{}), done: make(chan struct{})}
	go p.watch()
	return p, nil
}

// watch waits on the socket rather than for the process, which would take a thread a child.
func (p *Process) watch() {
	if n, _ := p.control.Read(make([]byte, 1)); n > 0 {
		close(p.ready)
		io.Copy(io.Discard, p.control)
	}
	p.cmd.Wait()
	p.control.Close()
	close(p.done)
}

// Ready is closed when the child calls Parent.Ready.
func (p *Process) Ready() <-chan struct{} { return p.ready }

// Done is closed when the child has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// PID is the child's process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// State says how the child ended, once it is done.
func (p *Process) State() *os.ProcessState { return p.cmd.ProcessState }

// Tell sends the child a line, if it is still there.
func (p *Process) Tell(line string) { fmt.Fprintln(p.control, line) }

// Kill ends the child without warning, and waits until it is gone.
func (p *Process) Kill() {
	p.cmd.Process.Kill()
	<-p.done
}

// Parent is a child's view of the lab.
type Parent struct{ control *os.File }

// Attach calls hear with each line that the lab sends, and ends the process when the lab is gone.
func Attach(hear func(line string)) Parent {
	control := inherited()
	go func() {
		for lines := bufio.NewScanner(control); lines.Scan(); {
			hear(lines.Text())
		}
		os.Exit(1)
	}()
	return Parent{control}
}

// Ready tells the lab that the child has finished starting.
func (p Parent) Ready() { p.control.Write([]byte{'\n'}) }
