// Package stamps finds out that a relay's store was emptied, went back or runs twice (rule 22), and
// keeps other relays' stamps so that they can find out too.
//
// A relay shows its stamp on each link that it dials, and is shown there any kept one that the stamp
// does not follow from. It also keeps a note outside its store, for when nobody else remembers.
package stamps

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/stamp"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A Note is what a relay keeps outside its store. The zero value says that it never had a seat.
type Note struct {
	Current wire.Stamp // the newest of the store that ran last
	// Missing is the newest stamp of the store whose place that one took. If it returns, nothing is
	// lost, unless the other was holding mail or new records, and is gone itself.
	Missing wire.Stamp
	Holding bool
	// Swapped says that the missing store had only taken the place of the one that runs now. Together they lack nothing.
	Swapped bool
}

// Code lists the fields of a stored Note.
func (n *Note) Code(c *wire.Coder) {
	n.Current.Code(c)
	n.Missing.Code(c)
	c.Flags(&n.Holding, &n.Swapped)
}

// Config is what a Watch is made of.
type Config struct {
	Node *node.Node
	Mesh *mesh.Mesh
	Mail *mailbox.Store
	Key  ed25519.PrivateKey

	Note     Note       // as last kept
	KeepNote func(Note) // must not block; may be nil
	// Changed is called when the first stamp can be shown, and when the store is found to be lost.
	Changed func()
}

// A Watch is a relay's stamps, its own and its peers'.
type Watch struct {
	mailbox.NoObserver
	config   Config
	node     *node.Node
	book     *stamp.Book
	note     Note
	claims   Claims
	loss     loss
	blobLoss loss
	unmerged loss                // not stored, since the folder shows it
	met      map[roster.Key]bool // before this start
	copied   bool

	stored      uint64        // letters and claims, when the last stamp was made
	quietFrom   time.Duration // when that stamp ceases to be recent
	latestLoss  int64         // in Unix time
	strangers   pace.Ration
	shownBefore bool
	urgent      int // of the stamps that are being written, those that go to the peers at once
	renewal     host.Alarm
}

// A loss is the time at which the store was found to lack what it once held, or zero.
type loss struct{ since time.Time }

func (l *loss) Code(c *wire.Coder) { c.Time(&l.since) }

var lossRow = []byte{node.LossTable}

// LostCommitsRow is set from outside the relay, in a store that lacks what no stamp need cover, such as its last commits.
var LostCommitsRow = []byte{node.LossTable, 'c'}

// Open notes a new start, and compares the store with the note.
func Open(config Config) *Watch {
	n := config.Node
	w := &Watch{config: config, node: n, note: config.Note, met: make(map[roster.Key]bool)}
	record.Each(n.Store, node.PeerStampTable, func(key, _ []byte) { w.met[roster.Key(key)] = true })
	record.Get(n.Store, lossRow, &w.loss)
	record.Get(n.Store, blobLossRow, &w.blobLoss)
	w.book = stamp.Open(n.Store, node.StartTable, config.Key, n.Host.Random, w.show)
	w.compareWithNote()
	if n.Store.Get(LostCommitsRow) != nil {
		n.Store.Delete(LostCommitsRow)
		w.lose()
	}
	w.renewLater()
	config.Mail.Observe(w)
	return w
}

func (w *Watch) compareWithNote() {
	last := w.note
	continues := w.book.Judge(last.Current) == stamp.Nothing
	stoodIn := last.Missing.Number > 0
	switch {
	case stoodIn && (continues || !last.Holding) && w.book.Has(last.Missing):
		w.node.Log.Info("the store that was missing is back")
		w.note = Note{Current: last.Current}
		return
	case continues:
		return
	case stoodIn && w.book.Has(last.Missing) && !w.StoreLost():
		w.note.Missing, w.note.Swapped = last.Current, true
	case stoodIn && last.Holding:
		w.note.Missing, w.note.Swapped = wire.Stamp{}, false // no one store has all that this one lacks
	case stoodIn:
		w.note.Swapped = false // this is a third store
	default:
		w.note.Missing = last.Current
	}
	w.lose()
}

