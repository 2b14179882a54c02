package proof

import (
	"crypto/hmac"

	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	letterTagPrefix = "driftwood/3 upload\x00"
	answerTagPrefix = "driftwood/3 answer tag\x00"
	receiptPrefix   = "driftwood/3 receipt\x00"
	syncingPrefix   = "driftwood/5 syncing\x00"
	wantPrefix      = "driftwood/3 want\x00"
	replyPrefix     = "driftwood/3 reply\x00"
	claimLackPrefix = "driftwood/3 claim lacks\x00"
)

func refBytes(ref wire.Ref) []byte { return ref.Append(make([]byte, 0, wire.RefSize)) }

// LetterTag is the sender's tag on a letter, for one owner. The ref covers the signature too, so an owner that
// later finds it false knows that no relay is to blame.
func (p *Pair) LetterTag(ref wire.Ref) wire.Tag { return p.tag(letterTagPrefix, refBytes(ref)) }

// CheckLetterTag is the owner's check of a LetterTag.
func (p *Pair) CheckLetterTag(ref wire.Ref, tag wire.Tag) bool { return same(p.LetterTag(ref), tag[:]) }

// AnswerTag is the recipient's tag on a signed answer, for one owner.
func (p *Pair) AnswerTag(a *wire.Answer) wire.Tag {
	return p.tag(answerTagPrefix, wire.Marshal(make([]byte, 0, 160), a))
}

// CheckAnswerTag is the owner's check of an AnswerTag.
func (p *Pair) CheckAnswerTag(a *wire.Answer, tag wire.Tag) bool { return same(p.AnswerTag(a), tag[:]) }

// Receipt is an owner's proof that a letter or a claim is on its disk. It starts with the stamps.
func (p *Pair) Receipt(ref wire.Ref, version uint64, stamps Stamps) []byte {
	return p.receipt(receiptPrefix, ref, version, stamps)
}

func (p *Pair) receipt(prefix string, ref wire.Ref, version uint64, stamps Stamps) []byte {
	proof := stamps.append(make([]byte, 0, receiptSize+1))
	tag := p.tag(prefix, refBytes(ref), number(version), proof)
	return append(proof, tag[:]...)
}

// CheckReceipt is the sender's check of a Receipt or a SoleReceipt.
func (p *Pair) CheckReceipt(ref wire.Ref, version uint64, proof []byte) (stamps Stamps, ok bool) {
	if len(proof) < stampsSize {
		return Stamps{}, false
	}
	prefix := receiptPrefix
	if IsSole(proof) {
		prefix, proof = solePrefix, proof[:receiptSize]
	}
	return readStamps(proof), same(p.tag(prefix, refBytes(ref), number(version), proof[:stampsSize]), proof[stampsSize:])
}

// SyncingTag is an owner's proof that it has had a letter, though perhaps not on its disk.
func (p *Pair) SyncingTag(ref wire.Ref) wire.Tag { return p.tag(syncingPrefix, refBytes(ref)) }

// CheckSyncingTag is the sender's check of a SyncingTag.
func (p *Pair) CheckSyncingTag(ref wire.Ref, tag wire.Tag) bool {
	return same(p.SyncingTag(ref), tag[:])
}

// Want is an owner's proof that it lacked letters when the offer with that nonce came.
func (p *Pair) Want(want *wire.Want, nonce uint64) []byte {
	unproved := wire.Want{From: want.From, To: want.To, Refs: want.Refs}
	return new(p.tag(wantPrefix, number(nonce), wire.Marshal(nil, &unproved)))[:]
}

// CheckWant is the sender's check of a Want.
func (p *Pair) CheckWant(want *wire.Want, nonce uint64, proof []byte) bool {
	return hmac.Equal(p.Want(want, nonce), proof)
}

type unprovedReply wire.Reply

func (r *unprovedReply) Code(c *wire.Coder) { (*wire.Reply)(r).CodeUnproved(c) }

// Reply is an owner's proof of its reply to a sender. It covers the question too, or an entry relay could hide an ack by leaving its id out.
func (p *Pair) Reply(ask *wire.Ask, reply *wire.Reply) []byte {
	return new(p.tag(replyPrefix, wire.Marshal(wire.Marshal(nil, ask), (*unprovedReply)(reply))))[:]
}

// CheckReply is the sender's check of a Reply.
func (p *Pair) CheckReply(ask *wire.Ask, reply *wire.Reply, proof []byte) bool {
	return hmac.Equal(p.Reply(ask, reply), proof)
}

// ClaimLacks is an owner's proof of what it lacked, or that it refused, when a claim was offered.
func (p *Pair) ClaimLacks(f *wire.ClaimStatus, nonce uint64) []byte {
	return new(p.tag(claimLackPrefix, f.Claim[:], number(nonce), []byte{byte(f.State), byte(f.Reason)}))[:]
}

// CheckClaimLacks is the sender's check of ClaimLacks.
func (p *Pair) CheckClaimLacks(f *wire.ClaimStatus, nonce uint64) bool {
	return hmac.Equal(p.ClaimLacks(f, nonce), f.Vouch.Proof)
}
