package grants

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/platform/kv/sqlitekv"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

func TestTheKeysOf75LettersADayStayUnder10MB(t *testing.T) {
	for _, senders := range []int{8, 100} {
		size := largestStore(newRig(t), t, senders, 75, 100)
		t.Log(size, "bytes for", senders, "senders")
		if size > 10e6 || size < 1e6 {
			t.Fail()
		}
	}
}

// A copyingStore notes each write for a real store.
type copyingStore struct {
	host.Store
	writes map[string][]byte
}

func (s copyingStore) Put(key, value []byte) { s.writes[string(key)] = value; s.Store.Put(key, value) }
func (s copyingStore) Delete(key []byte)     { s.writes[string(key)] = nil; s.Store.Delete(key) }

// largestStore is the most that a real store takes, with nothing but the keys of mail that comes at random times.
func largestStore(r rig, t *testing.T, senders, lettersADay, days int) (size int64) {
	path, options := filepath.Join(t.TempDir(), "mail.db"), sqlitekv.Options{Expendable: rows.Expendable}
	kvtest.Must(t, sqlitekv.Create(path, options, nil))
	db, err := sqlitekv.Open(path, options)
	kvtest.Must(t, err)
	defer db.Close()
	store := copyingStore{r.Store, make(map[string][]byte)}
	r.Store, r.Trees.store = store, store
	for i := range senders {
		r.grant(senderKey(i))
	}
	now, c := start, r.calendar
	for range days {
		today := wire.DayOf(now.Time())
		c.days = append(c.days[max(len(c.days)+1-timers.SkippedKeyDays, 0):], today)
		for c.pruning = len(c.days) == timers.SkippedKeyDays; c.pruning; {
			c.pruneSome()
		}
		for wire.DayOf(now.Time()) == today {
			taken := r.write(senderKey(r.Chance.IntN(senders)), now)
			r.Erase(taken.from, taken.Letter, now)
			now = now.Add(time.Duration(math.Ceil(r.Chance.ExpFloat64() * float64(day) / float64(lettersADay))))
		}
		var writes []kv.Write
		for key, value := range store.writes {
			writes = append(writes, kv.Write{Key: []byte(key), Value: value})
		}
		clear(store.writes)
		r.Run(2 * time.Second)
		kvtest.Must(t, db.Commit(writes))
		kvtest.Must(t, db.Erase())
		file, err := os.Stat(path)
		kvtest.Must(t, err)
		size = max(size, file.Size())
	}
	return size
}

func senderKey(number int) roster.Key { return roster.Key{byte(number), byte(number >> 8)} }
