package inbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/bulk"
	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A message takes its place in the inbox without its attachments. A letter whose body is a blob is taken
// only when that is whole, so such a body keeps its place in the order.

// Files is the inbox's side of attachments and large bodies.
type Files struct {
	*fetch.Fetcher
	in    *Inbox
	shelf *shelf.Shelf
	// WhyAwaited, if it is set, may know why a file does not come from the relays.
	WhyAwaited func(wire.Blob) string
	checks     map[roster.Key]*claimCheck // by owner
	// carriers are the ways other than relays by which each name's mail has lately come.
	carriers *recent.Map[string, []Way]
	covers   *recent.Map[wire.WantCover, *coverSearch]
	judging  judging
	underWay []givenAnswer
	arrival  host.Alarm // for the last of those
}

func newFiles(in *Inbox, s *shelf.Shelf) *Files {
	f := &Files{in: in, shelf: s, judging: newJudging(), checks: make(map[roster.Key]*claimCheck), carriers: recent.New[string, []Way](1024)}
	f.covers = recent.New[wire.WantCover, *coverSearch](4096)
	f.Fetcher = fetch.New(in.env, in.links, s, in.expiry, fetch.Hooks{
		Changed: f.changed, Awaited: in.reviewLife, BodyMoved: f.bodyMoved,
		Answer: func(c fetch.Claim, kind wire.AnswerKind) { f.answer(c, kind, nil) },
	})
	return f
}

// answer ends a claim. Unless one relay has asked, the answer takes two ways to the owners, and those of its carriers.
func (f *Files) answer(claim fetch.Claim, kind wire.AnswerKind, asker Way) {
	ways, says := []Way{asker}, subject{kind: kind, from: claim.From, ref: wire.Ref{ID: claim.ID}}
	if f.in.ledger.wasReopened(claim.From, claim.Message) {
		says.sum = wire.Reopened
	}
	if asker == nil {
		owners := f.in.owners.ways()
		carriers, _ := f.carriers.Get(claim.From)
		ways = slices.Concat(owners[:min(len(owners), 2)], carriers)
		f.noteUnderWay(says, ways)
	}
	f.in.answers.give(says, 0, ways)
}

// fillBody puts a large body into its message, and reports false while that is still to come.
func (f *Files) fillBody(h *held) bool {
	body, large := h.message.Fields.LargeBody()
	if !large {
		return true
	}
	if h.state == awaitsBody && f.Downloads().Started(body.Blob) {
		return false
	}
	h.message.Body = f.Body(h.from.Key, h.ref.ID, body)
	h.fetched = f.Downloads().Fetched(body.Blob)
	return h.message.Body != nil
}

// lacksBody reports whether a letter's body has stood still for a while, and two owners say that they lack the rest.
func (f *Files) lacksBody(h *held) bool {
	body, _ := h.message.Fields.LargeBody()
	return f.Downloads().Gone(body.Blob)
}

// awaitsMending reports whether a letter's body is still waited for though two owners lack it, since the third hopes to read it again.
func (f *Files) awaitsMending(h *held) bool {
	body, _ := h.message.Fields.LargeBody()
	owner, mends := f.Downloads().Mender(body.Blob)
	return mends && f.in.owners.awaitMending(owner, h.since)
}

func (f *Files) dropBody(h *held) {
	if body, large := h.message.Fields.LargeBody(); large {
		f.BodyUsed(body.Blob)
	}
}

// bodyMoved looks through all the queues, since several names may send one body.
func (f *Files) bodyMoved(b wire.Blob, progress fetch.Progress) {
	for _, q := range f.in.sortedQueues() {
		for _, h := range q.letters {
			if body, _ := h.message.Fields.LargeBody(); h.state != awaitsBody || body.Blob != b {
				continue
			}
			if progress != fetch.Stalled {
				f.noteChunks(q, h, b)
			}
			if progress == fetch.Whole && f.in.mayBeKnownElsewhere(h) { // the owners may have been given its ack meanwhile
				f.in.forgetRepliesBefore(q, f.in.env.Now()-f.in.replyLife())
			}
			if progress != fetch.Partial {
				f.in.reviewSoon(q)
			}
		}
	}
}

