// Package mailbox stores the letters that wait at an owner, and the answers that their recipients have given.
//
// A Store has a Mailbox for each device that has mail or is connected. A Mailbox has a Queue for each name whose
// letters wait there, in the order of their refs. Letters and answers live on disk (rows.go). Memory holds the
// size of each queue, and caches that let an ordinary message pass without a read of the disk. A queue that
// empties is forgotten, so memory does not grow with the pairs that have ever written. Letters that were refused have
// queues of their own (refused.go). A text for a connected device has none at first (young.go).
//
// The store checks no tag and no signature. Its callers do that first.
package mailbox

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/cards"
	"tideline.example/driftwood/internal/relay/hashtree"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// An Observer follows the store's changes, none of which may be on disk yet. It must not add or remove letters
// while it is being told of one.
type Observer interface {
	// LetterAdded follows the storing of a letter.
	LetterAdded(*Queue, Entry)
	// YoungAdded follows the storing of a young letter. LetterAdded follows only if that ages.
	YoungAdded()
	// LetterRemoved follows a letter's deletion, for whatever reason. The queue may now be empty.
	LetterRemoved(*Queue, Entry)
	// AnswerChanged follows the storing of an answer, a change in whether it counts, or its deletion as false or
	// as part of a flood. It does not follow the end of a whole day.
	AnswerChanged(Kept)
	// SharingChanged follows a change in which letters the owners compare.
	SharingChanged()
	// HandOffsChanged says that mail which was not to be handed to another cell now is.
	HandOffsChanged()
}

// NoObserver ignores everything. An observer that cares for only some changes can embed it.
type NoObserver struct{}

func (NoObserver) LetterAdded(*Queue, Entry)   {}
func (NoObserver) YoungAdded()                 {}
func (NoObserver) LetterRemoved(*Queue, Entry) {}
func (NoObserver) AnswerChanged(Kept)          {}
func (NoObserver) SharingChanged()             {}
func (NoObserver) HandOffsChanged()            {}

// Config is what a Store works with.
type Config struct {
	Node   *node.Node
	Cards  *cards.Directory
	Limits Limits
	// Ready reports whether the relay has caught up, and so has heard of every key that has lost its name.
	Ready func() bool
	// Stranding, if it is set, is told that Stranded may now list more for a name.
	Stranding func(name string)
	// Audited, if it is set, is told when Store.Audited becomes true.
	Audited func()
}

// A Store is a set of mailboxes. Its methods run on the loop, unless they say otherwise.
type Store struct {
	node      *node.Node
	cards     *cards.Directory
	limits    Limits
	ready     func() bool
	stranding func(name string)
	audited   func()
	observers []Observer
	pins      Pins
	reads     int // see Searches

	byAddress map[Address]*Mailbox
	mailboxes map[string][]*Mailbox // by name, with one for each of its keys
	tree      hashtree.Tree[*Mailbox]
	senders   map[string][]*sender // by name, with one for each of its keys
	cached    []*Queue             // those that were found at the last housekeeping to have entries in memory
	waiting   tally                // in mailboxes that are not set aside

	busySenders int        // names that forgetIdleSenders last left
	purgeMarks  []wire.Ref // see purgeStretch

	nursery  nursery
	summing  summing
	audit    audit
	notes    notebook
	refusals refusals
	matching matching
	dropping map[*Queue]*dropping

	ledgers  map[nameHash]*ledger
	days     []wire.Day // those that have answers, in order
	recent   recentAnswers
	expiry   expiry
	deciding bool // DecideAnswers is under way

	lastHashed struct {
		name string
		hash nameHash
	}
}

// A tally is an amount of mail.
type tally struct{ letters, bytes int64 }

func (t *tally) add(other tally, sign int64) {
	t.letters += sign * other.letters
	t.bytes += sign * other.bytes
}

