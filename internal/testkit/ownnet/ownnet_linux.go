// Package ownnet gives a test a network namespace of its own, without root.
package ownnet

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const mark = "IN_OWN_NETWORK"

// Inside reports whether this process is one that Enter has started.
func Inside() bool { return os.Getenv(mark) != "" }

// Enter runs a top-level test again in a namespace that has only loopback, and reports whether this is that run.
// That run also has the given variables in its environment.
func Enter(t *testing.T, variables ...string) bool {
	if Inside() {
		loopback, err := netlink.LinkByName("lo")
		if err == nil {
			err = netlink.LinkSetUp(loopback)
		}
		if err != nil {
			t.Fatal(err)
		}
		return true
	}
	child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	for _, variable := range os.Environ() {
		// No proxy can be reached from there.
		if name, _, _ := strings.Cut(variable, "="); !strings.HasSuffix(strings.ToLower(name), "_proxy") {
			child.Env = append(child.Env, variable)
		}
	}
	child.Env = append(append(child.Env, variables...), mark+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNET, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
	out, err := child.CombinedOutput()
	switch {
	case child.Process == nil:
		t.Skip("this machine allows no user namespace:", err)
	case err != nil:
		t.Fatalf("%v: %s", err, out)
	case strings.Contains(string(out), "--- SKIP: "+t.Name()+" "):
		t.Skipf("%s", out)
	}
	return false
}