// LostSince is when the store was found to be emptied or rewound. It is zero if nothing can be missing.
func (w *Watch) LostSince() time.Time { return w.loss.since }

// StoreLost reports whether there is such a time.
func (w *Watch) StoreLost() bool { return !w.loss.since.IsZero() }

// Lost reports whether the relay may lack mail that it once confirmed: in its store, in its files, or since another
// store waits to be merged.
func (w *Watch) Lost() bool { return !w.LastLoss().IsZero() }

// LastLoss is the time of the latest of those losses, or zero.
func (w *Watch) LastLoss() time.Time {
	return slices.MaxFunc([]time.Time{w.loss.since, w.blobLoss.since, w.unmerged.since}, time.Time.Compare)
}

// MetBefore reports whether the store had a stamp of a relay at this start. That relay then has one of this store.
func (w *Watch) MetBefore(key roster.Key) bool { return w.met[key] }

// Copied reports whether the relay has found, since it started, that its key runs elsewhere too.
func (w *Watch) Copied() bool { return w.copied }

// Current is false until the first stamp is on disk. Until then no peer can check this store.
func (w *Watch) Current() (wire.Stamp, bool) { return w.book.Current() }

// newLoss has a time of its own, since an operator writes a loss off by that.
func (w *Watch) newLoss() loss {
	w.latestLoss = max(w.node.Host.Clock().Wall.Unix(), w.LastLoss().Unix()+1, w.latestLoss+1)
	return loss{time.Unix(w.latestLoss, 0).UTC()}
}

func (w *Watch) lose() {
	w.loss = w.newLoss()
	record.Put(w.node.Store, lossRow, &w.loss)
	w.node.Log.Error("the store is empty or older than one that this relay has had, so it may lack saved mail: check that its disk is mounted. Its cellmates refill it meanwhile")
}

// Refilled ends a loss: the cellmates have offered all that the store can have held. It counts only once
// it is on disk, since a cellmate may be lost next, and the proof goes with it. Then ended is called.
func (w *Watch) Refilled(ended func()) {
	since := w.loss.since
	w.node.Store.Delete(lossRow)
	w.node.Store.Delete(ownRecordsRow)
	w.node.Store.Sync(func() {
		if w.StoreLost() && w.loss.since.Equal(since) {
			w.loss, w.note = loss{}, Note{Current: w.note.Current}
			w.book.Renew() // which keeps the note
			w.node.Log.Info("the lost store is made good")
			ended()
		}
	})
}

// ShowTo sends the relay's stamp on a link that it has dialled.
func (w *Watch) ShowTo(p *mesh.Peer) {
	if current, ok := w.book.Current(); ok {
		p.Send(&wire.OwnStamp{Stamp: current})
	}
}

// show follows each stamp's write.
func (w *Watch) show(current wire.Stamp) {
	first := !w.shownBefore
	w.shownBefore = true
	for _, p := range w.config.Mesh.Peers() {
		if first || w.urgent > 0 || current.Rival != (wire.StartID{}) {
			w.ShowTo(p)
		} else if p.Open() {
			p.SendSoon(&wire.OwnStamp{Stamp: current})
		}
	}
	// A spare holds no mail, so it has no store to lose.
	if w.config.KeepNote != nil && (w.isListed() || w.note.Current.Number > 0) {
		w.note.Current = current
		w.config.KeepNote(w.note)
	}
	if first {
		w.config.Changed()
	}
}

func (w *Watch) isListed() bool { return w.node.Seated() || w.node.Removed(w.node.Key) != nil }

func (w *Watch) renewLater() {
	w.node.Host.After(timers.Stamp, func() {
		w.renewLater()
		w.renewIfChanged()
		w.forgetOldLoss()
	})
}

// renewIfChanged makes a stamp after new mail, so that a copy taken before it is found out.
func (w *Watch) renewIfChanged() {
	stored, holding := w.node.Counters.Stored+w.claims.EverHeld(), w.holding()
	if w.node.Store.Failing() == nil && (stored != w.stored || holding != w.note.Holding) {
		w.stored, w.note.Holding, w.quietFrom = stored, holding, w.node.Host.Now()+timers.Stamp
		w.book.Renew()
	}
}

