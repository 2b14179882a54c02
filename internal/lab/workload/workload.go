// Package workload reads, writes and generates workloads: what people and
// failures do to a network. docs/workloads.md describes the file.
package workload

import "time"

// Seats is the number of relays in a cell.
const Seats = 3

// A Workload is a header and its steps, in order of time.
type Workload struct {
	Header
	Steps []Step
}

// Header is the first line of a workload.
type Header struct {
	Name         string `json:"workload"`
	Devices      int    `json:"devices"`
	Cells        int    `json:"cells"`
	DurationMS   int64  `json:"duration_ms"`
	RosterTTLMS  int64  `json:"roster_ttl_ms"`
	StartOffline []int  `json:"start_offline,omitempty"`
}

// Duration is how long the workload runs before it settles.
func (h Header) Duration() time.Duration { return time.Duration(h.DurationMS) * time.Millisecond }

// RosterTTL is the life of a roster whose step names no other.
func (h Header) RosterTTL() time.Duration { return time.Duration(h.RosterTTLMS) * time.Millisecond }

// Op is what a step does.
type Op string

// The operations.
const (
	Send           Op = "send"
	Offline        Op = "offline"
	Online         Op = "online"
	Link           Op = "link"
	ChangeNetwork  Op = "change_network"
	Upload         Op = "upload"
	Download       Op = "download"
	Contacts       Op = "contacts"
	Camp           Op = "camp"
	Reach          Op = "reach"
	CrashDevice    Op = "crash_device"
	DestroyDevice  Op = "destroy_device"
	SnapshotDevice Op = "snapshot_device"
	RestoreDevice  Op = "restore_device"
	Clock          Op = "clock"
	Crash          Op = "crash"
	Restart        Op = "restart"
	Snapshot       Op = "snapshot"
	Pause          Op = "pause"
	Resume         Op = "resume"
	Cut            Op = "cut"
	Heal           Op = "heal"
	Hostile        Op = "hostile"
	Burn           Op = "burn"
	ReplaceCell    Op = "replace_cell"
	AddCell        Op = "add_cell"
	RetireCell     Op = "retire_cell"
	Renew          Op = "renew"
	LoseRoot       Op = "lose_root"
	HoldRoster     Op = "hold_roster"
)

// Publishes reports whether the operation signs and publishes a roster.
func (op Op) Publishes() bool {
	switch op {
	case Burn, ReplaceCell, AddCell, RetireCell, Renew, LoseRoot:
		return true
	}
	return false
}

// Transfers reports whether the operation is another program's use of a device's link.
func (op Op) Transfers() bool { return op == Upload || op == Download }

// Modes lists what a hostile relay can do.
var Modes = []string{"freeze", "rollback", "forge", "drop", "withhold", "tamper", "replay", "reorder", "delete", "slow", "flood"}

// A Step is one line after the header.
type Step struct {
	T  float64 // milliseconds from the start
	Op Op

	From, To, Size int // of a send
	Attachment     int // its size, or 0 for none
	Post           int // one more than the number that the sends of a post share, or 0

	// Args is nil in a send and in no other step, which keeps millions of sends small.
	*Args
}

// At is when the step is due, from the start.
func (s Step) At() time.Duration { return time.Duration(s.T * float64(time.Millisecond)) }

// NeedsPackets reports whether only links that carry IP packets can carry out the step.
func (s Step) NeedsPackets() bool {
	return s.Op == ChangeNetwork || s.Op.Transfers() || s.Op == Link && (s.Loss > 0 || s.JitterMS > 0 || s.QueueMS > 0 || s.MTU > 0)
}

// Args holds the fields of every operation but send. A nil list was left out,
// which is not the same as an empty one.
type Args struct {
	Devices    Devices  `json:"devices,omitzero"`
	Relay      *Relay   `json:"relay,omitzero"`
	Cell       *Cell    `json:"cell,omitzero"`
	As         string   `json:"as,omitzero"`
	RTTMS      float64  `json:"rtt_ms,omitzero"`
	Kbit       float64  `json:"kbit,omitzero"` // 0: no limit
	Loss       float64  `json:"loss,omitzero"`
	FadeMS     float64  `json:"fade_ms,omitzero"`
	JitterMS   float64  `json:"jitter_ms,omitzero"`
	QueueMS    float64  `json:"queue_ms,omitzero"`
	MTU        int      `json:"mtu,omitzero"`
	Bytes      int      `json:"bytes,omitzero"`
	Relays     []Relay  `json:"relays,omitzero"`
	Except     []Relay  `json:"except,omitzero"`
	Mirror     *bool    `json:"mirror,omitzero"`
	Neighbours Devices  `json:"neighbours,omitzero"`
	Courier    bool     `json:"courier,omitzero"`
	DownMS     int64    `json:"down_ms,omitzero"`
	When       string   `json:"when,omitzero"` // "", "now" or "saved"
	OffsetMS   int64    `json:"offset_ms,omitzero"`
	Disk       string   `json:"disk,omitzero"` // "", "kept", "empty" or "old"
	CutFrom    string   `json:"from,omitzero"` // "", "all", "relays" or "devices"
	Modes      []string `json:"modes,omitzero"`
	KeepLinks  bool     `json:"keep_links,omitzero"`
	Destroy    *bool    `json:"destroy,omitzero"`
	ForMS      int64    `json:"for_ms,omitzero"`
	TTLMS      int64    `json:"ttl_ms,omitzero"`
	Via        []Relay  `json:"via,omitzero"`
	After      string   `json:"after,omitzero"` // "" or "settled"
}

// ReachesAll reports whether a reach step lifts the limits of an earlier one.
func (a *Args) ReachesAll() bool { return a.Relays == nil && a.Mirror == nil && a.Neighbours.IsZero() }

// ReachesMirror reports whether the devices of a reach step reach the mirror.
func (a *Args) ReachesMirror() bool { return a.ReachesAll() || a.Mirror != nil && *a.Mirror }

// Destroys reports whether a burn step destroys the old relay.
func (a *Args) Destroys() bool { return a.Destroy == nil || *a.Destroy }

// Sends counts the workload's sends, whose ids run from 0 in order.
func (w *Workload) Sends() int {
	n := 0
	for _, s := range w.Steps {
		if s.Op == Send {
			n++
		}
	}
	return n
}
