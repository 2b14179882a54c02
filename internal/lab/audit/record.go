//go:build linux

package main

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"time"

	"tideline.example/driftwood/internal/lab/jsonl"
)

// The kinds of record, with the fields that each has beside Kind, At and Who.
const (
	begun     = "begun"     // Devices: all that the scenario has
	up        = "up"        // a process was started
	down      = "down"      // it was killed or paused. Text
	destroyed = "destroyed" // its folder is gone
	trouble   = "trouble"   // a program ended by itself, or gave an error that nothing explains. Text

	sending  = "sending"  // before the call. Peer, Seq, Sum, Size
	answered = "answered" // Seq, Version, and either ID and Pos or Code
	noRoom   = "no_room"  // the call failed on a full disk, and is made again. Text
	repeated = "repeated" // the same call again. Seq, ID, Pos, Code
	misused  = "misused"  // the same id with another body. Seq, Code
	progress = "progress" // an outbox entry changed. ID, State, Relays
	relisted = "relisted" // an outbox entry, as listed when the daemon has just started. ID, State
	received = "received" // Peer, Pos, ID, Sum
	status   = "status"   // Began, Version, Cell, CanSend, Relays, Sockets, Pos (inbox), Seq (outbox)
	exported = "exported" // the roster that a device holds. Sum
	offered  = "offered"  // it was handed an old or altered roster. Text, Code

	finalInbox  = "final_inbox"  // as received
	finalOutbox = "final_outbox" // ID, State
	finished    = "finished"     // a device's final listings are whole. Version, Size (gaps)

	published = "published" // Version, Sum, Expires, Seats
	healthy   = "healthy"   // at the end, every cell was safe to burn
	searched  = "searched"  // a relay's disk. Size (bytes), Text (a file with part of a body), Code (what it set aside as damaged)
)

// A record is one thing that was done or seen. At is when it was written down.
type record struct {
	Kind    string            `json:"kind"`
	At      time.Time         `json:"at"`
	Who     string            `json:"who,omitzero"`
	Began   time.Time         `json:"began,omitzero"`
	Peer    string            `json:"peer,omitzero"`
	Seq     int               `json:"seq,omitzero"`
	Pos     int               `json:"pos,omitzero"`
	ID      string            `json:"id,omitzero"`
	Sum     string            `json:"sum,omitzero"`
	Size    int               `json:"size,omitzero"`
	State   string            `json:"state,omitzero"`
	Code    string            `json:"code,omitzero"`
	Text    string            `json:"text,omitzero"`
	Version uint64            `json:"version,omitzero"`
	Cell    string            `json:"cell,omitzero"`
	CanSend bool              `json:"can_send,omitzero"`
	Relays  []string          `json:"relays,omitzero"`
	Sockets []string          `json:"sockets,omitzero"`
	Expires time.Time         `json:"expires,omitzero"`
	Seats   map[string]string `json:"seats,omitzero"` // relay: cell
	Devices []string          `json:"devices,omitzero"`
}

func sum(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:10])
}

func readRecords(file io.Reader) (all []record, err error) {
	err = jsonl.Scan(file, func(line []byte, r *record) error { return json.Unmarshal(line, r) },
		func(r *record) error { all = append(all, *r); return nil })
	return all, err
}
