package ingress

import "tideline.example/driftwood/internal/relay/node"

// sawEarlier reports whether the relay saw a name's device before a new cell took its mailbox. Until the
// device next connects, no other relay can say when it was last seen.
func (in *Ingress) sawEarlier(name string) bool {
	device, has := in.cards.PresentDevice(name)
	return has && in.node.Store.Get(device.Row(node.SightingTable)) != nil
}
