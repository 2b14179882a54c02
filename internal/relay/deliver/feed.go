// Package deliver takes a mailbox's letters to its connected device. The owner that the device
// ranks first pushes every letter (push.go), and the second a copy of each text (copy.go). All
// three watch for the answers, and step in for a letter whose answer is late (standby.go). Most texts take a
// shorter way through all that (young.go). Streams take turns by class (turns.go), and calls for help go first (alarms.go).
package deliver

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
)

// Feeds is what all of a relay's feeds have in common.
type Feeds struct {
	node     *node.Node
	mail     *mailbox.Store
	stepIns  pace.Ration
	copies   pace.Ration
	backlogs backlogs
	alarms   alarms
	written  correspondents // nil until there are any

	watches, postponed         int // in all feeds
	mostWatches, mostPostponed int
	looks                      int // for streams' next letters, by which tests count the work

	// arriving is the letter that is being stored, which is pushed without being read back.
	arriving    *wire.Letter
	arrivingRef wire.Ref
}

// New returns the means to start feeds from a store.
func New(n *node.Node, mail *mailbox.Store) *Feeds {
	return &Feeds{node: n, mail: mail, mostWatches: allWatches, mostPostponed: allPostponed}
}

// A Feed delivers one mailbox over one link. It is the mailbox's mailbox.Reader.
type Feed struct {
	all     *Feeds
	host    host.Host
	link    host.Link
	mailbox *mailbox.Mailbox
	prefer  wire.Prefer
	version uint64 // of the device's roster
	stopped bool

	quickest time.Duration // of the retry timeouts that the device has given on this link

	pusher
	copier  copier
	watcher watcher
	quiet   quietLine
	sweeps  sweeps
	sounder sounder
	warning warning

	youngAlarm   host.Alarm
	onYoungAlarm func() // reviewYoung, made once
}

// A stream is a feed's progress through one queue. It ends when the queue empties.
type stream struct {
	queue *mailbox.Queue

	passed wire.Ref   // the lead has looked at every letter up to this one
	asked  []wire.Ref // to be pushed whatever the rank and the order
	wanted bool       // the device asked for those itself, and may lack their card
	flying int        // letters that are pushed and not yet answered
	turn   pace.Turn[*stream]

	postponed map[wire.Ref]bool       // the device has these, and cannot take them yet
	heldBack  map[wire.Ref]bool       // the last letters that were passed for following one of those
	shelved   map[wire.KeyID]wire.Ref // a key's letters up to this one go only if they are asked for; see shelf.go
	resume    host.Alarm              // goes back for them once a postponed letter is answered
	search    host.Alarm              // goes on with a long search for a letter that is not held back

	keyNotice

	notices
}

func (st *stream) ended() bool { return st.queue.Len() == 0 }

// Start begins to deliver a mailbox.
func (all *Feeds) Start(link host.Link, to mailbox.Address, prefer wire.Prefer) *Feed {
	f := &Feed{all: all, host: all.node.Host, link: link, prefer: prefer, version: all.node.Keeper.PeerVersion(link)}
	f.onYoungAlarm = f.reviewYoung
	f.window.LinkTrip, f.quickest = prefer.RetryTimeout, prefer.RetryTimeout
	f.window.Fit(f.rate(), prefer.RetryTimeout)
	f.mailbox = all.mail.Open(to, f)
	f.backlog, f.quiet.noticeAt = f.mailbox.Bytes(), f.host.Now()
	f.warnOfMailbox()
	f.soundHeld()
	f.sweep(&f.sweeps.start, func(st *stream) {
		f.watchFront(st, f.host.Now())
		f.enqueue(st)
	})
	return f
}

// Stop ends the feed for good.
func (f *Feed) Stop() {
	f.mailbox.Age()
	f.youngAlarm.Stop()
	f.watcher.alarm.Stop()
	f.copier.alarm.Stop()
	f.nextBurst.Stop()
	f.quiet.alarm.Stop()
	f.sweeps.stop()
	f.sounder.next.Stop()
	f.warning.alarm.Stop()
	for _, q := range f.mailbox.Queues() {
		if st, begun := q.Progress.(*stream); begun {
			st.end()
		}
		q.Progress = nil
	}
	f.all.watches -= len(f.watcher.watches)
	f.all.postponed -= f.postponed
	f.stopped, f.pusher, f.copier, f.watcher = true, pusher{}, copier{}, watcher{}
	f.mailbox.Close()
}

func (st *stream) end() {
	st.turn.Leave()
	st.quiet.Leave()
	st.resume.Stop()
	st.search.Stop()
	st.voidSearch.Stop()
	st.wake.Stop()
	st.nextKeyNotice.Stop()
}

