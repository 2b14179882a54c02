package relay_test

import (
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/internal/testkit/sim"
	"tideline.example/driftwood/internal/testkit/sim/world"
)

// sentTo counts the frames of a kind that reach a node and pass a test.
func sentTo[F wire.Frame](n *sim.Network, node *world.Node, counts func(F) bool) *int {
	return sim.Tally(n, func(_, to *world.Node, frame wire.Frame) int {
		if f, ok := frame.(F); ok && to == node && counts(f) {
			return 1
		}
		return 0
	})
}

func relayOutside(n *sim.Network, d *sim.Device) *sim.Relay {
	seated := n.Seated()
	return seated[slices.IndexFunc(seated, func(r *sim.Relay) bool { return !slices.Contains(d.Home(), r) })]
}

func TestARelayOfAnotherCellLearnsNothingOfWhoHasMailOrHasTakenIt(t *testing.T) {
	for _, burned := range []bool{false, true} {
		n, from, to := sim.Script(t, sim.Config{Cells: 2})
		sim.AwaitDelivered(n, from.Send(to, 100))
		to.Kill()
		n.AwaitSaved(sim.Soon, from.Send(to, 100))
		seized := relayOutside(n, to)
		if burned {
			n.Burn(seized)
			n.Publish()
			sim.AwaitSettled(n)
		}
		seized.Destroy()
		spy := sim.DialAs(n, seized.Key, to.Home()[0])
		hashes := sentTo(n, spy.Node, func(f *wire.Compared) bool { return len(f.Buckets) > 0 })
		requests := make(map[wire.Digest]bool)
		sentTo(n, spy.Node, func(f *wire.AnswersRequest) bool { requests[f.Digest] = true; return true })
		offer := &wire.AnswerDigests{Version: to.Home()[0].Status().Version}
		offer.Shards = []wire.ShardDigest{{Shard: wire.Shard{Day: wire.DayOf(to.Wall()), Group: mailbox.BucketOf(to.Card.Name) / wire.Fanout}, Digest: wire.Digest{2}}}
		spy.Say(&wire.Compare{Table: wire.MailTable, Group: wire.WholeTable, Digest: wire.Digest{1}}, offer)
		n.Run(sim.Soon)
		if *hashes > 0 || len(requests) != 1 || !requests[wire.Digest{}] {
			t.Errorf("burned %v: it was given %d lists of hashes, and requests with the digests %v", burned, *hashes, requests)
		}
	}
}

func TestManifestsThatSearchAMonthOfAnswersGetAnOutsiderATenthOfTheLoop(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	phone := sim.Steal(n, to)
	for day := range 25 {
		ack := phone.Ack(from.Card.Name, wire.Ref{ID: wire.ID{byte(day + 1)}})
		ack.Answer.Day -= wire.Day(day)
		phone.Say(phone.SignAnswer(ack))
	}
	seized := relayOutside(n, to)
	seized.Destroy()
	liar := sim.DialAs(n, seized.Key, to.Home()[0])
	answers := sentTo(n, liar.Node, func(*wire.Holdings) bool { return true })
	question := &wire.Manifest{Lists: []wire.LetterList{{From: from.Card.Name, To: to.Card.Name, ToKey: to.Card.KeyID(), Refs: slices.Repeat([]wire.Ref{{Date: wire.MaxDate}}, wire.MaxBatch)}}}
	for range 200 {
		liar.Link.Send(question)
	}
	n.Run(time.Second)
	if work := time.Duration(*answers*wire.MaxBatch*25) * timers.RowRead; *answers == 0 || work > time.Second/5 {
		t.Errorf("in a second it had %d answers, which took %v", *answers, work)
	}
}

// twoTextsForAStolenPhone has one that the phone's holder acknowledges, and one that names it and is left waiting.
func twoTextsForAStolenPhone(t *testing.T) (n *sim.Network, to *sim.Device, thief sim.Thief, taken *wire.Acknowledge, refs []wire.Ref) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	texts := sim.SendSome(from, to, 2, 100)
	n.AwaitSaved(sim.Soon, texts...)
	from.Destroy()
	n.Lossy = true // the first text is taken by its recipient's key, and is in no inbox
	thief = sim.Steal(n, to)
	taken = thief.Ack(from.Card.Name, texts[0].Letters[0].Ref)
	thief.Say(taken)
	if queued := queuedAtHome(to); queued != 3 {
		t.Fatalf("%d letters wait", queued)
	}
	return n, to, thief, taken, []wire.Ref{texts[0].Letters[0].Ref, texts[1].Letters[0].Ref}
}

