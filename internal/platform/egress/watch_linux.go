package egress

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A move is several changes in a row: an address goes, another comes, and then its route.
const settleTime = 100 * time.Millisecond

// subscribe returns the kernel's news for some groups, until ctx ends.
func subscribe(ctx context.Context, groups uint32) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	news := os.NewFile(uintptr(fd), "netlink")
	if err := unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		news.Close()
		return nil, os.NewSyscallError("bind", err)
	}
	context.AfterFunc(ctx, func() { news.Close() })
	return news, nil
}

// watchSystem has look called after each burst of changes to the machine's addresses and routes.
// Android refuses this to apps, which have its own callback instead.
func watchSystem(ctx context.Context, look func()) error {
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV4_RULE | unix.RTMGRP_IPV6_IFADDR | unix.RTMGRP_IPV6_ROUTE
	news, err := subscribe(ctx, groups)
	if err != nil {
		return err
	}
	go func() {
		// That something changed is all that matters, so each message is cut to one byte.
		for settling := false; ; {
			_, err := news.Read(make([]byte, 1))
			switch {
			case errors.Is(err, os.ErrDeadlineExceeded):
				settling = false
				news.SetReadDeadline(time.Time{})
				look()
			case err != nil && !errors.Is(err, unix.ENOBUFS):
				return
			case !settling:
				settling = true
				news.SetReadDeadline(time.Now().Add(settleTime))
			}
		}
	}()
	return nil
}
