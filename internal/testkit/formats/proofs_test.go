package formats

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// The inputs of proofs.txt, which never change.
var (
	sender        = oneKeyIdentity("amina", run(0x00, 32))
	recipient     = oneKeyIdentity("bilal", run(0x40, 32))
	enrollerKey   = ed25519.NewKeyFromSeed(run(0x80, 32))
	relayKey      = ed25519.NewKeyFromSeed(run(0xa0, 32))
	draft         = proof.Draft(run(0xc0, 16))
	senderCard    = card.Issue("formats", enrollerKey, sender.Public(), 1)
	recipientCard = card.Issue("formats", enrollerKey, recipient.Public(), 2)
)

// oneKeyIdentity is a device as the first release made it.
func oneKeyIdentity(name string, seed []byte) *card.Identity {
	stored := append(append([]byte{1, byte(len(name))}, name...), seed...)
	sum := sha256.Sum256(stored)
	return dt.Must(card.ParseIdentity(append(stored, sum[:]...)))
}

func proofVectors() vectors {
	h := &wire.Header{Index: 1_800_000_000, PrevLast: 64, Prev: wire.SegmentID(run(0xd0, 16)), PrevDone: true}
	h.Runs = []wire.Run{{ID: [4]byte{1, 2, 3, 4}, Letters: 300}}
	id, secret, err := proof.SealHeader(h, sender, recipientCard, draft)
	dt.Check(err)
	proof.SignHeader(sender.Key, id, h)
	key := secret.Key()
	letter := wire.OldLetter{Seq: 2, Unconfirmed: 1, Link: wire.Link(run(0x70, 16)), Body: key.Cipher().Seal(2, []byte(received))}
	content := proof.ContentOf(id, &letter)
	proof.SignLetter(sender.Key, id, content, &letter)
	pair := proof.NewPairs(sender.Key, 2).With(roster.KeyOf(relayKey))
	v := vectors{
		"identity":        sender.Marshal(),
		"request":         sender.Request(),
		"card":            senderCard.Bytes(),
		"card.revoked":    card.Revoke("formats", enrollerKey, senderCard, 3).Bytes(),
		"secret":          secret[:],
		"draft.key":       new(draft.Key())[:],
		"key-id":          new(recipientCard.KeyID())[:],
		"header":          wire.Marshal(nil, h),
		"conversation-id": id[:],
		"letter":          wire.Marshal(nil, &letter),
		"letter.content":  content[:],
		"letter.link":     new(proof.LinkTo(content, &letter))[:],
		"letter.key":      key[:],
		"message-id":      new(key.MessageID(2))[:],
		"tag":             new(pair.OldUpload(content, &wire.OldUpload{Letter: letter}))[:],
		"witness":         new(proof.HeaderSignatureOf(content, &letter).Digest)[:],
		"receipt":         pair.OldReceipt(content, 7, proof.Stamps{1, 2}),
		"stamp":           binary.BigEndian.AppendUint32(nil, proof.Stamp(2_000_000_000, 1_000_000_000)),
		"want":            pair.OldWant(&wire.OldWant{Segment: id, Letters: 0b110}, 99),
		"word":            pair.Freshness([12]byte(run(0xe0, 12)), 7),
		"expiry":          pair.Expiry([12]byte(run(0xe0, 12)), 7),
		"roll":            new(pair.Roll([12]byte(run(0xe0, 12)), 7))[:],
		"claim.lacks":     pair.Lacks(&wire.OldClaimStatus{Claim: wire.ClaimID{1}, State: wire.ClaimAcked}, 99),
		"invitation-id":   new(invite.Secret(run(0xf0, 16)).ID())[:],
	}
	for _, seq := range []int{0, 1, 2, wire.MaxSeq} {
		v[fmt.Sprint("mark.", seq)] = new(secret.Token(seq))[:]
	}
	sealer, page := blob.NewSealer(blob.Key(run(0x10, 16))), run(0, 3000)
	sealer.Seal(page)
	claim := wire.OldClaim{From: roster.KeyOf(sender.Key), To: "bilal", ToKey: recipientCard.KeyID(), Recipient: recipientCard.Key}
	claim.Subject = wire.Subject{Blob: sealer.Finish().Blob, Segment: id, Seq: 2}
	proof.SignClaim(sender.Key, &claim)
	claimAck := wire.ClaimAck{Claim: proof.ClaimID(&claim), Letter: secret.Token(2)}
	proof.SignClaimAck(recipient.Key, &claimAck)
	v["blob.sealed"], v["claim"], v["claim.ack"] = new(sha256.Sum256(page))[:], wire.Marshal(nil, &claim), wire.Marshal(nil, &claimAck)
	v["reasons"] = []byte{byte(wire.NotOwner), byte(wire.Gap), byte(wire.BadProof), byte(wire.SenderQuota), byte(wire.MailboxFull), byte(wire.DiskFull),
		byte(wire.Busy), byte(wire.SenderRevoked), byte(wire.RecipientRevoked), byte(wire.EnrollerRetired), byte(wire.BadCard)}
	var twenty roster.Roster
	for i := range 20 {
		twenty.Cells = append(twenty.Cells, roster.Cell{Name: fmt.Sprintf("c%02d", i+1)})
	}
	for i := range 32 {
		v["homes"] = append(v["homes"], byte(twenty.Home(fmt.Sprint("device", i))))
	}
	return v
}

func TestProofsAreWhatTheyWere(t *testing.T) {
	eachSet(t, func(t *testing.T, set string) {
		old, h := readVectors(set, proofsName), new(wire.Header)
		dt.Check(wire.Unmarshal(old["header"], h))
		id := wire.SegmentID(old["conversation-id"])
		if opened, err := proof.OpenHeader(id, *h, senderCard, recipient); err != nil || opened != proof.Secret(old["secret"]) || !proof.CheckHeader(id, h, senderCard) {
			t.Errorf("the header no longer proves itself, or opens: %v", err)
		}
		today := proofVectors()
		if _, first := old["protocol"]; first { // these were 1.0.0's wire, and nothing stored depends on them
			delete(old, "protocol")
			delete(old, "receipt")
			delete(old, "stamp")
		}
		for name, want := range old {
			if !bytes.Equal(today[name], want) {
				t.Errorf("%s is now %x, and was %x", name, today[name], want)
			}
		}
	})
}
