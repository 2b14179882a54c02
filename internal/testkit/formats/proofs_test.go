package formats

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/legacy"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/probe"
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
	box, salt := dt.Must(letter.NewBox(sender, recipientCard, [32]byte(run(0xc0, 32)))), letter.Salt(run(0xd0, 12))
	text := (&label.Label{Sent: storyTime.UnixMilli(), Data: []byte(received)}).Bytes()
	sealed := wire.Letter{Date: wire.DateOf(storyTime), ID: letter.IDOf(senderCard.Key, "bilal", salt, text)}
	box.Seal(&sealed, salt, text)
	ref := letter.Sign(sender.Key, &sealed)
	ack := wire.Answer{From: "amina", To: "bilal", ToKey: recipientCard.KeyID(), Ref: wire.Ref{ID: ref.ID}, Serial: 5, Day: wire.DayOf(storyTime)}
	letter.SignAnswer(recipient.Key, &ack)
	sealer, page := blob.NewSealer(blob.Key(run(0x10, 16))), run(0, 3000)
	sealer.Seal(page)
	claim := wire.Claim{Route: sealed.Route, Date: ref.Date, Message: ref.ID, Blob: sealer.Finish().Blob}
	letter.SignClaim(sender.Key, &claim)
	pair := proof.NewPairs(sender.Key, 2).With(roster.KeyOf(relayKey))
	code := camp.Code(run(0x50, 16))
	v := vectors{
		"identity":      sender.Marshal(),
		"request":       sender.Request(),
		"card":          senderCard.Bytes(),
		"card.revoked":  card.Revoke("formats", enrollerKey, senderCard, 3).Bytes(),
		"key-id":        new(recipientCard.KeyID())[:],
		"word":          pair.Freshness([12]byte(run(0xe0, 12)), 7),
		"expiry":        pair.Expiry([12]byte(run(0xe0, 12)), 7),
		"roll":          new(pair.Roll([12]byte(run(0xe0, 12)), 7))[:],
		"roll.current":  new(pair.Current([12]byte(run(0xe0, 12)), 7))[:],
		"invitation-id": new(invite.Secret(run(0xf0, 16)).ID())[:],
		"blob.sealed":   new(sha256.Sum256(page))[:],

		"camp.code":   []byte(code.Line()),
		"camp.advert": new(code.Advertise(camp.Nonce(run(0x60, 14)), "amina", 1, "192.0.2.1:7445"))[:],
		"camp.proof":  new(code.Prove(1, [32]byte(run(0x70, 32))))[:],

		"mail.letter":      wire.Marshal(nil, &sealed),
		"mail.ref":         ref.Append(nil),
		"mail.ack":         wire.Marshal(nil, &ack),
		"mail.claim":       wire.Marshal(nil, &claim),
		"mail.claim.ref":   letter.ClaimRef(senderCard.Key, &claim).Append(nil),
		"mail.claim.lacks": pair.ClaimLacks(&wire.ClaimStatus{Claim: ref.ID, State: wire.LacksBlob}, 99),
		"mail.tag":         new(pair.LetterTag(ref))[:],
		"mail.ack.tag":     new(pair.AnswerTag(&ack))[:],
		"mail.receipt":     pair.Receipt(ref, 7, proof.Stamps{1, 2}),
		"mail.want":        pair.Want(&wire.Want{From: "amina", To: "bilal", Refs: []wire.Ref{ref}}, 99),
		"mail.stamp":       binary.BigEndian.AppendUint32(nil, proof.Stamp(2_000_000_000, 1_000_000_000)),

		"mail.given-up": new(letter.GivenUpMark(senderCard.KeyID(), ref.ID))[:],
		"mail.warning":  wire.Marshal(nil, box.SealWarning(salt)),
		"mail.gist":     label.Gist(label.Fields{label.SentOnce(label.SendTag(run(0x40, 8)), [][sha256.Size]byte{sha256.Sum256(page)})}, text),
	}
	v["reasons"] = []byte{byte(wire.NotOwner), byte(wire.Gap), byte(wire.BadProof), byte(wire.SenderQuota), byte(wire.MailboxFull), byte(wire.DiskFull),
		byte(wire.Busy), byte(wire.SenderRevoked), byte(wire.RecipientRevoked), byte(wire.EnrollerRetired), byte(wire.BadCard)}
	for _, timing := range []letter.Timing{letter.Timed, letter.Guessed, letter.Untimed} {
		for _, afterBreak := range []bool{false, true} {
			l := wire.Letter{Date: ref.Date, Again: true, Break: afterBreak}
			letter.SetWriting(&l, ref.Date-1_000_000, timing, 3)
			v["mail.writing"] = binary.BigEndian.AppendUint64(v["mail.writing"], uint64(l.Waited))
		}
	}
	addVectorsOf5(v, pair, &sealed, ref)
	var twenty roster.Roster
	for i := range 20 {
		twenty.Cells = append(twenty.Cells, roster.Cell{Name: fmt.Sprintf("c%02d", i+1)})
	}
	for i := range 32 {
		v["homes"] = append(v["homes"], byte(twenty.Home(fmt.Sprint("device", i))))
	}
	return v
}

