package radio

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"tideline.example/driftwood/internal/lab/run/netns"
)

const interfaceName = "radio0"

func newTUN(address netip.Addr, congestionControl string, queue int) (*tun, error) {
	namespace, err := netns.New()
	if err != nil {
		return nil, err
	}
	t := &tun{namespace: namespace}
	err = namespace.Do(func() error {
		// The interface outlives its file and goes with the namespace. The kernel removes those in
		// batches, and would otherwise hold up every network change on the machine for each one.
		device := &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: interfaceName},
			Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, Queues: 1,
		}
		if err := netlink.LinkAdd(device); err != nil {
			return fmt.Errorf("making a TUN interface: %w", err)
		}
		t.file = device.Fds[0]
		err := errors.Join(
			netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}),
			netlink.LinkSetTxQLen(device, queue),
			netlink.AddrAdd(device, alone(address)),
			netlink.LinkSetUp(device),
		)
		if err != nil {
			return err
		}
		// Every connection that takes the route, dialled or accepted, gets its congestion control.
		everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
		route := &netlink.Route{LinkIndex: device.Index, Dst: everywhere, Scope: netlink.SCOPE_LINK, Congctl: congestionControl}
		if err := netlink.RouteAdd(route); err != nil {
			return fmt.Errorf("this kernel takes no route with the congestion control %q: %w", congestionControl, err)
		}
		return nil
	})
	if err != nil {
		t.close()
		return nil, err
	}
	return t, nil
}

// readdress adds the new address first, since the route would go with the last one.
func (t *tun) readdress(old, fresh netip.Addr) error {
	return t.namespace.Do(func() error {
		device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: interfaceName}}
		return errors.Join(netlink.AddrAdd(device, alone(fresh)), netlink.AddrDel(device, alone(old)))
	})
}

func alone(address netip.Addr) *netlink.Addr {
	return &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}
}

// enlargeBuffers goes past the limit that SetReadBuffer silently keeps to.
func enlargeBuffers(socket *net.UDPConn, size int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) {
		failure = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, size),
		)
	})
	return errors.Join(err, os.NewSyscallError("setsockopt", failure))
}

func newTAP(namespace *netns.Namespace, name string) (*os.File, error) {
	device := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP, Flags: netlink.TUNTAP_NO_PI, Queues: 1}
	if err := namespace.Do(func() error { return netlink.LinkAdd(device) }); err != nil {
		return nil, fmt.Errorf("making a TAP interface: %w", err)
	}
	return device.Fds[0], nil
}
