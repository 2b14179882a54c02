//go:build !linux

package radio

import (
	"errors"
	"net"
	"net/netip"
	"os"

	"tideline.example/driftwood/internal/lab/run/netns"
)

var errNeedsLinux = errors.New("only Linux has network namespaces")

func newTUN(netip.Addr, string, int) (*tun, error)      { return nil, errNeedsLinux }
func (t *tun) readdress(old, fresh netip.Addr) error    { return errNeedsLinux }
func enlargeBuffers(*net.UDPConn, int) error            { return errNeedsLinux }
func newTAP(*netns.Namespace, string) (*os.File, error) { return nil, errNeedsLinux }