// addVectorsOf5 adds the answers for what release 5.0.0 first sent.
func addVectorsOf5(v vectors, pair *proof.Pair, sealed *wire.Letter, ref wire.Ref) {
	ephemeral, chance := [32]byte(run(0xc0, 32)), func(p []byte) { copy(p, run(0x30, len(p))) }
	var shares []letter.Share
	for i, to := range []*card.Card{recipientCard, senderCard} {
		salt, text := letter.Salt(run(byte(0xd0+i), 12)), (&label.Label{Sent: storyTime.UnixMilli(), Data: []byte(toMany)}).Bytes()
		l := &wire.Letter{Date: ref.Date, ID: letter.IDOf(senderCard.Key, to.Name, salt, text)}
		shares = append(shares, letter.Share{Letter: l, Box: dt.Must(letter.NewBox(sender, to, ephemeral)), Salt: salt, Label: text})
	}
	letter.SealShared(sender.Key, ephemeral, shares)
	v["many.letter"] = wire.Marshal(nil, shares[1].Letter)
	v["many.bundle"] = wire.Marshal(nil, letter.Pack([]*wire.Letter{shares[0].Letter, shares[1].Letter}))
	v["many.readers"] = pair.Readers(&wire.ReadersRequest{Nonce: [8]byte{1}, Name: "bilal", Keys: []wire.KeyStart{{2}}}, []byte{1}, []wire.KeyID{recipientCard.KeyID()})
	v["many.receipts"] = pair.Receipt(ref, 7, proof.Stamps{1, 2})
	proof.AddReceipt(v["many.receipts"], pair.Receipt(wire.Ref{Date: ref.Date}, 7, proof.Stamps{1, 2}))

	v["mail.syncing"] = new(pair.SyncingTag(ref))[:]
	v["mail.passing"] = new(pair.PassingTag(&wire.Passing{Kind: wire.Data, Route: sealed.Route, Call: wire.PassageNonce{1}, Number: 5, Frames: []byte{1, 5}}, wire.PassageNonce{3}))[:]
	for name, early := range map[string]*probe.Early{
		"early.greeting": {Name: "amina", Version: 7, Serial: 3, Leaps: []wire.Leap{{First: 5, Last: 70}}},
		"early.letter":   {Upload: &wire.Upload{Letter: *sealed}, Greeted: ref.Date},
	} {
		early.Tag = pair.EarlyTag(early.Tagged())
		v[name], _ = early.Seal(roster.KeyOf(relayKey), chance)
		_, answer := probe.NewEarlyOpener(relayKey).Open(v[name], chance)
		v[name+".answer"] = answer(probe.EarlyAnswer{Clear: true, Now: ref.Date})
	}
	shortQuestion := dt.Must(hex.DecodeString("3be125d86a3435f1dc1e4d501bd506bb")) // as a device asks that relay, with the rank 7
	v["short-answer"] = probe.Answerer(roster.KeyOf(relayKey), func(rank uint64) []byte { return make([]byte, rank) }, chance)(shortQuestion)
}

// lasting names the answers that an old set shares with today's. Its others were of the old wire, or are of
// mail that is now only read.
var lasting = []string{"identity", "request", "card", "card.revoked", "key-id", "word", "expiry", "roll", "invitation-id", "blob.sealed", "reasons", "homes"}

func TestProofsAreWhatTheyWere(t *testing.T) {
	eachSet(t, func(t *testing.T, set string) {
		today := proofVectors()
		for name, want := range readVectors(set, proofsName) {
			if (!hasOldMail(set) || slices.Contains(lasting, name)) && !bytes.Equal(today[name], want) {
				t.Errorf("%s is now %x, and was %x", name, today[name], want)
			}
		}
	})
}

func TestOldLettersAndClaimsStillProveThemselves(t *testing.T) {
	for _, release := range []string{"1.0.0", "2.0.0", "2.1.0"} {
		old, from := readVectors(filepath.Join("testdata", release), proofsName), legacy.SenderOn(senderCard)
		var envelope legacy.Envelope
		dt.Check(errors.Join(wire.Unmarshal(old["header"], &envelope.Header), wire.Unmarshal(old["letter"], &envelope.Letter)))
		converted := envelope.Wrap(from)
		if place := envelope.Place(from); !bytes.Equal(place.Segment[:], old["conversation-id"]) || !letter.Signed(senderCard.Key, converted) {
			t.Errorf("the letter of %s no longer proves itself", release)
		}
		// No byte may change, or a liar could make rivals without end.
		whole := wire.Marshal(nil, converted)
		for i := range whole {
			var altered wire.Letter
			data := slices.Clone(whole)
			data[i] ^= 1
			// The sender's key id is checked against the card that gives the key.
			if wire.Unmarshal(data, &altered) == nil && altered.FromKey == from.KeyID && letter.Signed(senderCard.Key, &altered) {
				t.Errorf("the letter of %s passes with a change to byte %d", release, i)
			}
		}
		if old["claim"] == nil {
			continue
		}
		var claim legacy.Claim
		dt.Check(wire.Unmarshal(old["claim"], &claim))
		if !letter.ClaimSigned(senderCard.Key, claim.Wrap(from)) {
			t.Errorf("the claim of %s no longer proves itself", release)
		}
		moved := claim.Wrap(from)
		moved.Message[0]++
		if letter.ClaimSigned(senderCard.Key, moved) {
			t.Errorf("the claim of %s passes for another message's", release)
		}
	}
}