func TestARevokedPhoneAndALiarEraseNoMailWithAnAckThatTheyRewrite(t *testing.T) {
	for _, rewrite := range []string{"falsely signed", "of another kind"} {
		n, to, thief, taken, refs := twoTextsForAStolenPhone(t)
		n.PublishCards(to.Revoke())
		n.Run(sim.Soon)
		later := &wire.Acknowledge{Answer: taken.Answer}
		if later.Answer.Serial = wire.MaxSerial; rewrite == "of another kind" {
			later.Answer.Kind = wire.FileCame
			later = thief.SignAnswer(later)
		}
		for seat, owner := range to.Home() {
			later.Tags[seat] = proof.NewPairs(to.Identity.Key, 1).With(owner.Key).AnswerTag(&later.Answer)
		}
		seized, a := relayOutside(n, to), later.Answer
		seized.Destroy()
		for _, owner := range to.Home() {
			liar := sim.DialAs(n, seized.Key, owner)
			liar.Say(later, &wire.Forward{Ticket: 2, Frame: &wire.Dispute{From: a.From, To: a.To, ToKey: a.ToKey, Ref: a.Ref, OfAnswer: true}})
			shown := sentTo(n, liar.Node, func(f *wire.Holdings) bool {
				return f.Items[0].Answer != nil && f.Items[0].Answer.Answer == taken.Answer && f.Items[1].Held
			})
			liar.Say(&wire.Manifest{Lists: []wire.LetterList{{From: a.From, To: a.To, ToKey: a.ToKey, Refs: refs}}})
			if n.Run(sim.Soon); *shown != 1 {
				t.Errorf("after an answer %s, %s lacks the true ack or the letter behind it", rewrite, owner)
			}
		}
	}
}

func TestABurnSettlesAndKeepsTheMailBehindAnAckThatItsSignerHasRewritten(t *testing.T) {
	n, to, thief, taken, _ := twoTextsForAStolenPhone(t)
	later := &wire.Acknowledge{Answer: taken.Answer}
	later.Answer.Kind, later.Answer.Serial = wire.FileCame, taken.Answer.Serial+1
	thief.Say(thief.SignAnswer(later))
	sim.ReplaceHome(n, to)
	if queued := queuedAtHome(to); queued != 3 {
		t.Errorf("the new owners have %d letters", queued)
	}
}

func TestNewOwnersSettleThoughTheAckOfAFilesTextIsRewritten(t *testing.T) {
	for _, daysBefore := range []wire.Day{0, 1} {
		for _, revoked := range []bool{false, true} {
			n, from, to := sim.Script(t, sim.Config{Cells: 2})
			to.Kill()
			m := from.SendFile(to, sim.PhotoSize)
			n.AwaitSaved(time.Minute, m)
			from.Destroy()
			n.Lossy = true
			thief := sim.Steal(n, to)
			taken := thief.Ack(from.Card.Name, m.Letters[0].Ref)
			later := &wire.Acknowledge{Answer: taken.Answer}
			taken.Answer.Day -= daysBefore
			thief.Say(thief.SignAnswer(taken))
			later.Answer.Kind, later.Answer.Serial = wire.FileCame, taken.Answer.Serial+1
			if later = thief.SignAnswer(later); revoked {
				n.PublishCards(to.Revoke())
				n.Run(sim.Soon)
				seized := relayOutside(n, to)
				seized.Kill()
				for _, owner := range to.Home() {
					sim.DialAs(n, seized.Key, owner).Say(later)
				}
				seized.Start()
			} else {
				thief.Say(later)
			}
			n.Burn(to.Home()[0])
			n.Publish()
			sim.AwaitSettled(n)
			sim.ReplaceHome(n, to)
		}
	}
}

func TestALetterThatALiarCallsAnOrphanGetsNoReceiptBeforeTheOneThatItNames(t *testing.T) {
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	sender, seized := sim.Steal(n, from), relayOutside(n, from)
	first := sender.Write(to, wire.Ref{}, nil)
	second := sender.Write(to, refOf(first), nil)
	third := sender.Write(to, refOf(second), nil)
	fourth := sender.Write(to, refOf(third), nil)
	if !slices.Contains(to.Home(), seized) {
		t.Fatal("both are of one cell")
	}
	seized.Destroy()
	for _, owner := range to.Home() {
		if owner != seized {
			sim.DialAs(n, seized.Key, owner).Say(&wire.Parcel{Cards: [][]byte{from.Card.Bytes()}, Letters: []wire.HandedLetter{{Letter: third.Letter, Orphan: true}, {Letter: second.Letter, Orphan: true}}})
		}
	}
	first.All, third.All, fourth.All = true, true, true
	if sender.Say(third, fourth); len(heard[*wire.Receipts](sender)) > 0 {
		t.Fatal("a receipt covers a letter that nobody has")
	}
	sender.Say(first)
	sender.Heard = nil
	if sender.Say(fourth); len(heard[*wire.Receipts](sender)) == 0 {
		t.Error("no receipt comes once the gap is closed")
	}
}
