package formats

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// frames are what the lines of frames.txt mean. Neighbouring fields differ, so that a swap shows.
// A sample never changes: a new field gets a new sample.
func frames() map[string]wire.Frame {
	segment, key, digest := wire.SegmentID(run(0x10, 16)), roster.Key(run(0x20, 32)), wire.Digest(run(0x30, 16))
	mark := wire.Ack{Segment: segment, Acked: 3, Token: wire.Token(run(0x40, 16))}
	holding := wire.Holding{Ack: mark, Held: 1<<63 | 0b11000}
	first := wire.Header{To: "bilal", ToKey: wire.KeyID(run(0x50, 8)), Index: 1_800_000_000, Anchor: wire.Token(run(0x60, 16)), Box: run(0x70, 32)}
	later := first
	later.PrevLast, later.Prev, later.PrevDone = 64, wire.SegmentID(run(0x90, 16)), true
	later.Runs, later.SameRun = []wire.Run{{ID: [4]byte{1, 2, 3, 4}, Letters: 300}}, true
	later.HeaderSignature = wire.HeaderSignature{Digest: [32]byte(run(0x78, 32)), Sig: wire.Signature(run(0x80, 64))}
	restarted := later
	restarted.SameRun, restarted.HeaderSignature = false, wire.HeaderSignature{}
	delivered := &wire.Opening{Header: wire.Header{Index: first.Index, Box: first.Box}, Card: []byte("a card")}
	opening := &wire.Opening{Header: later, Card: []byte("a card")}
	letter := wire.OldLetter{Seq: 4, Unconfirmed: 200, Body: []byte("a sealed body"), Sig: wire.Signature(run(0xa0, 64))}
	linked := letter
	linked.Link = wire.Link(run(0x08, 16))
	tags := [3]wire.Tag{wire.Tag(run(0xb0, 12)), wire.Tag(run(0xc0, 12)), wire.Tag(run(0xd0, 12))}
	vouches := []wire.Vouch{{Seat: 0, Version: 7, Proof: run(0xe0, 12)}, {Seat: 2, Version: roster.Window + 1, Proof: run(0xf0, 12)}}
	buckets := make([]wire.Digest, wire.Fanout)
	buckets[1] = digest
	stamp := wire.Stamp{Number: 9, Start: wire.StartID{1}, Previous: wire.StartID{2}, Rival: wire.StartID{3}, Copied: true, Bound: 400, Sig: letter.Sig}
	blob, claimID := wire.Blob{ID: [32]byte(run(0x11, 32)), Size: 150_000}, wire.ClaimID(run(0x21, 16))
	claim := wire.OldClaim{To: "bilal", ToKey: first.ToKey, Recipient: key, Subject: wire.Subject{Blob: blob, Segment: segment, Seq: 4}, Sig: letter.Sig}
	handed := claim
	handed.From = roster.Key(run(0x31, 32))
	claimAck := wire.ClaimAck{Claim: claimID, Missed: true, Letter: mark.Token, Sig: letter.Sig}
	adopted := wire.Adopted{Name: "bilal", Adoptions: []wire.Adoption{{Version: 7, By: storyTime}}}
	var (
		ref    = wire.Ref{Date: 1_700_000_000_000_001, ID: wire.ID(run(1, 16)), Digest: [16]byte(run(17, 16))}
		route  = wire.Route{From: "amina", FromKey: wire.KeyID(run(1, 8)), To: "bilal", ToKey: wire.KeyID(run(9, 8))}
		sig    = wire.Signature(run(1, 64))
		sealed = wire.Letter{Form: wire.Boxed, Again: true, Route: route, Box: [32]byte(run(1, 32)), Date: ref.Date + 1, ID: wire.ID(run(2, 16)), After: ref, Seal: []byte("a seal"), Sig: sig}
		answer = wire.Answer{From: "amina", To: "bilal", ToKey: route.ToKey, Ref: wire.Ref{ID: ref.ID}, Serial: 1_700_000_000_000_002, Day: 19_675, Sig: sig}
		seats  = wire.Tags{0: wire.Tag(run(1, 12)), 2: wire.Tag(run(13, 12))}
		proved = []wire.Vouch{{Seat: 2, Version: 7, Proof: []byte("a proof")}}
		refs   = []wire.Ref{ref}
		leap   = wire.Leap{First: 5, Last: 70}
	)
	return map[string]wire.Frame{
		"3.Upload":      &wire.Upload{Letter: sealed, Tags: seats, Copy: true, Before: &answer, Card: []byte("a card")},
		"3.Receipts":    &wire.Receipts{Ref: ref, Vouches: proved},
		"3.Rejected":    &wire.Rejected{Ref: ref, Reason: wire.Busy},
		"3.Delivered":   &wire.Delivered{Answer: answer},
		"3.Offer":       &wire.Offer{Route: route, Refs: refs, Unsaved: true, Nonce: 5},
		"3.Want":        &wire.Want{From: "amina", To: "bilal", Refs: refs, Vouches: proved},
		"3.Deliver":     &wire.Deliver{Letter: sealed, Behind: true, Card: []byte("a card")},
		"3.Acknowledge": &wire.Acknowledge{Answer: answer, Date: ref.Date, Tags: seats},
		"3.Postpone":    &wire.Postpone{From: "amina", Refs: refs},
		"3.Shown":       &wire.Shown{Answers: []wire.Answer{answer}, Cleared: []wire.Leap{leap}},
		"3.Knock":       &wire.Knock{Nonce: 5},
		"3.Twin":        &wire.Twin{Start: wire.StartID(run(1, 8))},
		"3.Senders":     &wire.Senders{Lost: leap, After: "ada", Items: []wire.Sender{{From: "amina", Answer: &answer}}},
		"3.Ask":         &wire.Ask{Question: 5, From: "amina", To: "bilal", IDs: []wire.ID{ref.ID}, Before: ref.Date, Done: []wire.ID{sealed.ID}},
		"3.Reply":       &wire.Reply{Question: 5, Answers: []wire.KeptAnswer{{Answer: answer, Counts: true}}, Cards: [][]byte{[]byte("a card")}, Earlier: refs, Vouches: proved},
		"3.Dispute":     &wire.Dispute{From: "amina", To: "bilal", ToKey: route.ToKey, Ref: ref, OfAnswer: true},
		"3.OfferClaim":  &wire.OfferClaim{Claim: wire.Claim{Form: wire.Boxed, Route: route, Date: ref.Date, Message: ref.ID, Blob: blob, Sig: sig}, Nonce: 5},
		"3.ClaimStatus": &wire.ClaimStatus{Claim: ref.ID, State: wire.ClaimHeld, Vouch: proved[0]},
		"3.ClaimNotice": &wire.ClaimNotice{From: "amina", FromKey: route.FromKey, Message: ref.ID, Claim: sealed.ID, Blob: blob},

		"3.LegacyAcks":     &wire.LegacyAcks{Edition: 5, Items: []wire.LegacyAck{{To: "bilal", Subject: ref.ID, ToKey: route.ToKey, From: "amina", Count: 3}}, Next: []byte{1}},
		"3.WantLegacyAcks": &wire.WantLegacyAcks{Edition: 5, Next: []byte{1}},

		"Version":                  &wire.Version{Version: 300, Sum: [8]byte(run(1, 8)), Whole: true, Crowd: 125},
		"Roster":                   &wire.Roster{Data: []byte("a roster")},
		"Hello":                    &wire.Hello{Card: []byte("a card")},
		"Welcome":                  &wire.Welcome{Ready: true, Refused: wire.EnrollerRetired, Clock: storyTime},
		"Prefer":                   &wire.Prefer{Rank: 2, RetryTimeout: 1500 * time.Millisecond},
		"Ping":                     &wire.Ping{},
		"FreshnessRequest":         &wire.FreshnessRequest{Cell: "c02", Nonce: [12]byte(run(1, 12)), All: true},
		"FreshnessRequest.untimed": &wire.FreshnessRequest{Cell: "c02", Untimed: true},
		"FreshnessProofs":          &wire.FreshnessProofs{Request: [2]byte{1, 2}, Vouches: vouches},
		"RollRequest":              &wire.RollRequest{Version: 300, Nonce: [12]byte(run(1, 12)), Itemised: true},
		"Roll":                     &wire.Roll{Request: [2]byte{1, 2}, Absent: []byte{0, 4}, Tags: run(1, 12)},
		"RollCall":                 &wire.RollCall{Number: 7, Version: 300, Askers: []wire.Asker{{Device: key, Nonce: [12]byte(run(1, 12))}}},
		"RollAnswer":               &wire.RollAnswer{Number: 7, Tags: []wire.Tag{wire.Tag(run(1, 12))}},
		"Tunnel":                   &wire.Tunnel{Card: []byte("a card"), To: key},
		"Spliced":                  &wire.Spliced{},
		"Lookup":                   &wire.Lookup{Name: "bilal"},
		"Cards":                    &wire.Cards{Cards: [][]byte{[]byte("a card"), []byte("another")}},
		"Unknown":                  &wire.Unknown{Name: "bilal"},
		"Upload":                   &wire.OldUpload{To: "bilal", Segment: segment, All: true, Letter: letter, Tags: tags},
		"Upload.first":             &wire.OldUpload{To: "bilal", Segment: segment, Opening: &wire.Opening{Header: first}, Letter: letter, Tags: tags},
		"Upload.linked":            &wire.OldUpload{To: "bilal", Segment: segment, Opening: &wire.Opening{Header: restarted, Card: []byte("a card")}, Letter: linked, Tags: tags},
		"Offer":                    &wire.OldOffer{To: "bilal", Holding: holding, Unsaved: 0b10000, Opening: opening, Nonce: 99},
		"Receipts":                 &wire.OldReceipts{Segment: segment, Seq: 4, Vouches: vouches},
		"Want":                     &wire.OldWant{Segment: segment, Letters: 0b1000, Vouches: vouches[:1]},
		"Refusal":                  &wire.Refusal{Segment: segment, Reason: wire.MailboxFull},
		"Deliver":                  &wire.OldDeliver{Segment: segment, Seq: 4, Body: letter.Body},
		"Deliver.first":            &wire.OldDeliver{Segment: segment, Seq: 1, Body: letter.Body, Opening: delivered, Unconfirmed: 2, Sig: letter.Sig},
		"Have":                     &wire.Have{Holding: holding, Opening: opening},
		"Have.unread":              &wire.Have{Holding: wire.Holding{Ack: wire.Ack{Segment: segment}, Held: 1}},
		"Acknowledge":              &wire.OldAcknowledge{Ack: mark},
		"Acknowledge.tally":        &wire.OldAcknowledge{Ack: mark, Tally: &wire.Tally{Sum: [8]byte{1}, Proof: [8]byte{2}}},
		"Taken":                    &wire.Taken{Segment: segment, Count: 3, Tally: wire.Tally{Sum: [8]byte{1}, Proof: [8]byte{2}}},
		"Delivered":                &wire.OldDelivered{Ack: mark},
		"Delivered.forgotten":      &wire.OldDelivered{Ack: mark, Opening: opening, Vouch: vouches[0]},
		"LastAcks":                 &wire.LastAcks{From: "amina", Acks: []wire.Have{{Holding: holding, Opening: opening}}},
		"RecordsOffered":           &wire.RecordsOffered{Complete: true},
		"Forward":                  &wire.Forward{Ticket: 5, Device: key, Frame: &wire.Lookup{Name: "bilal"}},
		"Return":                   &wire.Return{Ticket: 5, Frame: &wire.Unknown{Name: "bilal"}},
		"Compare":                  &wire.Compare{Table: wire.CardTable, Group: wire.WholeTable, Digest: digest},
		"Compared":                 &wire.Compared{Version: 7, Buckets: buckets},
		"Manifest":                 &wire.Manifest{Items: []wire.Holding{holding}},
		"Holdings":                 &wire.Holdings{Version: 7, Items: []wire.Holding{holding}},
		"Parcel":                   &wire.Parcel{Packets: []wire.Packet{{Opening: *opening, Ack: mark, Letters: []wire.OldLetter{letter}}}},
		"Finished":                 &wire.Finished{Version: 7, Lacking: true},
		"Incarnation":              &wire.Incarnation{Number: 200},
		"StatusRequest":            &wire.StatusRequest{},
		"Status":                   &wire.Status{Version: 7, Ready: true, Settled: true, Devices: 1, Queued: 2, QueuedBytes: 3, Cards: 4, Room: 1 << 40, Clock: storyTime},
		"Status.removed":           &wire.Status{Version: 7, Ready: true, Removed: true, WaitingFor: []string{"c01-a", "c01-b"}, HandedOver: []string{"c01-c"}},
		"Status.alarm":             &wire.Status{Alarm: true},
		"DevicesRequest":           &wire.DevicesRequest{After: "amina"},
		"Devices":                  &wire.Devices{Items: []wire.Sighting{{Name: "bilal", Version: 7, Seen: storyTime, Connected: true}, {Name: "chen"}}},
		"Desk":                     &wire.Desk{Ticket: 5, Payload: []byte("a call")},

		"Hello.stamped":      &wire.Hello{Card: []byte("a card"), Stamp: &stamp},
		"Prefer.copies":      &wire.Prefer{Rank: 1, RetryTimeout: time.Second, CopyDelay: 60 * time.Millisecond, Rate: 8000},
		"Upload.copy":        &wire.OldUpload{To: "bilal", Segment: segment, Copy: true, Letter: letter, Tags: tags},
		"Deliver.behind":     &wire.OldDeliver{Segment: segment, Seq: 1, Body: letter.Body, Link: linked.Link, Sig: letter.Sig, Opening: delivered, Behind: true},
		"Status.doubts":      &wire.Status{LostStore: storyTime, Copied: true, Mended: []wire.Removal{{Cell: "c01", Version: 6}}, Spares: 2, CopiedDevices: 3, Unreachable: []string{"c02"}, OnLostStores: true},
		"Status.filling":     &wire.Status{LacksRecords: true},
		"OwnStamp":           &wire.OwnStamp{Stamp: stamp},
		"KeptStamp":          &wire.KeptStamp{Stamp: wire.Stamp{Number: 1, Start: stamp.Start, Sig: stamp.Sig}},
		"DeviceStamps":       &wire.DeviceStamps{Items: []wire.DeviceStamp{{Card: []byte("a card"), Stamp: stamp}}},
		"AskEarlier":         &wire.AskEarlier{Segment: segment, From: "amina", FromKey: [8]byte(run(1, 8)), Serial: 2, Index: 3, Marked: true, Later: []wire.SegmentID{later.Prev}},
		"Earlier":            &wire.Earlier{Segment: segment, Waiting: true},
		"RecordsRequest":     &wire.RecordsRequest{Names: []string{"bilal"}, WholeCell: true, From: wire.Cursor{Part: 1, Skip: 2}, PastRoster: 3, Probe: [][]byte{[]byte("a card")}},
		"Records":            &wire.Records{Version: 7, More: true, Cards: [][]byte{[]byte("a card")}, Next: wire.Cursor{Part: 1, Skip: 2}, PastRosters: 3, PastRoster: []byte("a roster"), Uncarried: [][4]byte{{1, 2, 3, 4}}},
		"PastRoster":         &wire.PastRoster{Data: []byte("a roster")},
		"SlowDown":           &wire.SlowDown{Wait: 250 * time.Millisecond},
		"Echo":               &wire.Echo{},
		"MailboxesRequest":   &wire.MailboxesRequest{Names: []string{"amina", "bilal"}},
		"Mailboxes":          &wire.Mailboxes{Items: []wire.Mailbox{{Adopted: adopted, Letters: 2, Bytes: 300}}},
		"Adoptions":          &wire.Adoptions{Items: []wire.Adopted{adopted}},
		"Adoptions.keys":     &wire.Adoptions{Items: []wire.Adopted{adopted}, Keys: []wire.KeyID{first.ToKey}},
		"DevicesRequest.all": &wire.DevicesRequest{After: "amina", All: true},
		"Devices.revoked":    &wire.Devices{Items: []wire.Sighting{{Name: "chen"}}, Enrolments: []wire.Enrolment{{Standing: wire.Revoked, Since: 7}}},
		"Records.unadopted":  &wire.Records{Version: 7, Unadopted: 2},
		"Status.handovers":   &wire.Status{HandOvers: []wire.HandOver{{Relay: key, Version: 6}}},
		"Finished.handovers": &wire.Finished{Version: 7, HandOvers: []wire.HandOver{{Relay: key, Version: 6}}},
		"OfferClaim":         &wire.OldOfferClaim{Claim: claim, Nonce: 99, Card: []byte("a card")},
		"ClaimStatus":        &wire.OldClaimStatus{Claim: claimID, State: wire.ClaimHeld, Reason: wire.DiskFull, Vouch: vouches[1]},
		"ClaimAck":           &claimAck,
		"ClaimNotice":        &wire.OldClaimNotice{Subject: claim.Subject},
		"ClaimManifest":      &wire.ClaimManifest{Round: 5, Items: []wire.HandedClaim{{Claim: handed}, {Claim: handed, Opening: opening, Ack: mark}}},
		"ClaimHoldings":      &wire.ClaimHoldings{Round: 5, Version: 7, Items: []wire.ClaimHolding{{State: wire.LacksBlob}, {State: wire.ClaimAcked, Ack: claimAck}}},
		"Stage":              &wire.Stage{Handle: 5, Blob: blob, Entry: [8]byte(run(1, 8))},
		"Staged":             &wire.Staged{Handle: 5, Have: 6, Rewind: true, Refused: wire.Busy, Wait: time.Second},
		"Unstage":            &wire.Unstage{Handle: 5},
		"Fetch":              &wire.Fetch{Handle: 5, Blob: &blob, From: 6, Until: 70, Run: 8},
		"Fetch.stop":         &wire.Fetch{Handle: 5, Stop: true},
		"KeptClaimAcks":      &wire.KeptClaimAcks{Items: []wire.KeptClaimAck{{Claim: claim, Ack: claimAck, At: time.Unix(1_700_000_000, 0).UTC()}}},
		"Senders":            &wire.OldSenders{Stranded: true, After: "amina", Items: []wire.OldSender{{From: "bilal", Key: [8]byte{1}, Segment: segment, Acked: 3}}},
		"Chunks":             &wire.Chunks{Handle: 5, First: 6, Data: []byte("a chunk"), Next: wire.ChunkLink(run(1, 32)), Have: 70, Waited: true, Wait: time.Second},
	}
}

