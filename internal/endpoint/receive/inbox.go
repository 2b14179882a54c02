// Package receive takes in what relays deliver. It counts each segment's letters once and in order
// (letters.go), joins them into messages (parts.go), and acknowledges what is on disk (acks.go).
// rewinds.go, survey.go, gaps.go and positions.go are for a device that was restored or replaced, order.go for a sender
// that was, and unreadable.go for one with a newer version. room.go is for a full disk, and erase.go
// for what a deleted message may leave. blobs.go is for attachments and large bodies.
package receive

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/expiry"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Hooks connect an Inbox to the rest of the endpoint.
type Hooks struct {
	Advancing      func()             // a message may be about to take the next position
	Advanced       func()             // the last position has risen
	Committing     func()             // new mail is about to be synced
	Stamp          func() *wire.Stamp // for its ack, or nil
	Untraced       func() uint64      // the last position from the first release, which kept no id of a deleted message
	FoundGap       func()
	RestoredWithin func(time.Duration) bool          // the device has found that it went back
	Cramped        func()                            // mail has begun or ceased to wait for room
	Report         func(to string, r label.Report)   // tell a sender what became of its message
	Reported       func(from string, r label.Report) // a recipient has told this device

	Post     func(from string, ref team.Ref) (unlisted bool)
	TeamNews func(from string, ref team.Ref, list []byte)
	Annotate func(*report.Incoming) // adds what teams say of a message
}

// An Inbox is a device's received mail.
type Inbox struct {
	env    *env.Env
	links  *links.Set
	cards  *directory.Directory
	counts *rows.Counts
	expiry *expiry.Schedule
	index  *index.Index
	hooks  Hooks

	blobs   *Blobs
	holds   *holds
	room    *room
	rewinds *rewinds

	missed, stranded *survey

	synced   uint64 // the last position that is on disk
	incoming *recent.Map[wire.SegmentID, *inSegment]
	blocked  *recent.Map[wire.SegmentID, blocked]    // by the segment that each waits for
	unopened *recent.Map[wire.SegmentID, *inSegment] // signed by their senders, with headers that do not open
	wants    *recent.Map[wantKey, want]

	// What waits for the next sync.
	acks       []owedAck
	owes       map[owedAck]bool
	events     []report.Event
	committing bool

	droppedUntold bool   // a letter was dropped while the disk took no writes, and no relay knows
	repeatBytes   uint64 // that relays spent on offering mail again
	taken         uint64 // letters, in this run
	stamped       uint64 // those of them that a stamp has followed
}

// New opens the inbox.
func New(env *env.Env, links *links.Set, cards *directory.Directory, counts *rows.Counts, expiry *expiry.Schedule, index *index.Index, hooks Hooks) *Inbox {
	in := &Inbox{
		env: env, links: links, cards: cards, counts: counts, expiry: expiry, index: index, hooks: hooks,
		synced:   counts.Inbox(),
		incoming: recent.New[wire.SegmentID, *inSegment](2048),
		unopened: recent.New[wire.SegmentID, *inSegment](2048),
		wants:    recent.New[wantKey, want](256),
		blocked:  recent.New[wire.SegmentID, blocked](1024),
	}
	in.holds = &holds{
		env: env, links: links, retake: in.TakeLetter, acknowledge: in.oweAckAtHome,
		stranded:  func(from string) []wire.SegmentID { return in.blobs.stranded(from) },
		cramped:   in.waitsForRoom,
		ranOut:    recent.New[string, time.Duration](64),
		bySegment: make(map[wire.SegmentID]*hold),
	}
	in.room = &room{env: env, links: links, changed: hooks.Cramped, needs: make(map[wire.SegmentID]int64)}
	in.rewinds = &rewinds{
		env: env, links: links, restoredWithin: hooks.RestoredWithin, resume: in.resume,
		inquiries: make(map[string]*inquiry), askedAt: make(map[roster.Key]time.Duration),
	}
	record.Get(env.Store, []byte{rows.ResumptionTable}, in.rewinds)
	in.missed, in.stranded = &survey{in: in}, &survey{in: in, stranded: true}
	record.Get(env.Store, []byte{rows.SurveyTable}, in.missed)
	return in
}

// Last is the last position that is on disk.
func (in *Inbox) Last() uint64 { return in.synced }

// Holding reports whether any letter is held back.
func (in *Inbox) Holding() bool { return in.holds.any() || in.rewinds.inquiring() }

// RoomWanted is the most free space that a waiting message needs, or zero.
func (in *Inbox) RoomWanted() int64 { return in.room.wanted() }

func (in *Inbox) waitsForRoom(from string) bool {
	for id := range in.room.needs {
		if seg, _ := in.incoming.Get(id); seg != nil && seg.from == from && !in.holds.heldBack(seg) {
			return true
		}
	}
	return false
}

