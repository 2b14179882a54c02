package doctor

import (
	"fmt"

	"tideline.example/driftwood/device"
)

const askForBridges = "ask your operator for a new bridge link, by any other channel, and run 'driftwood bridge add LINK'."

// indirect reports whether the device's links take a way that the probes, which are direct, say nothing of.
func (e Evidence) indirect() bool {
	return e.Status.BridgesOnly || (e.Status.Way != "" && e.Status.Way != device.Direct)
}

// way says in a sentence how such a device is connected. It names no bridge, since people pass a diagnosis on.
func (e Evidence) way() string {
	switch e.Status.Way {
	case device.ByBridge:
		return fmt.Sprintf("This device is on a bridge (number %d of its %d), through which it reaches %d relays.", e.Status.Bridge, e.Status.Bridges, len(e.Status.Connected))
	case device.ByLender:
		return fmt.Sprintf("This device reaches %d relays over the link that a neighbour lends.", len(e.Status.Connected))
	}
	return "This device may use only its bridges, so no relay or mirror was called directly."
}

func (e Evidence) bridgesBlocked() *Finding {
	return &Finding{"bridges_blocked", "No relay can be reached, even through this device's bridges. Either there is no network, or they are all blocked.",
		"Check the Wi-Fi, mobile data or satellite link. If other sites work, try another network, or " + askForBridges}
}
