// Package host declares the world as protocol code sees it. The relay and the device are state
// machines with no sockets, disks or clocks of their own, so the same code runs on a real
// machine and in a seeded simulation.
//
// A host runs one callback at a time, to completion: "the loop". Every method in this package
// is called on the loop unless it says otherwise, none blocks, and none calls back before it
// has returned.
package host

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A Machine is protocol code, driven by what happens on its links.
type Machine interface {
	// Opened reports a link, dialled or accepted, whose peer has proved its key.
	Opened(Link)
	// Received hands over a frame, which the machine may keep.
	Received(Link, wire.Frame)
	// Closed reports a link that broke or a dial that failed. It never follows Link.Close.
	Closed(Link, error)
}

// A Host gives a machine time, chance and a network.
type Host interface {
	// Now is the time since some fixed moment. It never runs back, and it counts sleep.
	Now() time.Duration
	// Clock reads the clocks that decide whether a roster has expired.
	Clock() Reading
	// After runs f on the loop once d has passed.
	After(d time.Duration, f func()) Timer
	// Background runs work off the loop, then done on it. Jobs may finish in any order.
	Background(work, done func())
	// InLane is Background for work that waits for no job of another lane, and holds none up.
	InLane(lane Lane, work, done func())
	// Random fills p with bytes that are fit for keys.
	Random(p []byte)
	// Dial starts a link. Opened or Closed follows, and nothing may be sent before Opened.
	Dial(Route) Link
	// MeetStrays gives m a link to whoever answers a dial with another key than the route's. That
	// peer is shown a throwaway key, and is a Stranger. The dial itself goes on, or fails.
	MeetStrays(m Machine)
	// Fetch reads a roster from an HTTP mirror, with a deadline and a cap on its size. Both
	// results are nil if the mirror says that nothing has changed since the last fetch, or that it
	// serves what the caller holds, whose ETag is held. If an HTTPS mirror redirects to plain HTTP, anyone
	// may have answered, so there is an error even beside a body.
	Fetch(url, held string, done func(body []byte, err error))
	// FetchThrough is Fetch by a Route.Way. With the way itself as its URL, it reads the roster of that gate.
	FetchThrough(way, url, held string, done func(body []byte, err error))
	// EndFetches stops the fetches by one way from sending any more, and closes its connections to mirrors.
	EndFetches(way string)
	// Probe sends a datagram, and calls answered with each that comes back within about a minute, until
	// it is stopped. It sends nothing if it would have to go round a proxy.
	Probe(address string, datagram []byte, answered func([]byte)) Timer
	// AnswerProbes has answer reply to the datagrams that come to a relay's port. Nil is no reply.
	AnswerProbes(answer func(datagram []byte) []byte)
}

// A Lane is a queue of background work, with workers of its own.
type Lane int

const (
	CommonLane Lane = iota // that of Background
	TrustLane              // rosters and records, each one job at a time, so that none ever waits
	FileLane               // calls to Files, which a bad disk may hold for ever
	Lanes
)

// A Reading is the machine's clocks at one moment.
type Reading struct {
	Wall   time.Time
	Uptime time.Duration // since boot, sleep included
	Boot   string        // differs after a reboot
}

// A Timer is a pending call.
type Timer interface {
	// Stop makes sure that the call does not happen, if it has not yet.
	Stop()
}

// A Route says whom to dial.
type Route struct {
	Key       roster.Key // the key that the peer must prove; zero accepts any, and shows it a throwaway
	Addresses []string   // raced; with Via they only name the peer, for a reverse proxy

	// InnerDoor, if set, is roster.Roster.InnerDoor, for a caller that the relay admits: a device of its cell, a peer or an
	// operator. The host then also tries that door, at no cost in time if it is blocked.
	InnerDoor uint16

	// Yield marks one of many dials of which one may be enough. When it connects, others that do so
	// within this time wait out the rest of it before they cost anyone a handshake.
	Yield time.Duration

	// Limit, if set, gives up an address that has not accepted the connection in this time. It marks a dial that
	// will be made again. The time of a proxy, a name server or the other addresses does not count.
	Limit time.Duration

	// PutOff, if set, marks a dial that can wait, which a busy relay may turn away. It then runs on the
	// loop before Closed, with the time until the relay expects room. With Via, only the carrier may.
	PutOff func(wait time.Duration)
	// Queued, if set, runs on the loop before Opened if the relay says that it kept the handshake
	// waiting. That time says nothing of the link.
	Queued func(time.Duration)

	// Connected, if set, runs on the loop once an address has accepted the connection, and at most
	// once for a dial. No handshake begins until the machine calls proceed, and the wait does not
	// count towards any timeout. So a device can time the connection, and make handshakes in turn.
	Connected func(proceed func())

	// Via, if set, is a relay that carries the link. The host dials it, sends Tunnel, skips
	// frames up to a wire.Spliced, and then shakes hands with the peer inside that connection.
	Via    *Route
	Tunnel *wire.Tunnel

	// Way, if set, is the secret URL of a gate, which is asked for the connection. That of a bridge has a certificate
	// from a known authority. That of a neighbour that lends its link ends in # and the pin of its key.
	Way string
	// Reached, if set, runs on the loop when the Way has accepted a connection, two round trips before Connected.
	Reached func()
}

