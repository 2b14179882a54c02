package receive

import (
	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A message takes its place in the inbox without its attachments. A letter whose body is a blob is counted
// only when that is whole, so such a body keeps its place in the order (rule 20).

// Blobs is the inbox's side of attachments and large bodies.
type Blobs struct {
	*fetch.Fetcher
	inbox   *Inbox
	waiting map[wire.Blob]waitingLetter
}

// A waitingLetter is one whose body is on its way, as it was last delivered.
type waitingLetter struct {
	segment *inSegment
	path    *links.Path
	frame   *wire.OldDeliver
}

// UseShelf must be called before anything else.
func (in *Inbox) UseShelf(s *shelf.Shelf) {
	b := &Blobs{inbox: in, waiting: make(map[wire.Blob]waitingLetter)}
	restored := func() bool { return in.hooks.RestoredWithin(timers.HistoryNotice) }
	b.Fetcher, in.blobs = fetch.New(in.env, in.links, s, in.expiry, fetch.Hooks{
		Changed: b.changed, Awaited: in.reviewLife, Restored: restored, BodyMoved: b.bodyMoved, Commit: b.commit,
	}), b
}

// Blobs returns that part of the inbox.
func (in *Inbox) Blobs() *Blobs { return in.blobs }

func letterOf(seg *inSegment, seq int) fetch.Letter {
	return fetch.Letter{From: seg.fromKey, Ack: wire.Ack{Segment: seg.id, Acked: seq, Token: seg.token(seq)}}
}

// fillBody puts a large body into its label, and reports false while that is still to come.
func (b *Blobs) fillBody(p *links.Path, seg *inSegment, f *wire.OldDeliver, l *label.OldLabel) bool {
	body, large := l.Fields.LargeBody()
	if !large || l.Parts > 1 {
		return true
	}
	l.Data = b.Body(letterOf(seg, f.Seq), body)
	if l.Data == nil {
		b.waiting[body.Blob] = waitingLetter{seg, p, f}
	}
	return l.Data != nil
}

// awaits reports whether the next letter of a segment has come, and waits for its body.
func (b *Blobs) awaits(id wire.SegmentID, seq int) bool {
	for blob, w := range b.waiting {
		if !b.Wants(blob) {
			delete(b.waiting, blob)
		} else if w.frame.Segment == id && w.frame.Seq == seq {
			return true
		}
	}
	return false
}

// stranded lists a name's segments that wait for a body which two owners lack. It was never saved, and its
// sender may be gone, so nothing that the name sends after a break need wait for it.
func (b *Blobs) stranded(from string) (segments []wire.SegmentID) {
	for blob, w := range b.waiting {
		if w.segment.from == from && b.Stranded(blob) {
			segments = append(segments, w.segment.id)
		}
	}
	return segments
}

func (b *Blobs) bodyMoved(blob wire.Blob, whole bool) {
	w, found := b.waiting[blob]
	if found && whole {
		delete(b.waiting, blob)
		b.inbox.TakeLetter(w.path, w.frame)
	} else if found {
		b.inbox.holds.noteProgress(w.segment)
	}
}

// counted follows a letter whose message is in the inbox, or was there before.
func (b *Blobs) counted(seg *inSegment, seq int, fields label.Fields) {
	blobs := fields.Blobs()
	if len(blobs) == 0 {
		return
	}
	b.Counted(letterOf(seg, seq), blobs)
	if body, large := fields.LargeBody(); large {
		b.BodyUsed(body.Blob)
	}
}

func (b *Blobs) hold(pos uint64, m *rows.Message) {
	for _, a := range m.Fields.Attachments() {
		b.Hold(a.Blob, pos)
	}
}

func (b *Blobs) release(pos uint64, m *rows.Message) {
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) {
			b.Release(a.Blob, pos)
		}
	}
}

// awaited reports whether any of a message's attachments is still to come.
func (b *Blobs) awaited(m *rows.Message) bool {
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) && b.Awaits(a.Blob) {
			return true
		}
	}
	return false
}

// describe lists a message's attachments as they stand.
func (b *Blobs) describe(m *rows.Message) []report.Attachment {
	if m.Fate != label.Readable {
		return nil
	}
	list := report.Describe(m.Fields)
	for i, a := range m.Fields.Attachments() {
		if m.Skips(i) {
			list[i].State = report.Declined
		} else {
			b.Describe(a.Blob, &list[i])
		}
	}
	return list
}

func (b *Blobs) commit(then func()) {
	in, pos := b.inbox, b.inbox.counts.Inbox()
	var synced func()
	synced = func() {
		if pos > in.synced && in.committing {
			in.env.Store.Sync(synced)
		} else {
			then()
		}
	}
	in.env.Store.Sync(synced)
}

func (b *Blobs) changed(pos uint64) {
	var m rows.Message
	in := b.inbox
	if pos > in.synced && in.committing {
		in.env.Store.Sync(func() { b.changed(pos) }) // the message itself is told first
	} else if pos <= in.synced && in.find(pos, &m) {
		in.env.Notify(report.Event{Kind: report.Transferring, Incoming: in.describe(pos, &m), Conversation: m.Conversation()})
	}
}

func (b *Blobs) find(pos uint64, index int, m *rows.Message) (label.Attachment, error) {
	if pos > b.inbox.synced || !b.inbox.find(pos, m) {
		return label.Attachment{}, report.ErrNoMessage
	}
	return m.Attachment(index)
}

// Decline gives up an attachment, and erases what has come of it. A Sync must follow.
func (b *Blobs) Decline(pos uint64, index int) error {
	var m rows.Message
	a, err := b.find(pos, index, &m)
	if err != nil || m.Skips(index) {
		return err
	}
	m.Skipped |= 1 << index
	m.Fields = m.Fields.WithoutKey(index)
	record.Put(b.inbox.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
	b.Release(a.Blob, pos)
	b.inbox.reviewLife(pos)
	b.inbox.env.Store.Sync(func() { b.changed(pos) })
	return nil
}

// Fetch asks for an attachment that was put off, or seemed lost.
func (b *Blobs) Fetch(pos uint64, index int) error {
	var m rows.Message
	a, err := b.find(pos, index, &m)
	if err == nil && m.Skips(index) {
		return report.ErrDeclined
	}
	b.Urge(a.Blob)
	return err
}

// TakeNotice answers an owner that has a claim on a letter which it knows to be acknowledged. If this
// device has not counted the letter, it was restored, and asks to be shown that ack (rule 13).
func (b *Blobs) TakeNotice(p *links.Path, f *wire.OldClaimNotice) {
	in := b.inbox
	seg := in.segmentOf(f.Segment, nil)
	if seg != nil && seg.count >= f.Seq {
		if b.BodyPassed(f.Blob, seg.id, seg.count) {
			delete(b.waiting, f.Blob)
		}
		b.Fetcher.TakeNotice(p, letterOf(seg, f.Seq), f.Blob)
		return
	}
	have := &wire.Have{Holding: wire.Holding{Ack: wire.Ack{Segment: f.Segment}}}
	if seg != nil {
		have.Ack = seg.ack()
	}
	in.env.Store.Sync(func() { p.Send(have) })
}
