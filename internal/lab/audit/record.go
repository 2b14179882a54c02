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
	begun     = "begun"     // Devices: all the scenario's folders. Seats: each device's first cell
	up        = "up"        // a process was started
	resumed   = "resumed"   // after a pause
	down      = "down"      // it was killed or paused. Text
	did       = "did"       // a chore is done. Text
	volume    = "volume"    // a relay's was taken away or put back. State (the step)
	destroyed = "destroyed" // its folder is gone
	inherited = "inherited" // an heir's folder is ready
	erased    = "erased"    // a phone stopped by itself, as a wiped one does. Code (the exit status of an attempt to read it)
	trouble   = "trouble"   // a program ended by itself, or gave an error that nothing explains. Text

	sending   = "sending"   // before the call, for each recipient. Peer, Seq, Sum, Size, Team, Files, Brief
	answered  = "answered"  // Peer, Seq, Version, and either ID and Pos or Code
	called    = "called"    // all its answers are noted. Seq
	noRoom    = "no_room"   // the call failed on a full disk, and is made again. Text
	repeated  = "repeated"  // the same call again. Peer, Seq, ID, Pos, Code
	misused   = "misused"   // the same id with another body. Seq, Code
	cancelled = "cancelled" // before and after the call. Seq, State
	progress  = "progress"  // an outbox entry changed. ID, Peer, State, Relays
	relisted  = "relisted"  // an outbox entry, as listed when the daemon has just started. ID, Peer, State
	received  = "received"  // Peer, Pos, ID, Sum, Late, NewKey, Team, Expires, Size (attachments)
	deleted   = "deleted"   // before and after the call. Pos, State
	reread    = "reread"    // a deleted message's parts were asked for. Pos, Text (a call that gave one)
	declined  = "declined"  // the same, for a message's first attachment
	status    = "status"    // Began, Version, Cell, CanSend, Relays, Sockets, Pos (inbox), Seq (outbox), State (an alarm)
	exported  = "exported"  // the roster that a device holds. Sum
	offered   = "offered"   // it was handed an old or altered roster. Text, Code

	finalInbox  = "final_inbox"  // as received
	finalFile   = "final_file"   // Pos, Seq (its index), State, Sum
	finalOutbox = "final_outbox" // ID, Peer, State
	gap         = "gap"          // Peer
	finished    = "finished"     // a device's final listings are whole. Began, Version

	published = "published" // Version, Sum, Expires, Seats
	givenUp   = "given_up"  // a whole cell is written off. Cell, Version (of the roster that replaces it)
	revoking  = "revoking"  // before the command. Text (the role)
	revoked   = "revoked"   // it succeeded. Relays: the one that did not confirm
	blundered = "blundered" // a command that must be refused. State (the step), Code (the exit status), Text
	verdicts  = "verdicts"  // Began, Version, Relays: those whose cells were safe to burn
	healthy   = "healthy"   // at the end, every cell was safe to burn
	searched  = "searched"  // a folder. Size (bytes), Text (a file with part of a body), Code (what a relay set aside as damaged), State (a disk of it is not merged)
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
	Cursor  string            `json:"cursor,omitzero"`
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
	Team    string            `json:"team,omitzero"`
	Files   []string          `json:"files,omitzero"` // their sums
	Brief   bool              `json:"brief,omitzero"` // it is to expire
	Late    bool              `json:"late,omitzero"`
	NewKey  bool              `json:"new_key,omitzero"`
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
