package legacy

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/inbox"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Owners keep the acks that were made before the upgrade. Nothing proves one, so the device believes as much
// of it as two owners give.

// words is what the owners have said of one subject.
type words []word

type word struct {
	relay roster.Key
	toKey wire.KeyID
	count uint64
}

func (w word) hasKey(key wire.KeyID) bool { return key == w.toKey }

// mostWordsEach is for one relay and one subject, which seldom has an ack by more than one key.
const mostWordsEach = 4

func (w *words) add(relay roster.Key, ack wire.LegacyAck) (isFirst bool) {
	own := 0
	for i, earlier := range *w {
		if earlier.relay == relay && earlier.toKey == ack.ToKey {
			(*w)[i].count = max(earlier.count, ack.Count)
			return false
		} else if earlier.relay == relay {
			own++
		}
	}
	if own < mostWordsEach {
		*w = append(*w, word{relay, ack.ToKey, ack.Count})
	}
	return own < mostWordsEach
}

// agreed is the highest count that two of a cell's relays give for one of some keys.
func (w words) agreed(cell *roster.Cell, by func(wire.KeyID) bool) (count uint64) {
	seated := slices.DeleteFunc(slices.Clone(w), func(v word) bool {
		return !by(v.toKey) || !slices.ContainsFunc(cell.Relays[:], func(r roster.Relay) bool { return r.Key == v.relay })
	})
	for i, one := range seated {
		for _, other := range seated[:i] {
			if one.toKey == other.toKey {
				count = max(count, min(one.count, other.count))
			}
		}
	}
	return count
}

// A signer says whose acks are meant.
type signer bool

const ownKey, formerKeys signer = true, false

func (r *Reader) by(who signer) func(wire.KeyID) bool {
	own := r.env.Identity.KeyID()
	return func(key wire.KeyID) bool { return (key == own) == bool(who) }
}

// expect makes room for the owners' words on a subject. Those on any other are dropped, so a liar can push none out.
func (r *Reader) expect(subject wire.ID) wire.ID {
	if _, expected := r.words.Get(subject); !expected {
		r.words.Put(subject, new(words))
	}
	return subject
}

func (r *Reader) agreed(subject wire.ID, who signer) uint64 {
	said, found := r.words.Get(subject)
	if !found {
		return 0
	}
	return said.agreed(r.env.Home(), r.by(who))
}

// lostCopyTook reports whether this phone's key had acknowledged so many of a segment's letters, and this store
// had not. Anybody can name another sender's segment, so the store's count is taken whoever wrote it.
func (r *Reader) lostCopyTook(from string, segment wire.ID, letters int) bool {
	if agreed := r.agreed(segment, ownKey); agreed >= uint64(letters) && r.segmentRow(segment).count < letters {
		r.noteLost(from, segment, agreed)
	}
	return r.knownLost(segment) >= uint64(letters)
}

func (r *Reader) knownLost(subject wire.ID) uint64 {
	var lost countRow
	record.Get(r.env.Store, record.Key(lostTable, subject[:]), &lost)
	return lost.count
}

// noteLost reports a gap, once for each ack that shows it.
func (r *Reader) noteLost(from string, subject wire.ID, count uint64) {
	if count <= r.knownLost(subject) {
		return
	}
	record.Put(r.env.Store, record.Key(lostTable, subject[:]), &countRow{count})
	if !r.wentBack {
		r.wentBack = true
		r.hooks.WentBack()
	}
	r.hooks.Gap(from)
}

// TakeAcks takes what an owner shows before a Reply, or a page of the survey.
func (r *Reader) TakeAcks(way inbox.Way, f *wire.LegacyAcks) {
	relay, isOwner := way.Owner()
	if !isOwner {
		return
	}
	if f.Edition == surveyEdition {
		r.takeSurveyPage(way, relay, f)
		return
	}
	news := false
	for _, ack := range f.Items {
		if said, expected := r.words.Get(ack.Subject); expected && said.add(relay, ack) {
			news = true
		}
	}
	if news {
		way.Account(f, links.Needed)
	} else {
		way.Account(f, links.Stale)
	}
}

// A converted store may have been a backup, and nothing else shows what its successor took before the upgrade. So
// it has the owners list its key's last old ack of each sender's mail, until all three have done so in one run.
type survey struct {
	said    map[surveyed]*words // of acks that the store lacks; nil if there is no survey
	listed  map[roster.Key]int
	senders map[string]bool // of the mail that those are of
	done    []roster.Key
	pauses  map[roster.Key]time.Duration // of the owners whose list was partial, before they are asked again
}

type surveyed struct {
	from    string
	segment wire.ID
}

const (
	surveyEdition = 1
	mostSurveyed  = 1 << 17 // more than a network has names

	shortestPause, longestPause = 10 * time.Second, 24 * time.Hour
)

var surveyKey = []byte{surveyTable}

func (s *survey) start(store host.Store) {
	if store.Get(surveyKey) != nil {
		s.said, s.listed, s.pauses = make(map[surveyed]*words), make(map[roster.Key]int), make(map[roster.Key]time.Duration)
		s.senders = make(map[string]bool)
	}
}

func (s *survey) lacks(owner roster.Key) bool {
	return s.said != nil && !slices.Contains(s.done, owner)
}

// Surveys reports whether an owner has yet to list the old acks that it has.
func (r *Reader) Surveys(owner roster.Key) bool {
	return r.survey.lacks(owner) && r.survey.pauses[owner] == 0
}

// Suspects implements inbox.Legacy. The survey ends only when all three owners have spoken.
func (r *Reader) Suspects(from string) (ofAnyName, ofThatName bool) {
	return len(r.survey.senders) > 0 && !r.wentBack, r.survey.senders[from] && !r.wentBack
}

// Survey follows the welcome of a relay that is ready.
func (r *Reader) Survey(way inbox.Way) {
	if relay, isOwner := way.Owner(); isOwner && !way.Closed() && r.survey.lacks(relay) {
		way.Send(&wire.WantLegacyAcks{Edition: surveyEdition})
	}
}

func (r *Reader) takeSurveyPage(way inbox.Way, relay roster.Key, f *wire.LegacyAcks) {
	s := &r.survey
	if !s.lacks(relay) {
		return
	}
	way.Account(f, links.Needed)
	s.listed[relay] += len(f.Items) + 1
	for _, ack := range f.Items {
		key := surveyed{ack.From, ack.Subject}
		had := uint64(r.segmentRow(ack.Subject).count)
		if ack.Count <= had {
			continue
		}
		if s.said[key] == nil {
			s.said[key], s.senders[ack.From] = new(words), true
		}
		s.said[key].add(relay, ack)
		if agreed := s.said[key].agreed(r.env.Home(), r.by(ownKey)); agreed > had {
			r.noteLost(ack.From, ack.Subject, agreed)
		}
	}
	if f.Next != nil && s.listed[relay] < mostSurveyed {
		way.Send(&wire.WantLegacyAcks{Edition: surveyEdition, Next: f.Next})
		return
	}
	if f.Partial && s.listed[relay] < mostSurveyed {
		s.pauses[relay] = min(max(2*s.pauses[relay], shortestPause), longestPause)
		r.env.Host.After(s.pauses[relay], func() { r.Survey(way) })
		return
	}
	s.done = append(s.done, relay)
	if len(s.done) == len(r.env.Home().Relays) {
		r.env.Store.Delete(surveyKey)
		*s = survey{}
	}
}
