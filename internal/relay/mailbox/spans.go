package mailbox

import (
	"bytes"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A search of the disk costs as much as reading thirty rows that follow each other. So mail that is handed on is read in the
// order of its keys, across the ends of queues.

// mailboxInKey is where the part of a key ends that all of a mailbox's rows share. One search stays within it, or it
// might wade through the deletions of other mailboxes.
const mailboxInKey = 1 + 8

// A Span is the letters of a queue from one ref to one date.
type Span struct {
	Queue *Queue
	First wire.Ref
	Last  wire.Date
}

// EachOf visits the letters of some spans, each with its span's place, until visit returns false. Visit must not write to the store.
func (s *Store) EachOf(spans []Span, visit func(at int, e Entry) bool) {
	for at, wanted := 0, true; at < len(spans) && wanted; at++ {
		span := spans[at]
		within := func(e Entry) bool {
			if e.Ref.Date > span.Last {
				return false
			}
			wanted = visit(at, e)
			return wanted
		}
		if span.Queue.allCached() {
			span.Queue.Each(span.First, within)
			continue
		}
		start := span.Queue.indexKey(span.First)
		s.node.Store.Scan(start[:mailboxInKey], start, func(key, value []byte) bool {
			if prefix := queuePrefix(key[1:]); prefix != span.Queue.prefix {
				if at+1 == len(spans) || !spans[at+1].startsAt(key[0], prefix) {
					return false
				}
				at++
				span = spans[at]
			}
			return within(span.Queue.readEntry(key, value))
		})
	}
}

// startsAt reports whether the span begins with the first row of a queue's index. A queue that has emptied has no rows,
// though another may have taken its prefix.
func (span Span) startsAt(table byte, prefix queuePrefix) bool {
	q := span.Queue
	return q.prefix == prefix && q.indexTable() == table && q.Len() > 0 && span.First.IsZero()
}

// ReadAll has nil for a letter that is not here. It may run off the loop. The letters must not be changed.
func (s *Store) ReadAll(places []Place) []*wire.Letter {
	letters := make([]*wire.Letter, 0, len(places))
	var run [][]byte
	readRun := func() {
		for _, value := range s.node.Store.GetRun(run) {
			var l *wire.Letter
			if value != nil {
				l = new(wire.Letter)
				record.Read(value, l)
			}
			letters = append(letters, l)
		}
		run = nil
	}
	var prefix queuePrefix
	for i, p := range places {
		if i == 0 || p.To != places[i-1].To || p.From != places[i-1].From {
			prefix = prefixOf(p.To.order(), p.To, p.From)
		}
		key := prefix.key(node.LetterBodyTable, p.Ref)
		if i > 0 && (p.To != places[i-1].To || bytes.Compare(key, run[len(run)-1]) < 0) {
			readRun()
		}
		run = append(run, key)
	}
	readRun()
	return letters
}