// MailStored has the first mail after a quiet time share its commit with a stamp. Otherwise a copy of any age could
// take the store's place unnoticed until the next stamp. The peers get it at once, since the note may go back too.
func (w *Watch) MailStored() {
	if w.shownBefore && w.node.Host.Now() >= w.quietFrom && w.node.Store.Failing() == nil {
		w.urgent++
		w.renewIfChanged()
		w.node.Store.Sync(func() { w.urgent-- })
	}
}

// YoungAdded implements mailbox.Observer.
func (w *Watch) YoungAdded() { w.MailStored() }

// LetterAdded implements mailbox.Observer.
func (w *Watch) LetterAdded(*mailbox.Queue, mailbox.Entry) { w.MailStored() }

// ownRecordsRow says that this store has taken new records while it stood in for another.
var ownRecordsRow = []byte{node.LossTable, 'r'}

// RecordsStored follows records that have just been published. The missing store lacks them, so if it came back in this one's place, it must not vouch for who is revoked.
func (w *Watch) RecordsStored() {
	if w.note.Missing.Number > 0 && w.node.Store.Get(ownRecordsRow) == nil {
		w.node.Store.Put(ownRecordsRow, []byte{1})
		w.note.Holding = true
		w.RenewSoon() // which keeps the note
	}
}

// holding reports whether this store stands in for another, and has mail or records that the other may lack.
func (w *Watch) holding() bool {
	if w.note.Missing.Number == 0 {
		return false
	}
	letters, _ := w.config.Mail.Queued()
	return letters > 0 || w.claims.HasPromised() || w.node.Store.Get(ownRecordsRow) != nil
}

// RenewSoon makes a stamp after a revocation, so that a copy taken before it is found out at once.
func (w *Watch) RenewSoon() {
	w.renewal.NoLater(w.node.Host, w.node.Host.Now(), w.book.Renew)
}

// FollowRoster notes the store as soon as the relay gets its first seat.
func (w *Watch) FollowRoster() {
	if w.shownBefore && w.isListed() && w.note.Current.Number == 0 && w.config.KeepNote != nil {
		w.book.Renew()
	}
}

// LastNote is the note to keep as the relay stops.
func (w *Watch) LastNote() Note {
	note := w.note
	note.Holding = w.holding()
	return note
}

// forgetOldLoss gives a lost store up when a removed relay would be. A wrong clock alone can't.
func (w *Watch) forgetOldLoss() {
	if w.StoreLost() && w.node.Outlived(w.loss.since) {
		w.loss = loss{}
		w.node.Store.Delete(lossRow)
	}
}

// Keep takes another relay's stamp, and shows it any that it should know of.
func (w *Watch) Keep(from *mesh.Contact, shown wire.Stamp) {
	if !from.MayHandIn() {
		return
	}
	key := from.Link().Peer()
	var kept stamp.Kept
	row := record.Key(node.PeerStampTable, key[:])
	record.Get(w.node.Store, row, &kept)
	for _, unexplained := range kept.Unexplained(shown) {
		from.Send(&wire.KeptStamp{Stamp: unexplained})
	}
	if kept.Take(shown) {
		record.Put(w.node.Store, row, &kept)
	}
}

// Judge looks at a stamp under this relay's own key, which anyone may have kept.
func (w *Watch) Judge(from *mesh.Contact, kept wire.Stamp) {
	const burst = 32
	if w.book.Has(kept) || from.Role() == mesh.Stranger && !w.strangers.Take(w.node.Host.Now(), timers.StrangersStamp, burst) {
		return
	}
	finding := w.book.Judge(kept)
	if finding == stamp.Nothing {
		return
	}
	// Only an answer to this very start shows that the other copy still runs.
	own, _ := w.book.Current()
	if finding == stamp.Copied && (kept.Rival == own.Start || kept.Previous == own.Start) && !w.copied {
		w.copied = true
		w.config.Mesh.Yield()
		w.node.Log.Error("this relay's key runs on another machine too, from a copy of its folder: stop one and restart the other or, if that one is not yours, burn the relay")
	}
	if w.note.Missing.Number == 0 && finding == stamp.WentBack {
		w.note.Missing = kept
	}
	w.lose()
	w.config.Changed()
}
