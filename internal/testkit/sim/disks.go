package sim

import (
	"bytes"
	"iter"
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// The ledger finds mail on a relay's disk by its bytes: a row holds a letter or an ack if its key has the id
// and its value has the signature.

// idsIn yields every run of a key's bytes that could be an id.
func idsIn(key string) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		var id wire.ID
		for ; len(key) >= len(id); key = key[1:] {
			copy(id[:], key)
			if !yield(id) {
				return
			}
		}
	}
}

func (n *Network) letterInRow(key string, value []byte) *Letter {
	for id := range idsIn(key) {
		for _, l := range n.byID[id] {
			if bytes.Contains(value, l.Sent.Sig[:]) && bytes.Contains(value, l.Sent.Seal) {
				return l
			}
		}
	}
	return nil
}

func (n *Network) ackInRow(key string, value []byte) *Ack {
	for id := range idsIn(key) {
		for _, ack := range n.acks[id] {
			if slices.ContainsFunc(ack.Sent, func(a wire.Answer) bool { return bytes.Contains(value, a.Sig[:]) }) {
				return ack
			}
		}
	}
	return nil
}

// heldRows are the rows of a relay's synced disk that the ledger follows.
type heldRows struct {
	Rows      map[string]*Letter
	ackRows   map[string]*Ack
	claimRows map[string]*claim
	mounting  bool // the rows are being read from a disk that was written earlier, or elsewhere
}

func newHeldRows() heldRows {
	return heldRows{Rows: make(map[string]*Letter), ackRows: make(map[string]*Ack), claimRows: make(map[string]*claim)}
}

func (r *Relay) put(key string) {
	if r.Machine != nil {
		r.putUnder[key] = r.Machine.Bundle().Roster.Version
	}
}

// withoutOne takes one mention of a relay out of a list.
func withoutOne(relays []*Relay, r *Relay) []*Relay {
	at := slices.Index(relays, r)
	return slices.Delete(relays, at, at+1)
}

// stored follows a relay's synced writes. The value is nil for a row that is deleted.
func (r *Relay) stored(key string, value []byte) {
	r.forgetRow(key)
	if len(value) < len(wire.Signature{}) {
		return
	}
	if l := r.Net.letterInRow(key, value); l != nil {
		r.storedLetter(key, l)
	} else if ack := r.Net.ackInRow(key, value); ack != nil {
		r.ackRows[key], ack.On, ack.reached = ack, append(ack.On, r), append(ack.reached, r.Disk)
		ack.whileVoid = ack.whileVoid || r.Net.isVoid(ack.Sent[0].ToKey)
	} else {
		r.storedClaim(key, value)
	}
}

func (r *Relay) forgetRow(key string) {
	if l := r.Rows[key]; l != nil {
		l.On = withoutOne(l.On, r)
		delete(r.Rows, key)
	}
	if ack := r.ackRows[key]; ack != nil {
		ack.On = withoutOne(ack.On, r)
		delete(r.ackRows, key)
	}
	if c := r.claimRows[key]; c != nil {
		c.on = withoutOne(c.on, r)
		delete(r.claimRows, key)
	}
}

func (r *Relay) storedLetter(key string, l *Letter) {
	r.Rows[key], l.On = l, append(l.On, r)
	if !slices.Contains(l.synced, r) {
		l.synced = append(l.synced, r)
		l.addWitness(r)
	}
	version := r.Machine.Bundle().Roster.Version
	if !slices.Contains(l.ever, r) {
		l.ever, l.since[r], l.taken[r] = append(l.ever, r), version, r.putUnder[key]
	}
	l.taken[r], l.since[r] = min(l.taken[r], r.putUnder[key]), min(l.since[r], version)
}

// forgetDisk is for a disk that is taken away.
func (r *Relay) forgetDisk() {
	for key := range r.Rows {
		r.forgetRow(key)
	}
	for key := range r.ackRows {
		r.forgetRow(key)
	}
	for key := range r.claimRows {
		r.forgetRow(key)
	}
}
