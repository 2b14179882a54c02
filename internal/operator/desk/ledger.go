package desk

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// The ledger is one table, whose keys start with one of these.
const (
	formatKey        = "format"
	networkKey       = "network"     // the fingerprint of the one network that the desk serves
	enrollerKey      = "enroller"    // the desk's public key
	directoryKey     = "directory"   // the address that finds colleagues
	entryPrefix      = "name/"       // name: its entry
	openPrefix       = "open/"       // name: there is work left in its entry
	endPrefix        = "end/"        // name: its entry has a record that ends something
	invitationPrefix = "invitation/" // name: its latest invitation
	idPrefix         = "id/"         // an invitation's id: its salt, then the name
	staffPrefix      = "staff/"      // name: its bearer's id in the staff list
	employeePrefix   = "employee/"   // name: what sync last read of its bearer
	orderPrefix      = "person/"     // address: the order to revoke all its names
	seatPrefix       = "seat/"       // a dispatcher's device: the invitation's salt, then the person for whom that was made
	dutyPrefix       = "duty/"       // address, or everyone: the profile for its devices
	untoldPrefix     = "untold/"     // address, or everyone: some of its devices may lack a change of their profile
	lapsedPrefix     = "lapsed/"     // name: its device's profile rested on an enroller that was not active, when its entry was written
	joiningPrefix    = "joining/"    // name: when its device may join, though a cell lacks its card
	rosterPrefix     = "roster/"     // version: a roster that first listed an enroller
)

const (
	ledgerFormat    = "4"
	agelessFormat   = "3" // its rows are the same, but its programs keep no list of the pages' ages
	unindexedFormat = "2" // it has no rows under endPrefix
)

// A ledger is one transaction. Damage that a read finds fails the whole of it.
type ledger struct {
	store   kv.Backend
	written map[string][]byte // nil deletes
	failure error

	// All the stored rows under some prefixes, read in one pass.
	preloaded map[string][]byte
	prefixes  []string

	roster   *roster.Roster
	disputed [][4]byte // see holder.History.Disputed
}

// transact runs work on a ledger, and stores its writes if it succeeds.
func transact(folder Folder, b *roster.Bundle, work func(*ledger) error) error {
	return folder.Use(func(store kv.Backend) error {
		l, err := begin(store, folder, b, work)
		if err != nil || len(l.written) == 0 {
			return err
		}
		l.set(formatKey, []byte(ledgerFormat)) // an earlier release's pages would now pass for old ones
		var writes []kv.Write
		for _, key := range slices.Sorted(maps.Keys(l.written)) { // so that each page is written once
			writes = append(writes, kv.Write{Key: []byte(key), Value: l.written[key]})
		}
		return store.Commit(writes)
	})
}

// inspect is transact for work that only reads. It leaves even an older format as it is.
func inspect(folder Folder, b *roster.Bundle, work func(*ledger) error) error {
	return folder.Use(func(store kv.Backend) error {
		_, err := begin(store, folder, b, work)
		return err
	})
}

func begin(store kv.Backend, folder Folder, b *roster.Bundle, work func(*ledger) error) (*ledger, error) {
	l := &ledger{store: store, written: make(map[string][]byte), roster: b.Roster}
	history := l.history()
	history.Add(b)
	l.disputed = history.Disputed()
	err := l.claim(folder, b.Fingerprint())
	if err == nil {
		err = work(l)
	}
	return l, cmp.Or(l.failure, err)
}

// claim gives a new ledger its format and its network, and refuses any others.
func (l *ledger) claim(folder Folder, fingerprint string) error {
	switch format, network := string(l.get(formatKey)), string(l.get(networkKey)); {
	case format == "":
		l.written[formatKey], l.written[networkKey] = []byte(ledgerFormat), []byte(fingerprint)
	case !slices.Contains([]string{ledgerFormat, agelessFormat, unindexedFormat, firstFormat}, format):
		return fmt.Errorf("a newer Driftwood wrote the ledger in %s: use that version", folder)
	case network != fingerprint:
		return fmt.Errorf("the enroller in %s serves the network %s, and this roster belongs to %s", folder, network, fingerprint)
	case format == firstFormat:
		l.upgrade()
	case format == unindexedFormat:
		l.indexEnds()
	}
	return nil
}

