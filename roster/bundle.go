package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

var (
	// ErrStale reports input that holds nothing newer than the bundle.
	ErrStale = errors.New("the roster is not newer than the one held")
	// ErrHeld is the ErrStale of the very roster that the bundle holds.
	ErrHeld = fmt.Errorf("%w: it is the same", ErrStale)
	// ErrMissingBase reports input that builds on something that the bundle lacks. A whole
	// bundle from the same source may be usable, or may prove a fork.
	ErrMissingBase = errors.New("it builds on a key record or roster that is not held")
	// ErrOtherNetwork reports a chain that starts from another first record.
	ErrOtherNetwork = errors.New("the roster belongs to another network")
)

// A ForkError proves that two rosters were signed under one version, or two key records under
// one generation. The one that was seen first stays.
type ForkError struct {
	Record        bool   // whether the two are key records
	Number        uint64 // their version, or generation
	Held, Offered []byte // the two signed notes
}

func (e *ForkError) Error() string {
	if e.Record {
		return fmt.Sprintf("two different key records are signed as generation %d: tell the network's operators at once", e.Number)
	}
	return fmt.Sprintf("two different rosters are signed as version %d: the network's operators must sign a higher one", e.Number)
}

// EndsAt reports whether the step from held to next answers the fork. A higher version heals two rosters under one.
// Only a ceremony answers two key records.
func (e *ForkError) EndsAt(held, next *Bundle) bool {
	if e.Record {
		return next.Head().Generation > max(e.Number, held.Head().Generation)
	}
	return next.Rank() > e.Number
}

// A Bundle is a verified roster with its chain of key records. It never changes, so it is safe
// for concurrent use.
type Bundle struct {
	Records []*Record // Records[g] is generation g
	Roster  *Roster   // never nil; see Superseded

	note *Note
	sum  [32]byte
}

// Parse verifies a bundle against its own first record. That proves nothing until the caller
// has compared the Fingerprint with one that it trusts.
func Parse(data []byte) (*Bundle, error) {
	chain, note, err := new(Bundle).follow(data)
	if err != nil {
		return nil, err
	}
	if note == nil {
		return nil, errors.New("the file has key records but no roster: it may be cut short")
	}
	return open(chain, note, nil)
}

// Sign signs a roster under the last record of a chain. The result has been through Parse.
func Sign(chain []*Record, r *Roster, root ed25519.PrivateKey) (*Bundle, error) {
	head := chain[len(chain)-1]
	if err := r.Check(head); err != nil {
		return nil, err
	}
	note := r.Draft(head)
	note.SignAsRoot(root)
	return Parse(join(chain, note))
}

// Advance returns the bundle that results from taking in data: a file, a mirror's answer or a
// peer's Update. It applies whole or not at all. An expiry plays no part, because even an
// expired roster proves that older ones are dead.
func (b *Bundle) Advance(data []byte) (*Bundle, error) {
	chain, note, err := b.follow(data)
	if err != nil {
		return nil, err
	}
	var offered *Bundle
	if note != nil {
		// Every relay of a device brings each roster, so the repeats must cost little.
		if len(chain) == len(b.Records) && !b.Superseded() && bytes.Equal(note.Text, b.note.Text) && slices.Equal(note.Signatures, b.note.Signatures) {
			return nil, ErrHeld
		}
		if offered, err = open(chain, note, b.Roster); err != nil {
			return nil, err
		}
	}
	if offered == nil || offered.Superseded() {
		// A replaced root's roster is never taken, whatever its version: a thief may have signed it.
		if len(chain) == len(b.Records) {
			return nil, fmt.Errorf("%w: there is none from the current root, of generation %d", ErrStale, len(chain)-1)
		}
		return &Bundle{Records: chain, Roster: b.Roster, note: b.note, sum: b.sum}, nil
	}
	switch version := offered.Roster.Version; {
	case version > b.Roster.Version:
		return offered, nil
	case version < b.Roster.Version:
		return nil, fmt.Errorf("%w: it is version %d, and version %d is held", ErrStale, version, b.Roster.Version)
	case offered.sum != b.sum:
		return nil, &ForkError{Number: version, Held: b.note.Bytes(), Offered: offered.note.Bytes()}
	}
	return nil, ErrHeld
}

