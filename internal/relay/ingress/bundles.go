package ingress

import (
	"cmp"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
)

// A bundle is only a short way to write some uploads, so owners never see one. Their receipts and the recipients' acks are
// written short on the way back. An answer whose letter this relay has forgotten goes back as any other does.

// rememberedLetters is several times what one device has in flight.
const rememberedLetters = 1 << 14

// bundling is the answers that wait to go back to a device together.
type bundling struct {
	used bool // the device has sent a bundle

	receipts []*wire.JointReceipt
	byGiver  map[giver]*wire.JointReceipt
	acks     []wire.BundledAck
	send     host.Alarm
}

// bundled is what the relay remembers of a letter.
type bundled struct {
	at     time.Duration
	number uint64
	ref    wire.Ref
	to     string
	toKey  wire.KeyID
}

// A giver is all that the receipts of one sum have in common. It names the link too, or a liar could spoil another seat's sum.
type giver struct {
	peer    *mesh.Peer
	seat    int
	version uint64
	stamps  proof.Stamps
}

func (s *session) takeBundle(f *wire.Bundle) {
	if !s.sender.MayUnpack() {
		return
	}
	in, atHome := s.in, s.in.node.Owns(s.card.Name)
	s.bundling.used = true
	for i, l := range letter.Unpack(f, s.card.Name, s.key) {
		key := letterKey(s.ticket, l.ID)
		if in.bundled.Has(key) { // no sum may have one letter under two numbers
			s.sendAnswers()
		}
		in.bundled.Put(key, bundled{in.node.Host.Now(), f.First + uint64(i), letter.RefOf(l), l.To, l.ToKey})
		if atHome {
			in.feeds.NoteBundled(&l.Route)
		}
		s.sender.Upload(&wire.Upload{Letter: *l, All: f.All})
	}
}

func (s *session) findBundled(id wire.ID) (l bundled, found bool) {
	if s.bundling.used {
		l, found = s.in.bundled.Get(letterKey(s.ticket, id))
	}
	return l, found && s.in.node.Host.Now() < l.at+timers.BundledLetters
}

// foldReceipt reports whether it has taken a receipt that has one vouch.
func (s *session) foldReceipt(from *mesh.Peer, f *wire.Receipts) bool {
	b, v := &s.bundling, f.Vouches[0]
	l, found := s.findBundled(f.Ref.ID)
	stamps, sound := proof.StampsIn(v.Proof)
	if !found || !sound || l.ref != f.Ref {
		return false
	}
	key := giver{from, v.Seat, v.Version, stamps}
	sum := b.byGiver[key]
	if sum == nil {
		if b.byGiver == nil {
			b.byGiver = make(map[giver]*wire.JointReceipt)
		}
		v.Proof = slices.Clone(v.Proof)
		sum = &wire.JointReceipt{Numbers: []uint64{l.number}, Vouch: v}
		b.byGiver[key], b.receipts = sum, append(b.receipts, sum)
	} else if at, has := slices.BinarySearch(sum.Numbers, l.number); !has {
		sum.Numbers = slices.Insert(sum.Numbers, at, l.number)
		proof.AddReceipt(sum.Vouch.Proof, v.Proof)
	}
	s.sendAnswersSoon(max(len(sum.Numbers), len(b.receipts)))
	return true
}

// foldAck reports whether it has taken an answer.
func (s *session) foldAck(a *wire.Answer) bool {
	b := &s.bundling
	l, found := s.findBundled(a.Ref.ID)
	if !found || a.Kind != wire.Acked || a.From != s.card.Name || a.To != l.to || a.ToKey != l.toKey {
		return false
	}
	b.acks = append(b.acks, wire.BundledAck{Number: l.number, RunSum: a.RunSum, Serial: a.Serial, Day: a.Day, Sig: a.Sig})
	s.sendAnswersSoon(len(b.acks))
	return true
}

func (s *session) sendAnswersSoon(longestList int) {
	if longestList == wire.MaxBatch {
		s.sendAnswers()
	} else {
		s.bundling.send.NoLater(s.in.node.Host, s.in.node.Host.Now()+timers.BundledAnswers, s.sendAnswers)
	}
}

// sendAnswers sends those that wait, if there are any.
func (s *session) sendAnswers() {
	b := &s.bundling
	if len(b.receipts)+len(b.acks) == 0 {
		return
	}
	f := &wire.BundleAnswers{Acks: b.acks}
	for _, sum := range b.receipts {
		f.Receipts = append(f.Receipts, *sum)
	}
	slices.SortStableFunc(f.Acks, func(a, b wire.BundledAck) int { return cmp.Compare(a.Number, b.Number) })
	b.receipts, b.byGiver, b.acks = nil, nil, nil
	b.send.Stop()
	s.contact.Send(f)
}
