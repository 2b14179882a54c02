package formats

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// frames are what the lines of frames.txt mean. Neighbouring fields differ, so that a swap shows.
// A sample never changes: a new field gets a new sample.
func frames() map[string]wire.Frame {
	key, digest := roster.Key(run(0x20, 32)), wire.Digest(run(0x30, 16))
	vouches := []wire.Vouch{{Seat: 0, Version: 7, Proof: run(0xe0, 12)}, {Seat: 2, Version: roster.Window + 1, Proof: run(0xf0, 12)}}
	buckets := make([]wire.Digest, wire.Fanout)
	buckets[1] = digest
	stamp := wire.Stamp{Number: 9, Start: wire.StartID{1}, Previous: wire.StartID{2}, Rival: wire.StartID{3}, Copied: true, Sig: wire.Signature(run(0xa0, 64))}
	blob := wire.Blob{ID: [32]byte(run(0x11, 32)), Size: 150_000}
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
		kept   = wire.KeptAnswer{Answer: answer, Counts: true}
		cards  = [][]byte{[]byte("a card")}
		claim  = wire.Claim{Form: wire.Boxed, Route: route, Date: ref.Date, Message: ref.ID, Blob: blob, Sig: sig}
	)
	return map[string]wire.Frame{
		"Upload":       &wire.Upload{Letter: sealed, Tags: seats, Copy: true, Before: &answer, Card: []byte("a card")},
		"Receipts":     &wire.Receipts{Ref: ref, Vouches: proved},
		"Syncing":      &wire.Syncing{Ticket: 5, Ref: ref, Seat: 2, Tag: seats[0]},
		"Rejected":     &wire.Rejected{Ref: ref, Reason: wire.Busy},
		"Delivered":    &wire.Delivered{Answer: answer},
		"Offer":        &wire.Offer{Route: route, Refs: refs, Unsaved: true, Nonce: 5},
		"Want":         &wire.Want{From: "amina", To: "bilal", Refs: refs, Vouches: proved},
		"Deliver":      &wire.Deliver{Letter: sealed, Behind: true, Card: []byte("a card")},
		"Acknowledge":  &wire.Acknowledge{Answer: answer, Date: ref.Date, Tags: seats},
		"Postpone":     &wire.Postpone{From: "amina", Refs: refs},
		"Shown":        &wire.Shown{Answers: []wire.Answer{answer}, Cleared: []wire.Leap{leap}},
		"Introduction": &wire.Introduction{Proof: blob.ID, Card: cards[0], Sig: sig},
		"Loan":         &wire.Loan{Port: 7446, Path: "/path", Pin: "pin"},
		"Clock":        &wire.Clock{Time: ref.Date, Behind: true},
		"Wake":         &wire.Wake{Tag: 2, Address: "https://push.example.org/a", Key: [32]byte{1, 31: 2}, Made: storyTime, Sig: sig},
		"HandedWake":   &wire.HandedWake{Name: "bilal", Device: route.ToKey, Wish: wire.Wake{Tag: 2}},
		"Wake.ended":   &wire.Wake{Tag: 2, Rejected: true},
		"Knock":        &wire.Knock{Nonce: 5},
		"PouchPiece":   &wire.PouchPiece{Offset: 1024, Last: true, Data: []byte("sealed"), Confirmed: 5},
		"Courier":      &wire.Courier{Card: []byte("a card")},
		"Twin":         &wire.Twin{Start: wire.StartID(run(1, 8))},
		"Leftovers":    &wire.Leftovers{Key: route.ToKey, Letters: []wire.Deliver{{Letter: sealed, Card: cards[0]}}, Through: wire.Bookmark{From: "amina", Ref: ref}, Last: true},
		"Senders":      &wire.Senders{Lost: leap, After: "ada", Items: []wire.Sender{{From: "amina", Answer: &answer}}},
		"Ask":          &wire.Ask{Question: 5, From: "amina", To: "bilal", IDs: []wire.ID{ref.ID}, Before: ref.Date, Done: []wire.ID{sealed.ID}},
		"Reply":        &wire.Reply{Question: 5, Answers: []wire.KeptAnswer{{Answer: answer, Counts: true}}, Cards: [][]byte{[]byte("a card")}, Earlier: refs, Vouches: proved},
		"Dispute":      &wire.Dispute{From: "amina", To: "bilal", ToKey: route.ToKey, Ref: ref, OfAnswer: true},
		"OfferClaim":   &wire.OfferClaim{Claim: claim, Nonce: 5, Ack: &answer},
		"ClaimStatus":  &wire.ClaimStatus{Claim: ref.ID, State: wire.ClaimHeld, Vouch: proved[0]},
		"ClaimNotice":  &wire.ClaimNotice{From: "amina", Sender: key, Message: ref.ID, Blob: blob, Ack: &answer},

		"Alarm":          &wire.Alarm{Letter: sealed, Tags: seats, Card: cards[0]},
		"Passing.alarms": &wire.Passing{Kind: wire.Listen, Alarms: true, Window: 4},
		"Ping.backlog":   &wire.Ping{Backlog: true},
		"Prefer.alarms":  &wire.Prefer{Rank: 1, Rate: 5, Alarms: true},

		"WantCover":         &wire.WantCover{From: "amina", Message: ref.ID},
		"ClaimNotice.cover": &wire.ClaimNotice{From: "amina", Sender: key, Message: ref.ID, Blob: blob, HasCover: true, Cover: &wire.Deliver{Letter: sealed, Card: cards[0], Acked: true}},

		"Hello.greeting": &wire.Hello{Greeting: &wire.Greeting{Start: wire.StartID{1}, Previous: wire.StartID{2}, Serial: 3, Leaps: []wire.Leap{leap}}},
		"Manifest":       &wire.Manifest{Lists: []wire.LetterList{{From: "amina", To: "bilal", ToKey: route.ToKey, Refs: refs}}},
		"Parcel":         &wire.Parcel{Letters: []wire.HandedLetter{{Letter: sealed, Before: &kept}}, Cards: cards},
		"Holdings":       &wire.Holdings{Version: 7, LostStore: true, Items: []wire.LetterHolding{{Held: true}, {Answer: &kept}}},
		"AnswerDigests":  &wire.AnswerDigests{Version: 7, Shards: []wire.ShardDigest{{Shard: wire.Shard{Day: answer.Day, Group: 3}, Digest: digest}}},
		"AnswersRequest": &wire.AnswersRequest{Number: 5, Version: 7, Day: answer.Day, From: []byte{1}, Until: []byte{2}, Digest: digest, OnlyCompare: true},
		"AnswersPage":    &wire.AnswersPage{Number: 5, Until: []byte{2}, Answers: []wire.KeptAnswer{kept}, Cards: cards},
		"AnswersCopied":  &wire.AnswersCopied{Version: 7},
		"Owing":          &wire.Owing{Version: 7, Files: true},
		"ClaimManifest":  &wire.ClaimManifest{Round: 5, Items: []wire.HandedClaim{{Claim: claim, Ack: &kept}}, Cards: cards},
		"ClaimHoldings":  &wire.ClaimHoldings{Round: 5, Version: 7, Items: []wire.ClaimHolding{{State: wire.ClaimAcked, Acks: []wire.KeptAnswer{kept}}}},
		"LegacyAcks":     &wire.LegacyAcks{Edition: 5, Items: []wire.LegacyAck{{To: "bilal", Subject: ref.ID, ToKey: route.ToKey, From: "amina", Count: 3}}, Next: []byte{1}},
		"WantLegacyAcks": &wire.WantLegacyAcks{Edition: 5, Next: []byte{1}},

		"Bundle": &wire.Bundle{First: 300, Box: sealed.Box, Sig: sig, Depth: 2, Body: []byte("a body"), Nodes: []wire.Node{{1}, {2}}, Letters: []wire.Bundled{
			{Leaf: 1, Again: true, To: "bilal", ToKey: route.ToKey, Date: sealed.Date, ID: sealed.ID, After: ref, Waited: 9, Tick: 7, Own: run(1, 16)},
			{Leaf: 2, To: "bilqis.a-2", Date: sealed.Date, ID: ref.ID, Follows: wire.ShortID{5}, Waited: 9, Tick: 7, Own: run(2, 16)},
		}},
		"BundleAnswers": &wire.BundleAnswers{
			Receipts: []wire.JointReceipt{{Numbers: []uint64{300, 302}, Vouch: proved[0]}},
			Acks:     []wire.BundledAck{{Number: 301, RunSum: ref.ID, Serial: answer.Serial, Day: answer.Day, Sig: sig}},
		},
		"ReadersRequest":       &wire.ReadersRequest{Nonce: [8]byte{1}, Name: "bilal", Keys: []wire.KeyStart{{2}, {3}}},
		"Readers":              &wire.Readers{Nonce: [8]byte{1}, Bits: []byte{2}, Vouch: proved[0]},
		"SlotsRequest":         &wire.SlotsRequest{Nonce: [8]byte{1}, Cell: "c02", All: true, Addresses: []string{"amina", "bilal"}},
		"Slots":                &wire.Slots{Nonce: [8]byte{1}, Cell: "c02", Keys: []wire.SlotKey{{Place: 1, Slot: 2, Key: route.ToKey}}, Vouches: proved},
		"Upload.sole":          &wire.Upload{Letter: sealed, AsksSole: true},
		"Welcome.slots":        &wire.Welcome{Ready: true, Clock: storyTime, ShowsSlots: true},
		"RecordsOffered.slots": &wire.RecordsOffered{Complete: true, KeepsSlots: true, HasSlots: true},
		"Hello.shared":         &wire.Hello{Greeting: &wire.Greeting{Start: wire.StartID{1}, Serial: 3}, ReadsShared: true},
		"Incarnation.release":  &wire.Incarnation{Number: 200, Release: 5},
		"Status.release":       &wire.Status{Spares: 3, Release: 5, OldSpares: 2},

		"Hello.recall":       &wire.Hello{Greeting: &wire.Greeting{Start: wire.StartID{1}, Serial: 3, Recall: 2}},
		"Reply.takeover":     &wire.Reply{Question: 5, Takeover: wire.Takeover{Incomplete: true}},
		"OfferClaim.body":    &wire.OfferClaim{Claim: claim, Nonce: 5, Body: true},
		"ClaimManifest.body": &wire.ClaimManifest{Round: 5, Items: []wire.HandedClaim{{Claim: claim}, {Claim: claim, Body: true}}},
		"Chunks.claimed":     &wire.Chunks{Handle: 5, Have: 70, Claimed: true},
		"Owing.lost":         &wire.Owing{Version: 7, LostStore: true},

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
		"RollQuery":                &wire.RollQuery{Number: 7, Version: 300, Askers: []wire.Asker{{Device: key, Nonce: [12]byte(run(1, 12))}}},
		"RollAnswer":               &wire.RollAnswer{Number: 7, Tags: []wire.Tag{wire.Tag(run(1, 12))}},
		"RollRequest.proving":      &wire.RollRequest{Version: 300, Proving: true},
		"Roll.proving":             &wire.Roll{Tags: run(1, 12), Proving: &wire.RollProving{Plain: []byte{0, 2}, Held: 750 * time.Millisecond}},
		"RollQuery.proving":        &wire.RollQuery{Number: 7, Version: 300, Askers: []wire.Asker{{Device: key}}, Proving: 1},
		"RollAnswer.current":       &wire.RollAnswer{Number: 7, Tags: []wire.Tag{wire.Tag(run(1, 12))}, Current: true},
		"Tunnel":                   &wire.Tunnel{Card: []byte("a card"), To: key},
		"Spliced":                  &wire.Spliced{},
		"Lookup":                   &wire.Lookup{Name: "bilal"},
		"Cards":                    &wire.Cards{Cards: [][]byte{[]byte("a card"), []byte("another")}},
		"Unknown":                  &wire.Unknown{Name: "bilal"},
		"RecordsOffered":           &wire.RecordsOffered{Complete: true},
		"FirstCardsOffered":        &wire.FirstCardsOffered{Version: 48, Retired: []string{"c02"}},
		"CardList":                 &wire.CardList{IDs: []wire.Digest{{1, 2}}},
		"CardsLacking":             &wire.CardsLacking{Version: 48, Places: []int{0, 7}},
		"WantCards":                &wire.WantCards{Names: []string{"bilal"}},
		"CensusRequest":            &wire.CensusRequest{Behind: 48, Words: []string{"bil"}, MostNames: 8, Burn: 47},
		"Census":                   &wire.Census{Shares: []wire.Share{{Version: 48, Devices: 9, Connected: 2}}, Chosen: 1, Names: []string{"bilal"}, Held: 9},
		"Forward":                  &wire.Forward{Ticket: 5, Device: key, Frame: &wire.Lookup{Name: "bilal"}},
		"Return":                   &wire.Return{Ticket: 5, Frame: &wire.Unknown{Name: "bilal"}},
		"Compare":                  &wire.Compare{Table: wire.CardTable, Group: wire.WholeTable, Digest: digest},
		"Compared":                 &wire.Compared{Version: 7, Buckets: buckets},
		"Finished":                 &wire.Finished{Version: 7, Lacking: true},
		"Incarnation":              &wire.Incarnation{Number: 200},
		"StatusRequest":            &wire.StatusRequest{},
		"Status":                   &wire.Status{Version: 7, Ready: true, Settled: true, Devices: 1, Queued: 2, QueuedBytes: 3, Cards: 4, Room: 1 << 40, Clock: storyTime},
		"Status.removed":           &wire.Status{Version: 7, Ready: true, Removed: true, WaitingFor: []string{"c01-a", "c01-b"}},
		"Status.alarm":             &wire.Status{Alarm: true},
		"DevicesRequest":           &wire.DevicesRequest{After: "amina"},
		"Desk":                     &wire.Desk{Ticket: 5, Payload: []byte("a call")},

		"Prefer.resting":     &wire.Prefer{Rank: 2, RetryTimeout: time.Second, Resting: true},
		"Prefer.copies":      &wire.Prefer{Rank: 1, RetryTimeout: time.Second, CopyDelay: 60 * time.Millisecond, Rate: 8000},
		"Status.doubts":      &wire.Status{LostStore: storyTime, Copied: true, Mended: []wire.Removal{{Cell: "c01", Version: 6}}, Spares: 2, CopiedDevices: 3, Unreachable: []string{"c02"}, OnLostStores: true},
		"Status.filling":     &wire.Status{LacksRecords: true},
		"OwnStamp":           &wire.OwnStamp{Stamp: stamp},
		"KeptStamp":          &wire.KeptStamp{Stamp: wire.Stamp{Number: 1, Start: stamp.Start, Sig: stamp.Sig}},
		"RecordsRequest":     &wire.RecordsRequest{Names: []string{"bilal"}, WholeCell: true, From: wire.Cursor{Part: 1, Skip: 2}, PastRoster: 3, Probe: [][]byte{[]byte("a card")}},
		"Records":            &wire.Records{Version: 7, More: true, Cards: [][]byte{[]byte("a card")}, Next: wire.Cursor{Part: 1, Skip: 2}, PastRosters: 3, PastRoster: []byte("a roster"), Uncarried: [][4]byte{{1, 2, 3, 4}}},
		"PastRoster":         &wire.PastRoster{Data: []byte("a roster")},
		"SlowDown":           &wire.SlowDown{Wait: 250 * time.Millisecond},
		"Outages":            &wire.Outages{Cells: []wire.Outage{{Cell: "c01", Since: storyTime}}},
		"Status.standin":     &wire.Status{Release: 5, StandsInFor: 3},
		"Passing.listen":     &wire.Passing{Kind: wire.Listen, Window: 4},
		"Passing.call":       &wire.Passing{Kind: wire.Call, Route: route, Call: wire.PassageNonce{1}, Window: 1024, Card: []byte("a card"), Tag: wire.Tag{2}},
		"Passing.accept":     &wire.Passing{Kind: wire.Accept, Back: true, Route: route, Call: wire.PassageNonce{1}, Reply: wire.PassageNonce{3}, Patience: time.Second, Via: "c02-a", Tag: wire.Tag{2}},
		"Passing.data":       &wire.Passing{Kind: wire.Data, Route: route, Call: wire.PassageNonce{1}, Number: 5, Seen: 4, Frames: []byte{1, 5}, Via: "c02-a", Tag: wire.Tag{2}},
		"Passing.hangup":     &wire.Passing{Kind: wire.HangUp, Route: route, Call: wire.PassageNonce{1}},
		"Echo":               &wire.Echo{},
		"MailboxesRequest":   &wire.MailboxesRequest{Names: []string{"amina", "bilal"}},
		"Mailboxes":          &wire.Mailboxes{Items: []wire.Mailbox{{Adopted: adopted, Letters: 2, Bytes: 300}}},
		"Adoptions":          &wire.Adoptions{Items: []wire.Adopted{adopted}, Keys: []wire.KeyID{route.ToKey}},
		"DevicesRequest.all": &wire.DevicesRequest{After: "amina", All: true},
		"Devices":            &wire.Devices{Items: []wire.Sighting{{Name: "bilal", Version: 7, Seen: storyTime, Connected: true}}, Enrolments: []wire.Enrolment{{Standing: wire.Revoked, Since: 7}}},
		"Records.unadopted":  &wire.Records{Version: 7, Unadopted: 2},
		"Upload.former":      &wire.Upload{Letter: sealed, Former: &answer},
		"Deliver.acked":      &wire.Deliver{Letter: sealed, Acked: true},
		"Status.handovers":   &wire.Status{HandOvers: []wire.HandOver{{Relay: key, Version: 6}}},
		"Finished.handovers": &wire.Finished{Version: 7, HandOvers: []wire.HandOver{{Relay: key, Version: 6}}},
		"SignedHandOvers":    &wire.SignedHandOvers{Items: []wire.SignedHandOver{{HandOver: wire.HandOver{Relay: key, Version: 6}}}},
		"StrandedNotes":      &wire.StrandedNotes{Items: []wire.StrandedNote{{To: "bilal", From: "amina", Key: route.FromKey, Last: ref}}},
		"Stage":              &wire.Stage{Handle: 5, Blob: blob, Entry: [8]byte(run(1, 8))},
		"Staged":             &wire.Staged{Handle: 5, Have: 6, Rewind: true, Refused: wire.Busy, Wait: time.Second},
		"Unstage":            &wire.Unstage{Handle: 5},
		"Fetch":              &wire.Fetch{Handle: 5, Blob: &blob, From: 6, Until: 70, Run: 8},
		"Fetch.stop":         &wire.Fetch{Handle: 5, Stop: true},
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

func TestEachSampleReadsAsItWasWritten(t *testing.T) {
	meanings := frames()
	for name, frame := range frameVectors() {
		if got, err := wire.Decode(afterLength(frame)); err != nil || !reflect.DeepEqual(got, meanings[name]) {
			t.Errorf("%s reads as %+v, %v", name, got, err)
		}
	}
}

// Old peers are refused in the handshake. Even so, no frame of their mail may pass for one of today's.
func TestTheMailFramesOfTheOldWireAreUnknown(t *testing.T) {
	for _, release := range []string{"2.0.0", "2.1.0"} {
		old := readVectors(filepath.Join("testdata", release), framesName)
		for _, name := range []string{"Upload", "Offer", "Receipts", "Want", "Deliver", "Acknowledge", "Delivered", "Manifest", "Holdings", "Parcel", "OfferClaim", "ClaimAck"} {
			if got, err := wire.Decode(afterLength(old[name])); got != nil || err != nil {
				t.Errorf("%s of %s reads as %+v, %v", name, release, got, err)
			}
		}
	}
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
