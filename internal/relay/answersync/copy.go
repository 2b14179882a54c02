package answersync

import (
	"bytes"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/keyring"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// A source is a relay that has offered its answers. Sources are copied side by side, so one that lies or
// stalls holds up no other.
type source struct {
	link     *mesh.Contact
	pending  []wire.ShardDigest
	copying  []wire.Shard
	awaiting map[uint64]func(*wire.AnswersPage) // by the request's number
}

// shardsAtOnce is how many of one source's shards are copied at a time. Each has one page in flight.
const shardsAtOnce = 8

func (from *source) key() roster.Key { return from.link.Link().Peer() }

func (s *Syncer) sourceAt(link *mesh.Contact) *source {
	for _, from := range s.sources {
		if from.link == link {
			return from
		}
	}
	return nil
}

// current reports whether a source's link and roster still last.
func (s *Syncer) current(from *source) bool {
	return !from.link.Closed() && s.sourceAt(from.link) == from
}

// TakeDigests takes a relay's offer, in place of what is left of its last one.
func (s *Syncer) TakeDigests(link *mesh.Contact, f *wire.AnswerDigests) {
	if !link.MayHandIn() || !s.node.Seated() || f.Version != s.node.Version() {
		return
	}
	from := s.sourceAt(link)
	if from == nil {
		from = &source{link: link, awaiting: make(map[uint64]func(*wire.AnswersPage))}
		s.sources = append(slices.DeleteFunc(s.sources, func(old *source) bool { return old.link.Closed() }), from)
	}
	from.pending = f.Shards
	s.advance(from)
}

// TakePage takes the reply to a request.
func (s *Syncer) TakePage(link *mesh.Contact, f *wire.AnswersPage) {
	from := s.sourceAt(link)
	if from == nil {
		return
	}
	take := from.awaiting[f.Number]
	delete(from.awaiting, f.Number)
	if take != nil {
		take(f)
	}
}

func (s *Syncer) request(from *source, f *wire.AnswersRequest, take func(*wire.AnswersPage)) {
	s.requests++
	f.Number, f.Version = s.requests, s.node.Version()
	from.awaiting[f.Number] = take
	from.link.Send(f)
}

func (s *Syncer) advance(from *source) {
	for len(from.pending) > 0 && len(from.copying) < shardsAtOnce {
		// A shard that another source is giving comes later, and is then mostly found to be the same.
		at := max(slices.IndexFunc(from.pending, func(offered wire.ShardDigest) bool { return !s.isCopying(offered.Shard) }), 0)
		offered := from.pending[at]
		copy(from.pending[1:], from.pending[:at])
		from.pending, from.copying = from.pending[1:], append(from.copying, offered.Shard)
		(&shardCopy{Syncer: s, from: from, shard: offered.Shard}).start(offered.Digest)
	}
	if len(from.copying) == 0 {
		from.pending, s.copied[from.key()] = nil, true
		s.mesh.AnswerOnDisk(from.link, &wire.AnswersCopied{Version: s.node.Version()})
	}
}

func (s *Syncer) isCopying(shard wire.Shard) bool {
	return slices.ContainsFunc(s.sources, func(from *source) bool { return !from.link.Closed() && slices.Contains(from.copying, shard) })
}

// A shardCopy goes through one shard of one source.
type shardCopy struct {
	*Syncer
	from      *source
	shard     wire.Shard
	next, end mailbox.Cursor
}

func (c *shardCopy) start(theirs wire.Digest) {
	c.next, c.end = bounds(c.shard)
	c.digests.refresh([]wire.Shard{c.shard}, c.node.Cell(), func() {
		if theirs != unhashed && theirs != (wire.Digest{}) && theirs == c.digests.of(c.shard, c.node.Cell()) {
			c.next = c.end
		}
		c.askForPage()
	})
}

func (c *shardCopy) askForPage() {
	if !c.current(c.from) {
		return
	}
	if bytes.Compare(c.next, c.end) >= 0 {
		at := slices.Index(c.from.copying, c.shard)
		c.from.copying = slices.Delete(c.from.copying, at, at+1)
		c.advance(c.from)
		return
	}
	own := c.readPage(c.node.Cell(), c.shard.Day, c.next, c.end)
	request := &wire.AnswersRequest{Day: c.shard.Day, From: c.next, Until: own.until, Digest: digestOf(own.answers)}
	if !c.hasHadThisCell(c.from) {
		request.Until, request.Digest = c.end, wire.Digest{}
	}
	c.request(c.from, request, func(theirs *wire.AnswersPage) {
		until, news := mailbox.Cursor(request.Until), c.newsIn(theirs, own.answers)
		if !theirs.Same && bytes.Compare(theirs.Until, c.next) > 0 && bytes.Compare(theirs.Until, until) < 0 {
			until = theirs.Until
		}
		if len(news) == 0 {
			c.goOn(until, max(own.read, len(theirs.Answers)), stored{})
			return
		}
		c.seekSecondWord(until, digestOf(theirs.Answers), func(witnesses []roster.Key) {
			c.takeNews(news, theirs.Cards, witnesses, func(outcome stored) { c.goOn(until, wire.MaxPageAnswers, outcome) })
		})
	})
}

// newsIn lists the answers of a page that this relay lacks, or does not count yet.
func (c *shardCopy) newsIn(theirs *wire.AnswersPage, own []wire.KeptAnswer) (news []*wire.KeptAnswer) {
	if len(theirs.Answers) == 0 {
		return nil
	}
	counted, homes := make(map[wire.Answer]bool, len(own)), homes{roster: c.node.Roster()}
	for _, k := range own {
		counted[k.Answer] = k.Counts
	}
	for i := range theirs.Answers {
		k := &theirs.Answers[i]
		if counts, known := counted[k.Answer]; (!known || (k.Counts && !counts)) && homes.of(k.Answer.To) == c.node.Cell() {
			news = append(news, k)
		}
	}
	return news
}

// hasHadThisCell reports whether a source sits or sat in this relay's cell. No other is told what this relay has in a range
// of answers, since it chooses the ranges, and could so watch when a name takes its mail.
func (s *Syncer) hasHadThisCell(from *source) bool {
	old := s.node.Removed(from.key())
	return s.isCellmate(from) || (old != nil && old.Cell == s.node.CellName())
}

func (s *Syncer) isCellmate(from *source) bool {
	cell, _, seated := s.node.Roster().Find(from.key())
	return seated && cell == s.node.Cell()
}

// seekSecondWord asks one cellmate whether it has the page that the other has given. It calls then with
// the giver, and with that one if it says so in time.
func (c *shardCopy) seekSecondWord(until mailbox.Cursor, digest wire.Digest, then func(witnesses []roster.Key)) {
	var patience host.Alarm
	asked := make(map[*source]uint64)
	end := func(others ...roster.Key) {
		patience.Stop()
		for other, number := range asked {
			delete(other.awaiting, number)
		}
		then(append(others, c.from.key()))
	}
	for _, other := range c.sources {
		if other.key() == c.from.key() || other.link.Closed() || !c.isCellmate(c.from) || !c.isCellmate(other) {
			continue
		}
		request := &wire.AnswersRequest{Day: c.shard.Day, From: c.next, Until: until, Digest: digest, OnlyCompare: true}
		c.request(other, request, func(reply *wire.AnswersPage) {
			delete(asked, other)
			if reply.Same {
				end(other.key())
			} else if len(asked) == 0 {
				end()
			}
		})
		asked[other] = request.Number
	}
	if len(asked) == 0 {
		end()
		return
	}
	patience.Set(c.node.Host, c.node.Host.Now()+timers.SecondWord, func() { end() })
}

// stored is what came of a page.
type stored struct {
	some    bool // it brought an answer that was not here
	refused bool // the disk had no room for one
}

// takeNews checks the signatures unless both cellmates vouch for the page. One that is false is left out: its device
// tagged it so, or the giver lies.
func (c *shardCopy) takeNews(news []*wire.KeptAnswer, cards [][]byte, witnesses []roster.Key, then func(stored)) {
	const answerSize = 256
	c.mesh.Enqueue(c.from.link, len(news)*answerSize, func(done func()) {
		finish := func(outcome stored) { done(); then(outcome) }
		if len(witnesses) > 1 {
			c.store(news, witnesses, stored{}, finish)
			return
		}
		signers, answers := keyring.New(c.cards, cards), make([]*wire.Answer, len(news))
		for i, k := range news {
			answers[i] = &k.Answer
		}
		var signed []*wire.KeptAnswer
		c.node.Host.Background(func() {
			for i, good := range signers.AnswersSigned(answers) {
				if good {
					signed = append(signed, news[i])
				}
			}
		}, func() {
			signers.Learn()
			c.store(signed, witnesses, stored{}, finish)
		})
	})
}

func (c *shardCopy) store(news []*wire.KeptAnswer, witnesses []roster.Key, outcome stored, then func(stored)) {
	const aTurn = 256
	if len(news) == 0 || !c.current(c.from) {
		then(outcome)
		return
	}
	count := min(len(news), aTurn)
	for _, k := range news[:count] {
		taken := c.mail.TakeAnswer(&k.Answer, mailbox.HandedBy(k, witnesses...))
		outcome.some, outcome.refused = outcome.some || taken.New, outcome.refused || taken.Refused != wire.None
	}
	c.node.Host.After(0, func() { c.store(news[count:], witnesses, outcome, then) })
}

// goOn keeps pace with the disk. It rests after a page that brought nothing, since a liar can offer those without end.
// Work is how many answers that page has cost. A small cell has only short pages, and is not safe until all are compared.
func (c *shardCopy) goOn(until mailbox.Cursor, work int, outcome stored) {
	const leastWork = wire.MaxPageAnswers / 8
	switch {
	case outcome.refused:
		c.node.Host.After(timers.Round, c.askForPage)
	case outcome.some:
		c.next = until
		c.node.Store.Sync(c.askForPage)
	default:
		c.next = until
		c.node.Host.After(timers.FruitlessPage*time.Duration(max(work, leastWork))/wire.MaxPageAnswers, c.askForPage)
	}
}