// ErrUnlisted is why a dial or a fetch fails if its gate's roster does not have the address.
var ErrUnlisted = errors.New("the gate's roster does not list that address")

// ErrGateBusy is why it fails if the gate will carry no more for this caller.
var ErrGateBusy = errors.New("the gate is full, or has carried all that it may today")

// A Link is an encrypted, ordered stream of frames. Links are comparable.
type Link interface {
	// Peer is the key that the other end proved.
	Peer() roster.Key
	// Binding is a secret that both ends of this link share, and that no other link has.
	Binding() [32]byte
	// Protocol is the version of the wire that both ends speak, or zero if no handshake has said.
	Protocol() int
	// Send encodes and queues a frame. It does nothing on a closed link.
	Send(wire.Frame)
	// Backlog is how many queued bytes the network has not taken yet.
	Backlog() int
	// BytesRead is how many bytes have come up to the end of the last frame that was handed over, those of skipped frames included.
	BytesRead() int64
	// BytesArrived also counts those that can't be decrypted yet, so it grows while a long frame is on its way.
	BytesArrived() int64
	// Allow sets what the peer may cost. An accepted link starts as a Stranger, and a
	// dialled one as a Relay.
	Allow(Class)
	// Splice ends the link's life as frames, as Close does: the host connects to one of the
	// addresses, sends wire.Spliced, and then copies bytes both ways.
	Splice(addresses []string)
	// Close ends the link at once. Queued frames are dropped, and nothing more is written.
	Close()
}

// A Class bounds a link's share of the loop, its frames' size and its backlog. A peer that
// sends too much is read more slowly, and one that reads too little is closed.
type Class int

const (
	Stranger Class = iota
	Device
	Relay
	// A Visitor is a Device that has no mail to move here, and gets the time that the others leave.
	Visitor
)

// A Store is an ordered table on disk. Writes are readable at once and reach the disk later,
// in order; those of one callback reach it together or not at all. A store that finds damage
// stops its host, so reads return no errors.
type Store interface {
	// Get returns nil if the key is absent. The caller may keep the value but not change it.
	// Background work may call Get too.
	Get(key []byte) []byte
	// GetRun is Get for each of several keys, and is faster if they are neighbours, in order. Background work may call it too.
	GetRun(keys [][]byte) [][]byte
	// Scan visits the keys that have the prefix and are not below from, in order, until visit
	// returns false. Visit may keep what it is given, and must not write to the store.
	Scan(prefix, from []byte, visit func(key, value []byte) bool)
	// Put keeps key and value, which must not be empty and must not change afterwards.
	Put(key, value []byte)
	// Insert is Put for a key that is absent. It is cheaper if the key is soon deleted.
	Insert(key, value []byte)
	Delete(key []byte)
	// Sync calls done once every earlier write is on disk. Calls are answered in order.
	// Writes that no Sync waits for reach the disk within about a second.
	Sync(done func())
	// Failing is why the last commit failed, or nil. The store retries until one succeeds.
	Failing() error
	// Room is about how many more bytes the disk can take.
	Room() int64
	// Take reports whether there is room for so many bytes more, and keeps it for this callback's writes.
	// A write that the disk refuses holds up every later one, so any that can wait or be refused asks first.
	Take(bytes int64) bool
	// Unsynced is how many written bytes are not on disk yet.
	Unsynced() int
}

// A Vault holds one small value, the trust state, which a crash must never roll back.
type Vault interface {
	// Load returns nil if nothing was ever saved, and an error for damage.
	Load() ([]byte, error)
	// Save returns once the value is on disk. It blocks, so call it from Background work.
	Save([]byte) error
}

// A Layer stands between a host and the machine that start builds on it. It returns the
// machine that the host should drive.
type Layer func(h Host, start func(Host) Machine) Machine