// WentBack follows the news that another store has run under the device's key.
func (in *Inbox) WentBack() {
	in.rewinds.wentBack()
	in.Survey()
}

// TakeEarlier takes an owner's answer about a letter that is held back.
func (in *Inbox) TakeEarlier(p *links.Path, f *wire.Earlier) { in.holds.takeAnswer(p, f) }

// TakeLastAcks takes an owner's answer about a name's mail, after the store went back.
func (in *Inbox) TakeLastAcks(p *links.Path, f *wire.LastAcks) { in.rewinds.takeAnswer(p, f) }

// RepeatBytes is what notices and repeated letters have cost the link.
func (in *Inbox) RepeatBytes() uint64 { return in.repeatBytes }

func (in *Inbox) countRepeat(frame wire.Frame) { in.repeatBytes += uint64(links.Cost(frame)) }

// takePart adds a message to the inbox with its last part.
func (in *Inbox) takePart(seg *inSegment, seq int, l *label.OldLabel, m rows.Message) {
	m.ID, m.Peer, m.SentMs, m.Body, m.Fields = l.ID, seg.from, l.Sent(seg.index), l.Data, l.Fields
	if !l.Named {
		m.ID = seg.form.MessageID(seg.key, seq, m.Salt)
	}
	if l.Parts > 1 {
		var whole bool
		m.Body, whole = in.assemble(seg, l)
		if !whole {
			return
		}
	}
	in.hooks.Advancing()
	if in.isRepeat(seg.fromKey, &m) {
		return
	}
	in.suspectGap(seg, &m)
	m.Late = in.overtaken(seg, &m)
	m.KeyChanged = !m.Fields.Automatic() && in.cards.Heard(seg.from, seg.fromKey) // an automatic one is never shown
	in.admit(&m)
}

// admit acts on a whole message that is new.
func (in *Inbox) admit(m *rows.Message) {
	news, isNews := m.Fields.Team(label.TeamNews)
	switch value, isReport := m.Fields.Get(label.Unread); {
	case !readable(m):
		in.addUnreadable(m)
	case isReport:
		var r label.Report
		record.Read(value, &r)
		in.hooks.Reported(m.Peer, r)
	case isNews:
		in.hooks.TeamNews(m.Peer, news, m.Body)
	default:
		in.add(m)
	}
}

// add gives a message the next position.
func (in *Inbox) add(m *rows.Message) (pos uint64) {
	pos = in.counts.NextInbox()
	m.ReceivedMs = max(in.env.Keeper.Now().UnixMilli(), 1)
	if ref, isPost := m.Fields.Team(label.Post); isPost {
		m.PostID, m.Unlisted = label.NamePost(m.Peer, m.ID, m.Fields, m.Body), in.hooks.Post(m.Peer, ref)
	}
	in.index.Add(rows.InboxTable, pos, m)
	in.blobs.hold(pos, m)
	in.planExpiry(pos, m)
	in.env.Store.Put(rows.PositionKey(rows.InboxTable, pos), wire.Marshal(make([]byte, 0, len(m.Body)+96), m))
	in.events = append(in.events, report.Event{Kind: report.Received, Incoming: in.describe(pos, m), Conversation: m.Conversation()})
	in.hooks.Advanced()
	return pos
}

// List returns at most limit messages after a position. It shows only what is on disk, so a
// position never changes its meaning.
func (in *Inbox) List(after uint64, limit int) (received []report.Incoming) {
	rows.Page(in.env.Store, rows.InboxTable, after, in.synced, limit, func(pos uint64, m *rows.Message) {
		received = append(received, in.describe(pos, m))
	})
	return received
}

// Find returns one message.
func (in *Inbox) Find(pos uint64) (report.Incoming, bool) {
	var m rows.Message
	if pos > in.synced || !in.find(pos, &m) {
		return report.Incoming{}, false
	}
	return in.describe(pos, &m), true
}

func (in *Inbox) describe(pos uint64, m *rows.Message) report.Incoming {
	described := m.Incoming(pos)
	described.Attachments, described.Expires = in.blobs.describe(m), in.expiry.OnWall(described.Expires)
	if life := m.Fields.Life(); life > 0 && m.ExpiresMs == 0 { // the soonest that it could go
		described.Expires = in.env.Host.Clock().Wall.Add(life).Truncate(time.Millisecond)
	}
	in.hooks.Annotate(&described)
	return described
}

// Delete takes a message out of the inbox. Its position is not used again.
func (in *Inbox) Delete(pos uint64, done func(found bool)) {
	var m rows.Message
	found := pos <= in.synced && record.Get(in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
	if found {
		in.remove(pos, &m)
	}
	in.env.Store.Sync(func() { done(found) })
}