func frameVectors() vectors {
	v := make(vectors)
	for name, frame := range frames() {
		v[name] = wire.Append(nil, frame)
	}
	return v
}

func afterLength(frame []byte) []byte {
	_, n := binary.Uvarint(frame)
	return frame[n:]
}

func TestFramesMeanWhatTheyMeant(t *testing.T) {
	eachWireSet(t, func(t *testing.T, set string) {
		meanings, today := frames(), frameVectors()
		for name, old := range readVectors(set, framesName) {
			if got, err := wire.Decode(afterLength(old)); err != nil || !reflect.DeepEqual(got, meanings[name]) {
				t.Errorf("%s now reads as %+v, %v", name, got, err)
			}
			// An old peer ignores fields that are added at the end.
			if !bytes.HasPrefix(afterLength(today[name]), afterLength(old)) {
				t.Errorf("%s is now written as %x", name, today[name])
			}
		}
	})
}

func TestEveryTypeOfFrameHasASample(t *testing.T) {
	var sampled [128]bool
	for _, frame := range frameVectors() {
		sampled[afterLength(frame)[0]] = true
	}
	for number := 1; number < len(sampled); number++ {
		if frame, err := wire.Decode([]byte{byte(number)}); (frame != nil || err != nil) && !sampled[number] {
			t.Errorf("type %d has none", number)
		}
	}
}