// noteChunks follows more of a letter's body. One that two owners hold earns its time on the link. One that two lack is no
// progress, since a liar may have the only copy. Any other may be a liar's too, or a saved text that a liar denies. It earns only
// what this link needs for it, so a liar must fill the link for as long as it holds mail up.
func (f *Files) noteChunks(q *queue, h *held, body wire.Blob) {
	fetched := f.Downloads().Fetched(body)
	holding, lacking := f.countHolders(h, body)
	switch more := int(max(fetched-h.fetched, 0)); {
	case holding >= 2:
		f.in.noteBrought(more, 0)
	case holding == 1 && lacking < 2:
		f.in.noteBroughtByOne(more)
	}
	h.fetched = fetched
	if alone := len(q.letters) == 1; alone || lacking < 2 {
		f.in.noteProgress(q, h, !alone)
	}
}

// countHolders takes an owner that has had no time to speak for one that has the body, since a phone's wakes may all be that short.
func (f *Files) countHolders(h *held, body wire.Blob) (holding, lacking int) {
	in, words := f.in, f.Downloads().Holdings(body)
	for _, owner := range in.env.Home().Relays {
		switch word := words[owner.Key]; {
		case word == bulk.Whole, word == bulk.Unsaid && !in.owners.isAway(owner.Key) && in.env.Now() < h.since+timers.LongestHold:
			holding++
		case word == bulk.Lacking:
			lacking++
		}
	}
	return holding, lacking
}

// took takes on the claims of a letter, after its message has held what it wants of the blobs.
func (f *Files) took(h *held, shown bool) {
	id := h.ref.ID
	if h.letter.Form == wire.Converted {
		id = f.in.legacy.ClaimedAs(h.letter, h.from)
	}
	for _, b := range h.message.Fields.Blobs() {
		if shown {
			f.Named(h.from.Key, b)
		}
		claim := fetch.Claim{From: h.letter.From, Message: id, ID: letter.ClaimID(h.from.Key, id, b)}
		switch {
		case shown || f.Wants(b) || f.WasNamed(h.from.Key, b):
			f.Owe(claim, b)
			if h.cameOnlyNearby() {
				f.AwaitUpload(b)
			}
		case h.predecessorHad:
			f.in.ledger.noteClaimAnswer(claim.From, claim.ID, wire.FileCame)
			f.answer(claim, wire.FileCame, nil)
		default:
			f.answer(claim, wire.FileMissed, nil)
		}
	}
	f.dropBody(h)
}

// oweUnder has a shown message's files answered under a second id of that message too.
func (f *Files) oweUnder(h *held, id wire.ID) {
	for _, b := range h.message.Fields.Blobs() {
		f.Owe(fetch.Claim{From: h.letter.From, Message: id, ID: letter.ClaimID(h.from.Key, id, b)}, b)
	}
}

// takeClaimNotice answers an owner that keeps a file for a message which the device has acknowledged.
func (in *Inbox) takeClaimNotice(way Way, n *wire.ClaimNotice) {
	f := in.files
	if n.Ack != nil {
		in.believe(n.Ack)
	}
	if !in.ledger.knows(n.From, n.Message) && (in.legacy == nil || !in.legacy.Knows(n.From, n.Message)) {
		return
	}
	// The id is worked out here, or a liar could name one message, and have another's file given up.
	claim := fetch.Claim{From: n.From, Message: n.Message, ID: letter.ClaimID(n.Sender, n.Message, n.Blob)}
	named := f.WasNamed(n.Sender, n.Blob) || f.WasNamed(namedBy(n.Message), n.Blob)
	if named && in.allows(item{way: way, id: claim.ID, notice: true}) {
		way.Account(n, links.Needed)
	}
	f.BodyPassed(n.Blob, n.Message)
	kind, answered := in.ledger.claimAnswer(n.From, claim.ID)
	switch {
	case answered:
		f.answer(claim, kind, way)
	case f.Wants(n.Blob):
		if !isLink(way) {
			f.AwaitUpload(n.Blob)
		}
		f.Remind(claim, n.Blob)
	case named:
		f.answer(claim, f.Outcome(n.Blob), way)
	case in.ledger.lacks(n.From, n.Message):
		f.seekCover(way, n, claim)
	case in.history.isOnlyStore(): // this store has had the message, and does not await the file
		f.answer(claim, wire.FileMissed, way)
	}
}