// New returns an empty store. Call Load before anything but Observe.
func New(c Config) *Store {
	return &Store{
		node: c.Node, cards: c.Cards, limits: c.Limits.withDefaults(), ready: c.Ready, stranding: c.Stranding, audited: c.Audited, pins: noPins{},
		byAddress: make(map[Address]*Mailbox),
		mailboxes: make(map[string][]*Mailbox),
		senders:   make(map[string][]*sender),
		ledgers:   make(map[nameHash]*ledger),
		dropping:  make(map[*Queue]*dropping),
		notes:     notebook{heard: make(map[roster.Key]map[wire.StrandedNote]bool)},
		refusals:  refusals{recalls: make(map[Address]*recall)},
	}
}

// Observe adds to those who are told of changes.
func (s *Store) Observe(o Observer) { s.observers = append(s.observers, o) }

// ErrNoSender reports a store that has lost a commit from the middle of its history.
var ErrNoSender = errors.New("it has mail without its sender's card")

// Load counts the stored mail. It reads the summaries, the index of what has lately changed, and no letter.
func (s *Store) Load() error {
	if err := s.loadSenders(); err != nil {
		return err
	}
	ageStored(s.node.Store)
	s.loadAsides()
	s.loadLedgers()
	s.loadDays()
	s.recent.begin(s.today())
	s.node.Host.After(0, s.finishMerge) // once the claims have retained their mailboxes
	if err := s.loadWaiting(); err != nil {
		return err
	}
	return s.loadIndex([]byte{node.RefusedTable}, nil, func(queuePrefix) bool { return true }, func(*Queue) {})
}

// Housekeep must be called once in each timers.Housekeeping.
func (s *Store) Housekeep() {
	s.coolQueues()
	s.recent.rotate(s.today())
	s.resolveDoubts()
	s.purge()
	s.forgetIdleSenders()
	s.matchAcks()
	s.expireRefused()
	s.expireAnswers()
	s.DecideAnswers()
}

// today is the relay's time as a date.
func (s *Store) today() wire.Date { return wire.DateOf(s.node.Keeper.Now()) }

// Searches counts the days under which an answer has been looked for, so that whoever causes many can be charged.
func (s *Store) Searches() int { return s.reads }

// Empty reports whether the store has no mailbox at all.
func (s *Store) Empty() bool { return len(s.mailboxes) == 0 }

// Queued counts the mail that waits for recipients. It leaves out what is set aside.
func (s *Store) Queued() (letters, bytes int64) { return s.waiting.letters, s.waiting.bytes }

const rowsATurn = 1024

// walk visits the rows under each prefix in turn, with pauses in which live mail is served. Visit may write to the store.
func (s *Store) walk(prefixes [][]byte, visit func(key, value []byte), done func()) {
	s.walkSlowly(prefixes, func(key, value []byte) bool { visit(key, value); return true }, done)
}

// walkSlowly is walk for a visit that may need more than one turn. A row that it has not finished comes again after a pause.
func (s *Store) walkSlowly(prefixes [][]byte, visit func(key, value []byte) (finished bool), done func()) {
	var step func(from []byte)
	step = func(from []byte) {
		for budget := rowsATurn; len(prefixes) > 0; {
			var keys, values [][]byte
			start := from
			from = nil
			s.node.Store.Scan(prefixes[0], start, func(key, value []byte) bool {
				if len(keys) == budget {
					from = key
					return false
				}
				keys, values = append(keys, key), append(values, value)
				return true
			})
			for i, key := range keys {
				if !visit(key, values[i]) {
					from = key
					break
				}
			}
			if from != nil {
				s.node.Host.After(walkPause, func() { step(from) })
				return
			}
			prefixes, budget = prefixes[1:], budget-len(keys)
		}
		done()
	}
	step(nil)
}

// walkPause is about as long as a turn of a walk takes, so a walk has half of the loop at most.
const walkPause time.Duration = 2 * timers.Breather
