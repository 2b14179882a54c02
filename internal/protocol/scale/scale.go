// Package scale holds the switches of the lab's scale model, in which a small network stands for a large one.
//
// With a Factor of k, the network has 1/k of the relays and 1/k² of the devices. Each relay then has 1/k of its devices
// and of its capacity, and whatever a device does once for each relay is done k times.
//
// The switches make a network slower, so only the lab sets them, before its process starts a device or a relay. No flag,
// file or variable of another program reaches them. See journal/collapse-model.md.
package scale

import "tideline.example/driftwood/roster"

// Factor is k.
var Factor = 1

// Asked and Dialled are told of each visit of a sweep, so that the lab can make the k-1 others that it stands for.
var (
	Asked   = func(device string, relay *roster.Relay, rank uint64) {}
	Dialled = func(device string, relay *roster.Relay) {}
)
