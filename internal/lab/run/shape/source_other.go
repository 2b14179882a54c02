//go:build !linux

package shape

import (
	"net/netip"
	"syscall"
)

func From(netip.Addr) []byte { return nil }

func choosePortLater(string, string, syscall.RawConn) error { return nil }
