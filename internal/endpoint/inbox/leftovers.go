package inbox

import (
	"tideline.example/driftwood/internal/endpoint/grants"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Leftover is an opened letter that was sealed for a former phone of the device's name. It joins no queue: package
// recovery gives it its turn.
type Leftover struct {
	in *Inbox
	h  *held

	givenUp bool // as a phone between the two was told
}

// A Taking is how far a Leftover has come.
type Taking uint8

const (
	Taken      Taking = iota
	HadAlready        // its sender has sent it again meanwhile
	AwaitsBody        // which is being fetched
	BodyIsGone        // two owners lack that
	DoesNotFit
	Unshown // it was taken, and is from one program to another
)

// Took reports whether this very store has taken a message. That a lost one has acknowledged it does not count.
func (in *Inbox) Took(from string, id wire.ID) bool {
	return in.ledger.knows(from, id) && !in.ledger.lacks(from, id)
}

// OpenLeftover returns nil for a letter that its sender's card does not prove, or that the keys do not open.
func (in *Inbox) OpenLeftover(way Way, f *wire.Deliver, keys *grants.FormerKeys) *Leftover {
	l := &f.Letter
	in.learnEnds(f)
	from := in.senderOf(l.Route, f.Card)
	if from == nil || !letter.Signed(from.Key, l) {
		return nil
	}
	salt, text, err := keys.Open(l, from)
	if err != nil {
		return nil
	}
	h := &held{letter: l, ref: letter.RefOf(l), from: from, message: in.messageOf(l, salt, text), ways: []carrier{{Way: way}}, since: in.env.Now()}
	h.message.Peer, h.formerAcked = l.From, f.Acked
	h.readKeyMark()
	h.message.MayRepeat = true // the former phone may have shown it, and been lost before its ack had left
	in.readNotice(h)
	return &Leftover{in, h, f.GivenUp}
}

// Take puts the message into the inbox, and acknowledges it under the device's own key, if it can.
func (o *Leftover) Take() Taking {
	in, h, name := o.in, o.h, o.h.letter.From
	switch {
	case in.Took(name, h.ref.ID):
		in.files.dropBody(h)
		return HadAlready
	case !in.hasRoom(h):
		in.followRoom()
		return DoesNotFit
	case in.files.fillBody(h):
	case in.files.lacksBody(h) && h.formerAcked && len(h.message.Fields.Attachments()) > 0:
		h.message.Fate = label.Incomplete // the former phone had the text, and may not have had its files
	case in.files.lacksBody(h):
		in.files.dropBody(h)
		return BodyIsGone
	default:
		h.state = awaitsBody
		return AwaitsBody
	}
	resent := in.isResend(h)
	if in.ledger.lacks(name, h.ref.ID) {
		in.takeAgain(h, !resent)
	} else {
		in.take(&queue{name: name}, h, !resent)
	}
	if resent {
		return HadAlready
	}
	if h.formerAcked {
		in.files.askWhatFormerHad(h)
	}
	if o.givenUp {
		in.files.StopAwaiting(h.from.Key, h.ref.ID)
	}
	from := in.ledger.correspondent(name)
	from.lastTicked, from.protected = false, false // the backup still has its key
	in.ledger.putCorrespondent(name, from)
	in.Review(name)
	if h.message.Fields.Automatic() {
		return Unshown
	}
	return Taken
}

// Overtakes has the message marked as of unknown order, since the one that it names may yet come.
func (o *Leftover) Overtakes() { o.h.mayPassEarlier = true }

// Fetched is how much of the letter's large body has come.
func (o *Leftover) Fetched() int64 {
	body, _ := o.h.message.Fields.LargeBody()
	return o.in.files.Downloads().Fetched(body.Blob)
}

// AfterCommit calls f once all that the inbox has taken is on disk, and can be listed.
func (in *Inbox) AfterCommit(f func()) { in.answers.afterCommit(f) }
