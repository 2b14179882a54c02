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
