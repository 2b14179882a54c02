//go:build linux

package webtest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"tideline.example/driftwood/internal/testkit/browsertest"
)

// The size of a small phone's screen.
const width, height = 360, 700

// A Browser has one profile, which outlasts a kill.
type Browser struct {
	t       testing.TB
	Profile string
	launch  func(*Browser) (newTab func() driver, hangUp func())

	temporary string
	process   *exec.Cmd
	newTab    func() driver
	hangUp    func()
}

// A driver is one tab of a browser.
type driver interface {
	// evaluate awaits an expression whose value is a string.
	evaluate(expression string) (string, error)
	navigate(url string) error
}

func newBrowser(t testing.TB, launch func(*Browser) (func() driver, func())) *Browser {
	b := &Browser{t: t, Profile: t.TempDir(), temporary: browsertest.TempDir(t), launch: launch}
	t.Cleanup(b.Kill)
	return b
}

func find(t testing.TB, names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatalf("CI needs %s", names[0])
	}
	t.Skipf("this test needs %s on PATH", names[0])
	return ""
}

// own makes a command's processes a group, so that they can be stopped together, and keeps their files in the profile.
func (b *Browser) own(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Env = append(os.Environ(), "HOME="+b.Profile, "TMPDIR="+b.temporary, "XDG_CONFIG_HOME=", "XDG_CACHE_HOME=")
	b.process = command
}

// Tab starts the browser if it is not running, and opens an empty tab.
func (b *Browser) Tab() *Tab {
	if b.process == nil {
		b.newTab, b.hangUp = b.launch(b)
	}
	return &Tab{t: b.t, Browser: b, driver: b.newTab()}
}

// Signal reaches all of the browser's processes.
func (b *Browser) Signal(signal syscall.Signal) { syscall.Kill(-b.process.Process.Pid, signal) }

// Kill ends the browser with no warning, as a phone does that wants its memory.
func (b *Browser) Kill() {
	if b.process == nil || b.process.Process == nil {
		return
	}
	b.Signal(syscall.SIGKILL)
	for len(b.Processes()) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
	if b.hangUp != nil {
		b.hangUp()
	}
	b.process = nil
}

// Processes returns the folders in /proc of the browser's live processes.
func (b *Browser) Processes() (folders []string) {
	all, _ := filepath.Glob("/proc/[0-9]*")
	for _, folder := range all {
		stat, _ := os.ReadFile(folder + "/stat")
		const state, group = 0, 2
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) > group && string(fields[group]) == strconv.Itoa(b.process.Process.Pid) && string(fields[state]) != "Z" {
			folders = append(folders, folder)
		}
	}
	return folders
}

func quote(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(text)
}
