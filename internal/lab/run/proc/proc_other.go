//go:build !linux

package proc

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

var errNeedsLinux = errors.New("the lab starts networks only on Linux; use a Linux machine, container or WSL")

func socketPair() (ours, theirs *os.File, err error) { return nil, nil, errNeedsLinux }
func inherited() *os.File                            { return nil }
func spawn(*exec.Cmd, Spec) error                    { return errNeedsLinux }

func Cores() ([]int, error)           { return nil, errNeedsLinux }
func OwnUsage() Usage                 { return Usage{} }
func Confine([]int) error             { return errNeedsLinux }
func Map(string, int) ([]byte, error) { return nil, errNeedsLinux }

func (p *Process) Pause()       {}
func (p *Process) Resume()      {}
func (p *Process) Usage() Usage { return Usage{} }
func (p *Process) PSS() int64   { return 0 }

type Alarm struct{}

func NewAlarm() (*Alarm, error)             { return nil, errNeedsLinux }
func (a *Alarm) SleepUntil(time.Time) error { return errNeedsLinux }
