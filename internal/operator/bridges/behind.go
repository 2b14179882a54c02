package bridges

import (
	"crypto/rand"
	"slices"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

// A Gap is what a ledger has missed, because it was restored or lost, or because another desk has dealt.
type Gap struct {
	Editions []Edition `json:"editions,omitempty"`
	Noticed  time.Time `json:"noticed,omitzero"` // phones from before this time may know bridges that the ledger does not list for them
	Open     bool      `json:"open,omitempty"`   // they may still use those, since not everyone has been dealt to again
}

const (
	// A seized gate can make up notes. These bound what it adds to a ledger, and how far it pushes serials past the clock.
	mostEditionsHeard    = 16 // at one time
	mostRetirementsHeard = 32 // of one bridge
	mostSerialLead       = time.Hour
)

func newNoteID() string { return rand.Text()[:16] }

func highestSerial(editions []Edition) (serial uint64) {
	for _, e := range editions {
		serial = max(serial, e.Serial)
	}
	return serial
}

// missedSerial is the highest that a phone can have from a deal which the ledger lacks.
func (l *Ledger) missedSerial(now time.Time) uint64 {
	return min(highestSerial(l.Gap.Editions), uint64(now.Add(mostSerialLead).Unix()))
}

// newEdition follows a change whose highest serial is given.
func (l *Ledger) newEdition(serial uint64) {
	l.Editions = append(l.Editions, Edition{newNoteID(), max(serial, highestSerial(l.Editions))})
}

// noteRetirement names the bridge at each of its gates, since an older ledger may have it at a former one.
func (b *Bridge) noteRetirement() {
	for _, g := range b.Gates() {
		b.Retirements = append(b.Retirements, Retirement{newNoteID(), g.Secret.EntranceOf(b.Host)})
	}
}

func (l *Ledger) notesFor(g Gate) Notes {
	notes := Notes{Editions: l.Editions[max(len(l.Editions)-1, 0):], Paths: make(map[gate.Entrance]string)}
	for _, b := range l.Bridges {
		notes.Retirements = append(notes.Retirements, b.Retirements...)
		if b.Gate == g && b.Path != g.pathFor(b.Host) {
			notes.Paths[b.entrance()] = b.Path
		}
	}
	return notes
}

// learn takes in what the gates have said, and reports whether that has changed the ledger. A gate can retire only the
// bridges whose entrances it knows: its own, which it could refuse anyway, and those that have been retired before.
func (l *Ledger) learn(h hearing, now time.Time) (changed bool) {
	var missed []Edition
	var heard []Retirement
	noted := make(map[gate.Entrance][]Retirement)
	for _, one := range h {
		unknown := without(without(one.Editions, l.Editions), l.Gap.Editions)
		missed = union(missed, unknown[:min(len(unknown), mostEditionsHeard)])
		heard = union(heard, one.Retirements)
	}
	for _, r := range heard {
		noted[r.Entrance] = append(noted[r.Entrance], r)
	}
	var retired []*Bridge
	for _, b := range l.Pool(New, Reserve, Team, Personal, Retired) {
		var news []Retirement
		for _, g := range b.Gates() {
			news = union(news, without(noted[g.Secret.EntranceOf(b.Host)], b.Retirements))
		}
		switch room := max(mostRetirementsHeard-len(b.Retirements), 0); {
		case len(news) > 0 && (room > 0 || b.Use != Retired):
			b.Retirements = append(b.Retirements, news[:min(len(news), room)]...)
		// A desk of release 3.0.0 left no notes. Its ledger, or a gate's list of what is shut, is all that shows its retirements.
		case b.Use == Retired && len(b.Retirements) == 0:
			b.noteRetirement()
		case b.Use != Retired && h.hasShut(b):
			b.noteRetirement()
			missed = append(missed, Edition{ID: newNoteID()})
		default:
			continue
		}
		retired = append(retired, b)
	}
	l.replace(retired, nil)
	if len(missed) > 0 {
		l.Gap = Gap{append(l.Gap.Editions, missed...), now.UTC().Truncate(time.Second), true}
		l.newEdition(l.missedSerial(now))
		l.doubtAll()
	}
	return len(retired)+len(missed) > 0
}

func (l *Ledger) doubtAll() {
	for _, name := range l.Names(func(*Dealt) bool { return true }) {
		l.People[name].Latest().State = Doubted
	}
}

// FollowRoot comes before a deal under a root of that generation. A thief of the last one may have dealt to anybody, and told no gate.
func (l *Ledger) FollowRoot(generation uint64) {
	if generation > l.Root {
		l.Root = generation
		l.doubtAll()
	}
}

func (h hearing) hasShut(b *Bridge) bool {
	return slices.ContainsFunc(h, func(one witness) bool { return one.Gate == b.Gate && slices.Contains(one.Shut, b.ID()) })
}

// CloseGap follows a deal to everyone, and takes the gap as it was then. One that has grown since stays open.
func (l *Ledger) CloseGap(dealtOver Gap) {
	l.Gap.Open = l.Gap.Open && len(without(l.Gap.Editions, dealtOver.Editions)) > 0
}

// MayHaveUnlistedDeal reports whether a name was dealt to again after a gap, and is not known to have had any deal since.
func (l *Ledger) MayHaveUnlistedDeal(name string) bool {
	arrivedSince := func(d *Dealt) bool { return d.State == Delivered && !d.At.Before(l.Gap.Noticed) }
	return !l.Gap.Noticed.IsZero() && !l.Gap.Open && !slices.ContainsFunc(l.People[name].Deals, arrivedSince)
}

// mergeGaps leaves what both ledgers have missed.
func (l *Ledger) mergeGaps(other *Ledger) {
	l.Editions = union(l.Editions, other.Editions)
	var left Gap
	for _, gap := range []Gap{l.Gap, other.Gap} {
		if missed := without(gap.Editions, l.Editions); len(missed) > 0 {
			left.Editions, left.Open = union(left.Editions, missed), left.Open || gap.Open
			if gap.Noticed.After(left.Noticed) {
				left.Noticed = gap.Noticed
			}
		}
	}
	l.Gap = left
	l.newEdition(0)
}