// Prefer takes the device's new ranking of this relay.
func (f *Feed) Prefer(prefer wire.Prefer) {
	if prefer.Rank != f.prefer.Rank {
		f.mailbox.Age()
	}
	promoted, wasThin := prefer.Rank == 0 && !f.leads(), f.isThin()
	f.prefer, f.quickest = prefer, min(f.quickest, prefer.RetryTimeout)
	f.window.Fit(f.rate(), prefer.RetryTimeout)
	if wasThin && !f.isThin() {
		f.endQuietWaits()
	}
	if promoted {
		f.warnOfMailbox()
		f.sweep(&f.sweeps.promotion, f.enqueue)
	}
	f.reviewLine()
	f.reviewYoung()
	f.checkWatches()
}

func (f *Feed) leads() bool { return f.prefer.Rank == 0 }

// rate is that of the device's downlink, in bytes a second.
func (f *Feed) rate() int { return max(f.prefer.Rate, pace.LeastRate) }

// Flying is the bytes that have been pushed and not yet answered.
func (f *Feed) Flying() int { return f.window.Flying() }

// Waiting reports whether any mail waits, and when the last was answered through any owner.
func (f *Feed) Waiting() (waiting bool, progressAt time.Duration) {
	return f.mailbox.Bytes() > 0, f.window.ProgressAt
}

func (f *Feed) stream(q *mailbox.Queue) *stream {
	if q.Progress == nil {
		st := &stream{queue: q}
		q.Progress = st
		f.shelve(st)
	}
	return q.Progress.(*stream)
}

// Resume starts afresh on a queue whose sender has a better card.
func (f *Feed) Resume(q *mailbox.Queue) {
	st := f.stream(q)
	f.countPostponed(-len(st.postponed))
	f.boxes, st.postponed, st.pastVoid = nil, nil, wire.Ref{}
	st.unshelveAll()
	st.tryAfresh()
	f.watchFront(st, f.host.Now())
	f.rewind(st, wire.Ref{})
	f.pump()
}

// Arrived pushes a letter before it is on this relay's disk. That is safe because the recipient
// takes an id once, whoever else has the letter.
func (f *Feed) Arrived(q *mailbox.Queue, e mailbox.Entry, l *wire.Letter) {
	if e.Void() {
		return
	}
	st, from := f.stream(q), f.host.Now()
	if e.Ref.Compare(st.pastVoid) < 0 {
		st.pastVoid = e.Ref
	}
	if !st.follows(e) {
		st.tryAfresh()
	}
	if f.planCopy(st, e) {
		from += f.copyDelay()
	}
	f.watch(st, e, from)
	if st.isShelved(e) && f.leads() {
		st.ask(e.Ref)
	} else if e.Ref.Compare(st.passed) <= 0 {
		f.rewind(st, e.Ref)
	}
	if f.leads() {
		f.all.arriving, f.all.arrivingRef = l, e.Ref
		f.enqueue(st)
		f.pump()
		f.all.arriving = nil
	}
}

// Removed frees room in the window, and may let the letters behind go on.
func (f *Feed) Removed(q *mailbox.Queue, e mailbox.Entry) {
	st, now := f.stream(q), f.host.Now()
	if flight, flying := f.flights[e.Ref]; flying {
		f.window.Land(flight, now)
		f.endFlight(st, e.Ref)
	}
	f.window.ProgressAt, f.watcher.rescued, st.progressAt = now, 0, now
	wasPostponed, wasShelved := f.unpostpone(st, e.Ref), st.unshelve(e)
	if (wasPostponed || wasShelved) && !st.ended() {
		// The device may hold the letters behind this one too. Their answers get a moment to come.
		st.resume.NoLater(f.host, now+wire.CopyDelay, func() { f.goOn(st) })
	}
	if st.ended() {
		st.end()
	} else if st.tryAfresh() {
		f.watchFront(st, now)
	}
	f.dropMetWatches()
	f.pump()
}

// A box is what the letters that a recipient opens with one secret have in common.
type box struct {
	sender wire.KeyID
	start  [8]byte
	ended  bool // so the card goes again, with that news
}

const rememberedBoxes = 32

// opensBox reports whether a letter is the first of its box on this link, and its recipient may lack the card.
func (f *Feed) opensBox(l *wire.Letter, senderEnded bool) bool {
	if !senderEnded && f.all.hasCardFor(l) {
		return false
	}
	if f.boxes == nil {
		f.boxes = recent.New[box, struct{}](rememberedBoxes)
	}
	key := box{l.FromKey, [8]byte(l.Box[:]), senderEnded}
	_, known := f.boxes.Get(key)
	if !known {
		f.boxes.Put(key, struct{}{})
	}
	return !known || l.Form == wire.Converted
}