func (l *ledger) indexEnds() {
	names := l.names(entryPrefix)
	l.expect(len(names))
	for _, name := range names {
		e := l.entry(name)
		l.indexEnd(name, slices.Concat(e.records, e.twins))
	}
	l.written[formatKey] = []byte(ledgerFormat)
}

func (l *ledger) indexEnd(name string, records []*card.Card) {
	if slices.ContainsFunc(records, endsSomething) {
		l.set(endPrefix+name, []byte{1})
	}
}

// openOrEnded lists, in order, the few names that have work left or an end.
func (l *ledger) openOrEnded() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.names(openPrefix), l.names(endPrefix)))))
}

func (l *ledger) get(key string) []byte {
	if value, ok := l.written[key]; ok {
		return value
	}
	if slices.ContainsFunc(l.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return l.preloaded[key]
	}
	value, err := l.store.Get([]byte(key))
	l.failure = cmp.Or(l.failure, err)
	return value
}

// manyNames is from where one pass over a large ledger costs less than a query for each name.
const manyNames = 1000

// expect readies the ledger for work on the entries of so many names.
func (l *ledger) expect(names int) {
	if names < manyNames || l.preloaded != nil {
		return
	}
	l.preloaded, l.prefixes = make(map[string][]byte, names), []string{entryPrefix, openPrefix, endPrefix, lapsedPrefix, dutyPrefix, staffPrefix, employeePrefix, invitationPrefix}
	for _, prefix := range l.prefixes {
		err := l.store.Scan([]byte(prefix), nil, func(key, value []byte) bool {
			within := bytes.HasPrefix(key, []byte(prefix))
			if within {
				l.preloaded[string(key)] = bytes.Clone(value)
			}
			return within
		})
		l.failure = cmp.Or(l.failure, err)
	}
}

// set writes only what has changed, so that a command that learns nothing syncs nothing.
func (l *ledger) set(key string, value []byte) {
	if !bytes.Equal(l.get(key), value) {
		l.written[key] = value
	}
}

// decode fills v, and reports whether the key is there and sound.
func (l *ledger) decode(key string, v wire.Layout) bool {
	data := l.get(key)
	if data == nil {
		return false
	}
	if err := wire.UnmarshalRow(data, v); err != nil {
		l.failure = kv.Damaged(fmt.Errorf("the row %q: %w", key, err))
		return false
	}
	return true
}

// names lists, in order, what follows a prefix in the keys that have it.
func (l *ledger) names(prefix string) (names []string) {
	err := l.store.Scan([]byte(prefix), nil, func(key, _ []byte) bool {
		name, ok := bytes.CutPrefix(key, []byte(prefix))
		if _, changed := l.written[string(key)]; ok && !changed {
			names = append(names, string(name))
		}
		return ok
	})
	l.failure = cmp.Or(l.failure, err)
	for key, value := range l.written {
		if name, ok := strings.CutPrefix(key, prefix); ok && value != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (l *ledger) history() *holder.History {
	history := new(holder.History)
	for _, version := range l.names(rosterPrefix) {
		b, err := roster.Parse(l.get(rosterPrefix + version))
		if err != nil {
			l.failure = kv.Damaged(fmt.Errorf("roster %s: %w", version, err))
			break
		}
		history.Add(b)
	}
	return history
}

func (l *ledger) putRoster(b *roster.Bundle) {
	sum := b.Sum()
	l.set(fmt.Sprintf("%s%020d-%x", rosterPrefix, b.Roster.Version, sum[:4]), b.Bytes())
}

// Remember keeps a published roster that lists an enroller that the desk has not met. Relays that never
// saw it can then be shown how to check that enroller's records.
func (d *Desk) Remember(b *roster.Bundle) error {
	return transact(d.folder, b, func(l *ledger) error {
		key := roster.KeyOf(d.key)
		l.set(enrollerKey, key[:])
		if l.history().Add(b) {
			l.putRoster(b)
		}
		return nil
	})
}
