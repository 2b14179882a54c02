// Package history reads and writes the record of a run. It knows nothing of
// the protocol. docs/workloads.md describes the file.
package history

import (
	"crypto/sha256"
	"encoding/hex"

	"tideline.example/driftwood/internal/lab/workload"
)

// Kind says what happened, and which of an event's fields are in use.
type Kind string

// The events that every history has.
const (
	Send       Kind = "send"       // ID, From, To, Due, Size, Sum; perhaps Attachment, AttachmentSum
	Accepted   Kind = "accepted"   // ID; if known, Pos in the outbox
	Refused    Kind = "refused"    // ID, Why
	Saved      Kind = "saved"      // ID, Relays
	Received   Kind = "received"   // ID, From, To, Sum, Pos
	Attachment Kind = "attachment" // ID, To, Sum: it is whole
	Published  Kind = "published"  // Version, Sum, Expires, Burned; if known, Cells and Homes
	Roster     Kind = "roster"     // Device, Version, Sum
	Wrote      Kind = "wrote"      // Device, Relay
	Settled    Kind = "settled"    // Version
	Start      Kind = "start"      // if known, Header
	Step       Kind = "step"       // Step
	End        Kind = "end"
)

// The events that a history may have. They let the checker judge more.
const (
	Delivered Kind = "delivered" // ID: the sender is told that the recipient has it
	Up        Kind = "up"        // Device: it has started; its first event at each start
	Destroyed Kind = "destroyed" // Device: it has been killed for good
	Status    Kind = "status"    // Device, CanSend, CutOff, Connected: at each start and change
	Gap       Kind = "gap"       // Device, From: it reports mail that a restore has cost it
	Gone      Kind = "gone"      // Relay: a removed relay is destroyed, since the system calls that safe
	Settling  Kind = "settling"  // the workload is over, and links and clocks are restored
	Skew      Kind = "skew"      // Host, Offset: how far a machine's clock is from the others'
	Machine   Kind = "machine"   // Host, Hardware
	Used      Kind = "used"      // Host, Usage
)

// WhyExpired is the reason for a refusal because the roster has expired.
const WhyExpired = "expired"

// An Event is one line of a history. Times are Unix microseconds.
type Event struct {
	Kind Kind  `json:"ev"`
	At   int64 `json:"at"`

	ID     int      `json:"id"`
	From   int      `json:"from"`
	To     int      `json:"to"`
	Due    int64    `json:"due"`
	Size   int      `json:"size"`
	Sum    string   `json:"sum"`
	Why    string   `json:"why"`
	Relays []string `json:"relays"`
	Pos    uint64   `json:"pos"`

	Attachment    int    `json:"attachment"` // its size
	AttachmentSum string `json:"attachment_sum"`

	Device    int    `json:"device"`
	Relay     string `json:"relay"`
	CanSend   bool   `json:"can_send"`
	CutOff    bool   `json:"cut_off"`
	Connected int    `json:"connected"` // how many relays

	Version uint64     `json:"version"`
	Expires int64      `json:"expires"`
	Burned  []string   `json:"burned"`
	Cells   [][]string `json:"cells"` // relays by cell number and seat; a retired cell is empty
	Homes   []int      `json:"homes"` // cell number by device

	Host   string `json:"host"`
	Offset int64  `json:"offset"`

	Hardware *Hardware `json:"hardware"`
	Usage    *Usage    `json:"usage"`

	Header *workload.Header `json:"header"`
	Step   *Done            `json:"-"`
}

// Done is a step as it was carried out.
type Done struct {
	Step workload.Step `json:"-"`
	Resolved
}

// Resolved says whom a step's references meant at the time.
type Resolved struct {
	RelayName     string   `json:"relay_name,omitzero"`     // "relay"; in a burn, the old one
	DeviceList    []int    `json:"device_list,omitzero"`    // "devices"
	RelayNames    []string `json:"relay_names,omitzero"`    // "relays"; for a step on a cell, the relays that it had
	NeighbourList []int    `json:"neighbour_list,omitzero"` // "neighbours"
	ViaNames      []string `json:"via_names,omitzero"`      // "via"
}

// Sum returns the sum of a body, as send and received events give it.
func Sum(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:8])
}
