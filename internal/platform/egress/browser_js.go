package egress

import "context"

// A browser shows no sockets and no routes. Its page tells the device when the network has changed.

func setSegmentSize(uintptr, int, bool) {}

func watchSystem(context.Context, func()) error { return nil }
