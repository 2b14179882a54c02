package egress

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"
)

// watchAdverts has heard called with each option of a router's advertisement that the kernel leaves to programs.
func watchAdverts(ctx context.Context, heard func(option []byte)) error {
	listenForAdverts(ctx, heard)
	news, err := subscribe(ctx, 1<<(unix.RTNLGRP_ND_USEROPT-1))
	if err != nil {
		return err
	}
	go func() {
		for buffer := make([]byte, 4<<10); ; {
			n, err := news.Read(buffer)
			if err != nil && !errors.Is(err, unix.ENOBUFS) {
				return
			}
			messages, _ := syscall.ParseNetlinkMessage(buffer[:n])
			for _, m := range messages {
				if m.Header.Type == unix.RTM_NEWNDUSEROPT && len(m.Data) > unix.SizeofNdUseroptmsg {
					heard(m.Data[unix.SizeofNdUseroptmsg:])
				}
			}
		}
	}()
	return nil
}

// listenForAdverts also hears those that the kernel ignores, as NetworkManager and systemd-networkd tell it to.
// That takes a privilege.
func listenForAdverts(ctx context.Context, heard func(option []byte)) {
	conn, err := icmp.ListenPacket("ip6:ipv6-icmp", "::")
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	var only ipv6.ICMPFilter
	only.SetAll(true)
	only.Accept(ipv6.ICMPTypeRouterAdvertisement)
	packets := conn.IPv6PacketConn()
	packets.SetICMPFilter(&only)
	packets.SetControlMessage(ipv6.FlagHopLimit, true)
	go func() {
		for buffer := make([]byte, 4<<10); ; {
			n, control, from, err := packets.ReadFrom(buffer)
			if err != nil {
				return
			}
			// Only a neighbour can send from a link-local address with no hop spent (RFC 4861, section 6.1.2).
			if router, ok := from.(*net.IPAddr); ok && router.IP.IsLinkLocalUnicast() && control != nil && control.HopLimit == 255 {
				eachOption(buffer[:n], heard)
			}
		}
	}()
}

func eachOption(advert []byte, visit func(option []byte)) {
	const header, unit = 16, 8
	if len(advert) < header || advert[0] != byte(ipv6.ICMPTypeRouterAdvertisement) {
		return
	}
	for rest := advert[header:]; len(rest) >= unit && rest[1] > 0; rest = rest[min(unit*int(rest[1]), len(rest)):] {
		visit(rest)
	}
}

// solicitAdverts asks the routers to advertise now. That takes a privilege, and without it they do so in their own time.
func solicitAdverts() {
	conn, err := icmp.ListenPacket("ip6:ipv6-icmp", "::")
	if err != nil {
		return
	}
	defer conn.Close()
	conn.IPv6PacketConn().SetMulticastHopLimit(255)
	solicitation := []byte{byte(ipv6.ICMPTypeRouterSolicitation), 7: 0}
	interfaces, _ := net.Interfaces()
	for _, each := range interfaces {
		conn.WriteTo(solicitation, &net.IPAddr{IP: net.IPv6linklocalallrouters, Zone: each.Name})
	}
}