// answeredElsewhere takes the lost store's answer to a claim. It gives the owners that again with the message's ack, since
// they keep a file until they have both.
func (f *Files) answeredElsewhere(a *wire.Answer) {
	c := f.Answered(a)
	f.in.ledger.noteClaimAnswer(c.From, c.ID, a.Kind)
	f.answer(c, a.Kind, nil)
	if f.in.ledger.knows(c.From, c.Message) {
		f.in.answers.ack(c.From, wire.Ref{ID: c.Message}, f.in.owners.ways()...)
	}
}

func (f *Files) hold(pos uint64, m *rows.Message) {
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) {
			f.Hold(a.Blob, m.Peer, pos)
		} else if !f.shelf.Whole(a.Blob) { // a former phone has declined it
			f.GiveUp(a.Blob)
		}
	}
}

func (f *Files) release(pos uint64, m *rows.Message) {
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) {
			f.Release(a.Blob, pos)
			f.dropStandIn(pos, i)
		}
	}
}

// describe lists a message's attachments as they stand.
func (f *Files) describe(m *rows.Message) []report.Attachment {
	if !m.ShowsFiles() {
		return nil
	}
	list := report.Describe(m.Fields)
	for i, a := range m.Fields.Attachments() {
		if m.Skips(i) {
			list[i].State = report.Declined
		} else {
			f.Describe(a.Blob, &list[i])
		}
		if list[i].Reason == "" && f.Awaits(a.Blob) && !m.Nearby && f.WhyAwaited != nil {
			list[i].Reason = f.WhyAwaited(a.Blob)
		}
		if list[i].Reason == "" && list[i].State == report.Pending && f.Downloads().Lacked(a.Blob) {
			list[i].Reason = "it has not reached this device's relays yet: its sender may have no internet connection"
		}
	}
	return list
}

func (f *Files) changed(pos uint64) {
	var m rows.Message
	in := f.in
	if pos > in.synced {
		in.answers.afterCommit(func() { f.changed(pos) }) // the message itself is told first
	} else if in.findShown(pos, &m) {
		in.env.Notify(report.Event{Kind: report.Transferring, Incoming: in.describe(pos, &m), Conversation: m.Conversation()})
	}
}

func (f *Files) find(pos uint64, index int, m *rows.Message) (label.Attachment, error) {
	if !f.in.findShown(pos, m) {
		return label.Attachment{}, report.ErrNoMessage
	}
	return m.Attachment(index)
}

// Decline gives up an attachment, and erases what has come of it. A Sync must follow.
func (f *Files) Decline(pos uint64, index int) error {
	var m rows.Message
	a, err := f.find(pos, index, &m)
	if err != nil || m.Skips(index) {
		return err
	}
	m.Skipped |= 1 << index
	m.Fields = m.Fields.WithoutKey(index)
	record.Put(f.in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
	f.Release(a.Blob, pos)
	f.dropStandIn(pos, index)
	f.in.reviewLife(pos)
	f.in.env.Store.Sync(func() { f.changed(pos) })
	return nil
}

// Fetch asks for an attachment that was put off, or seemed lost.
func (f *Files) Fetch(pos uint64, index int) error {
	var m rows.Message
	a, err := f.find(pos, index, &m)
	if err == nil && m.Skips(index) {
		return report.ErrDeclined
	}
	f.Urge(a.Blob)
	if standIns := f.standIns(pos); err == nil && standIns != nil {
		f.Urge(standIns[index].Blob)
	}
	return err
}
