package report

import (
	"errors"
	"fmt"
)

// A WayKind says what carries a device's links to the relays. It is empty while the device has none.
type WayKind string

// The kinds of way.
const (
	Direct WayKind = "direct"
	Bridge WayKind = "bridge"
	Lender WayKind = "lender" // a neighbour that lends its link
)

// A Way names a bridge only by its place in the deal, so that a log or a report gives none away.
type Way struct {
	Kind   WayKind
	Bridge int // from 1; zero for the other kinds
}

func (w Way) String() string {
	if w.Kind == Bridge {
		return fmt.Sprint("bridge ", w.Bridge)
	}
	return string(w.Kind)
}

// Ways says how a device reaches the relays, and what it could turn to.
type Ways struct {
	Way     Way    // of its best link
	Bridges int    // how many its deal has
	Serial  uint64 // of that deal
	Only    bool   // it never calls a relay or a mirror directly
	Blocked bool   // it has tried all its bridges, and has no link

	Cautious    bool // Only holds just because the device was restored, so its user may end it
	Unheeded    bool // its deal asks for another mode, which from that enroller needs a link that its user gives it
	LoanRefused bool // it has no link, and a lender says that its share is used up or that it is full
}

// A BridgeState describes one bridge of a device's deal, without its secret path.
type BridgeState struct {
	Site    string // its host, and any port
	Links   int    // that are open through it
	Problem string // why the last call to it failed, if one has
}

// A DealReply is a device's word on a deal that forbids or allows direct calls.
type DealReply string

// The replies. A device of release 5.0.0 gives none.
const (
	NoReply  DealReply = ""
	ReplyDue DealReply = "due"      // it has replied to another, and so will to this
	Heeded   DealReply = "heeded"   // it is in that mode
	Unheeded DealReply = "unheeded" // it has kept the mode that it had
)

// ErrOldDeal refuses a deal that the device's own has replaced.
var ErrOldDeal = errors.New("this device already has newer bridges than those of the link, and keeps them")

// ErrBridgesOnly refuses the leave to call relays directly of a user who has not been warned.
var ErrBridgesOnly = errors.New("this device was told to use only bridges, since one direct call can show a watcher both it and them. If you accept that, run: driftwood bridge direct --anyway")
