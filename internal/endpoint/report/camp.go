package report

import (
	"time"
)

// Camp is how a device stands in its camp.
type Camp struct {
	Joined  bool
	Members int // others whose adverts it hears
	Linked  int // members that it has a link to now
	Lenders int // those of them that have offered it their uplinks

	// AwaitsOwners says that mail has come which this device cannot tell from a repeat, since it is new or was restored.
	// That mail waits until two of its home relays have answered, over a link or in a pouch.
	AwaitsOwners bool
	// AwaitsClocks says that mail for a member waits until two clocks call the roster current.
	AwaitsClocks bool
}

// A Place is where a queued message has gone. None of them makes it saved.
type Place uint8

const (
	NotCarried    Place = iota
	WithNeighbour       // its recipient's device has it, and cannot take it yet
	WithCourier
	AtRelays // by their replies to a pouch
	// WithTwoRelays says that two of its recipient's relays have given receipts. It is saved once the device has made sure
	// that no newer roster burns them.
	WithTwoRelays
)

// Whereabouts says where a queued message is, and since when by this device's clock.
type Whereabouts struct {
	Place Place
	Since time.Time
}

// String is empty for a message that has not been carried.
func (w Whereabouts) String() string {
	if w.Place == NotCarried {
		return ""
	}
	words := [...]string{WithNeighbour: "waiting at its recipient's device since ", WithCourier: "with a courier since ", AtRelays: "relays had it at ",
		WithTwoRelays: "two relays have had it since "}
	return words[w.Place] + w.Since.Local().Format("15:04")
}
