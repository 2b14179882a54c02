package mailbox

import (
	"bytes"
	"math"
	"slices"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
)

// A device finds out that its store went back when it is shown an answer of its own with a serial that the store
// never used. Answers are kept by id, so a second table has the last answer in each stretch of serials. One run
// of a device fills few stretches, and a leap spans very many. The newest stretch comes first.

const (
	stretchBits = 12
	// mostStretches is how many of one key's stretches outlast the counting of its name's answers. That is a start each minute for 30 days, and more.
	mostStretches = 1 << 16
)

func serialRows(name nameHash, key wire.KeyID) []byte {
	return append(append(append(make([]byte, 0, 25), node.SerialTable), name[:]...), key[:]...)
}

func serialKey(name nameHash, key wire.KeyID, serial wire.Serial) []byte {
	return record.Numbered(serialRows(name, key), math.MaxUint64-uint64(serial>>stretchBits))
}

// Newest returns a device's answer with the highest serial, or nil.
func (s *Store) Newest(to Address) *wire.Answer { return s.Within(to, wire.Leap{Last: wire.MaxSerial}) }

// Within returns one of a device's answers whose serial is in a leap, or nil.
func (s *Store) Within(to Address, leap wire.Leap) (found *wire.Answer) {
	name := hashName(to.Name)
	s.node.Store.Scan(serialRows(name, to.Key), serialKey(name, to.Key, leap.Last), func(_, value []byte) bool {
		a := new(wire.Answer)
		record.Read(value, a)
		if leap.Has(a.Serial) {
			found = a
		}
		return a.Serial > leap.Last
	})
	return found
}

// HasAnswers reports whether any of a device's answers is kept.
func (s *Store) HasAnswers(to Address) bool {
	book := s.ledger(to.Name)
	return book != nil && s.newestSerial(book, to.Key) > 0
}

// HasAnswersOfOthers reports whether another key has answered under a device's name.
func (s *Store) HasAnswersOfOthers(to Address) (found bool) {
	own := serialRows(hashName(to.Name), to.Key)
	name := own[:len(own)-len(to.Key)]
	// The rows of other keys lie before the device's own, or behind them.
	for _, from := range [][]byte{name, append(slices.Clone(own), bytes.Repeat([]byte{0xff}, 9)...)} {
		s.node.Store.Scan(name, from, func(key, _ []byte) bool {
			found = found || !bytes.HasPrefix(key, own)
			return false
		})
	}
	return found
}

// newestSerial is 0 for a key that has given no answer.
func (s *Store) newestSerial(book *ledger, key wire.KeyID) wire.Serial {
	return s.newestOf(book, key).serial
}

// newestOf reads the disk once for each key.
func (s *Store) newestOf(book *ledger, key wire.KeyID) *newestOfKey {
	at := slices.IndexFunc(book.newest, func(n newestOfKey) bool { return n.key == key })
	if at < 0 {
		at, book.newest = len(book.newest), append(book.newest, newestOfKey{key: key})
		if a := s.Newest(Address{book.name, key}); a != nil {
			book.newest[at].serial = a.Serial
		}
	}
	return &book.newest[at]
}

// lastOfStretch returns nil for a stretch that has no row.
func (s *Store) lastOfStretch(key []byte) *wire.Answer {
	last := new(wire.Answer)
	if !record.Get(s.node.Store, key, last) {
		return nil
	}
	return last
}

// noteSerial reports whether the answer is now the last of its stretch.
func (s *Store) noteSerial(book *ledger, a *wire.Answer) bool {
	key := serialKey(book.hash, a.ToKey, a.Serial)
	if newest := s.newestOf(book, a.ToKey); a.Serial > newest.serial {
		newest.serial = a.Serial
	} else if last := s.lastOfStretch(key); last != nil && last.Serial >= a.Serial {
		return false
	}
	record.Put(s.node.Store, key, a)
	return true
}

// trimStretches deletes the oldest stretches of the keys that have too many. One answer that is signed again and again can leave any number.
func (s *Store) trimStretches(book *ledger, done func()) {
	rows, stretches := record.Key(node.SerialTable, book.hash[:]), make(map[wire.KeyID]int64)
	s.walk([][]byte{rows}, func(key, _ []byte) {
		signer := wire.KeyID(key[len(rows):])
		stretches[signer]++
		if stretches[signer] > min(mostStretches, s.limits.answers) {
			s.node.Store.Delete(key)
		}
	}, done)
}

func (s *Store) forgetSerial(book *ledger, a *wire.Answer) {
	key := serialKey(book.hash, a.ToKey, a.Serial)
	if last := s.lastOfStretch(key); last != nil && *last == *a {
		s.node.Store.Delete(key)
		book.newest = nil
	}
}

// EachAnswerWithin visits a device's answers among some serials, and then calls done. It takes several turns of
// the loop if there are many.
func (s *Store) EachAnswerWithin(to Address, leap wire.Leap, visit func(*wire.Answer), done func()) {
	// Only the days of the stretches in the leap need be read, and that of the stretch before, in which the first may begin.
	// If the stretches are too many for one turn, all days are read.
	name, read := hashName(to.Name), 0
	first, last, bounded := wire.Day(math.MaxUint16), wire.Day(0), false
	s.node.Store.Scan(serialRows(name, to.Key), serialKey(name, to.Key, leap.Last), func(_, value []byte) bool {
		var a wire.Answer
		record.Read(value, &a)
		first, bounded = min(first, a.Day), a.Serial < leap.First
		if !bounded {
			last = max(last, a.Day)
		}
		if read++; read == rowsATurn && !bounded {
			last = math.MaxUint16
			return false
		}
		return !bounded
	})
	days := slices.DeleteFunc(slices.Clone(s.days), func(day wire.Day) bool {
		return day != Pinned && (day > last || (bounded && day < first))
	})
	s.eachAnswerOf(to.Name, days, func(k *Kept) {
		if k.Answer.ToKey == to.Key && leap.Has(k.Answer.Serial) {
			visit(&k.Answer)
		}
	}, done)
}

// eachAnswerOf visits a name's answers under some days, by any of its keys.
func (s *Store) eachAnswerOf(name string, days []wire.Day, visit func(*Kept), done func()) {
	s.walk(answerRowsOf(name, days), func(key, value []byte) { visit(new(readAnswer(name, key, value))) }, done)
}

func answerRowsOf(name string, days []wire.Day) (prefixes [][]byte) {
	for _, day := range days {
		prefixes = append(prefixes, answerRows(day, hashName(name)))
	}
	return prefixes
}