// follow verifies the key records in data against b's. It returns the longer chain, and the
// roster's note if there is one.
func (b *Bundle) follow(data []byte) (chain []*Record, roster *Note, err error) {
	if data, err = b.unpack(data); err != nil {
		return nil, nil, err
	}
	notes, err := ReadNotes(data)
	if err != nil {
		return nil, nil, err
	}
	chain = b.Records
	for i, note := range notes {
		if !note.IsRecord() {
			if i != len(notes)-1 {
				return nil, nil, errors.New("the file holds more than one roster, or key records after its roster")
			}
			return chain, note, nil
		}
		record, err := ReadRecord(note)
		if err != nil {
			return nil, nil, err
		}
		switch g := record.Generation; {
		case g >= uint64(len(chain)):
			if chain, err = record.extend(chain); err != nil {
				return nil, nil, err
			}
		case record.sum == chain[g].sum:
		case g == 0:
			return nil, nil, ErrOtherNetwork
		default:
			if _, err := record.extend(chain[:g]); err != nil {
				return nil, nil, err
			}
			return nil, nil, &ForkError{Record: true, Number: g, Held: chain[g].Bytes(), Offered: record.Bytes()}
		}
	}
	return chain, nil, nil
}

// open verifies a roster under the record that it names.
func open(chain []*Record, note *Note, held *Roster) (*Bundle, error) {
	r, recordSum, err := readRoster(note.Text)
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(chain, func(record *Record) bool { return record.sum == recordSum })
	if at < 0 {
		return nil, fmt.Errorf("the roster cannot be verified: %w", ErrMissingBase)
	}
	signature, ok := note.signatureBy(rootName, chain[at].Root)
	if !ok {
		return nil, errors.New("the roster is not signed by the network's root: it was changed, damaged or forged")
	}
	if err := r.check(chain[at], held); err != nil {
		return nil, err
	}
	r.index = r.indexed()
	kept := &Note{Text: slices.Clone(note.Text), Signatures: []Signature{signature}}
	return &Bundle{Records: chain, Roster: r, note: kept, sum: sha256.Sum256(note.Text)}, nil
}

// Bytes returns the bundle as a file: text, with only the signatures that count.
func (b *Bundle) Bytes() []byte { return join(b.Records, b.note) }

func join(records []*Record, roster *Note) []byte {
	var out []byte
	for _, record := range records {
		out = append(append(out, record.Bytes()...), '\n')
	}
	if roster != nil {
		out = append(out, roster.Bytes()...)
	}
	return out
}

// Fingerprint identifies the network, and stays the same through every succession.
func (b *Bundle) Fingerprint() string { return b.Records[0].Fingerprint() }

// Sum is the hash of the roster's signed text.
func (b *Bundle) Sum() [32]byte { return b.sum }

// ETag names the bundle to a mirror. It differs for a new key record too.
func (b *Bundle) ETag() string { return fmt.Sprintf(`"%d-%x"`, b.Rank(), b.sum[:8]) }

// Head returns the newest key record.
func (b *Bundle) Head() *Record { return b.Records[len(b.Records)-1] }

// Superseded reports that the newest key record came without a roster. The Roster is then a
// replaced root's: good for addresses to ask at, and not for sending.
func (b *Bundle) Superseded() bool { return b.Roster.Version/Window < b.Head().Generation }

// Rank orders bundles, and is what peers tell each other. It is the roster's version or, in a
// Superseded bundle, the number just below the new root's first, which no roster can have.
func (b *Bundle) Rank() uint64 { return max(b.Roster.Version, b.Head().Generation*Window) }
