// Package listing defines the staff directory: a desk's signed entry for each person, and the file in which they reach the devices that answer searches.
package listing

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An Entry proves itself, so a directory can withhold people but cannot invent or rename any.
type Entry struct {
	Name         string // her address
	Plate        nameplate.Plate
	Job, Station string
	Sig          wire.Signature // by the plate's enroller
}

// Code lists the fields.
func (e *Entry) Code(c *wire.Coder) {
	c.Name(&e.Name)
	e.Plate.Code(c)
	c.String(&e.Job, team.MaxDisplayName)
	c.String(&e.Station, team.MaxDisplayName)
	c.Fixed(e.Sig[:])
}

func (e Entry) statement(network string) []byte {
	e.Sig = wire.Signature{}
	return wire.Marshal([]byte("driftwood directory entry 1\x00"+network+"\x00"), &e)
}

// Sign signs the plate's text and date, and then the whole.
func (e *Entry) Sign(network string, enroller ed25519.PrivateKey) {
	e.Plate = nameplate.Sign(network, enroller, e.Name, e.Plate.Text, e.Plate.Signed)
	e.Sig = curve.Sign(enroller, e.statement(network))
}

// IsSigned reports whether an enroller that the roster lists has signed it.
func (e *Entry) IsSigned(r *roster.Roster) bool {
	signer, good := e.Plate.Signer(r, e.Name)
	isPlain := roster.CheckName(e.Name) == nil && e.Job == team.DisplayName(e.Job) && e.Station == team.DisplayName(e.Station)
	return good && isPlain && curve.Verify(signer, e.statement(r.Network), e.Sig[:])
}

// A List is all the staff at one time. Of two entries that match a search equally well, the earlier is given.
type List struct {
	Signed  time.Time
	Entries []Entry
}

// MaxSize caps a list's file, which leaves room for some 250,000 people.
const MaxSize = 64 << 20

const magic = "driftwood directory 1\n"

// Why a file is refused.
var (
	ErrNoList   = errors.New("this is not a directory.list that driftwood-ops wrote")
	ErrUnsigned = errors.New("the list is damaged, or no enroller of this network has signed it: get a new one from the desk")
)

// Code lists the fields.
func (l *List) Code(c *wire.Coder) {
	c.Time(&l.Signed)
	wire.List(c, &l.Entries, MaxSize/(2*len(wire.Signature{})), (*Entry).Code)
}

func fileStatement(network string, signed []byte) []byte {
	sum := sha256.Sum256(signed)
	return append([]byte("driftwood directory list 1\x00"+network+"\x00"), sum[:]...)
}

// File returns the list with a signature on the whole, so that one check finds any damage.
func (l *List) File(network string, enroller ed25519.PrivateKey) []byte {
	file := wire.Marshal([]byte(magic), l)
	sig := curve.Sign(enroller, fileStatement(network, file))
	return append(file, sig[:]...)
}

// Is reports whether a file starts as a list does.
func Is(file []byte) bool { return bytes.HasPrefix(file, []byte(magic)) }

// Parse checks and reads a file.
func Parse(file []byte, r *roster.Roster) (*List, error) {
	end := len(file) - len(wire.Signature{})
	if !Is(file) || end < len(magic) || len(file) > MaxSize {
		return nil, ErrNoList
	}
	statement, l := fileStatement(r.Network, file[:end]), new(List)
	signs := func(key roster.Key) bool { return curve.Verify(key, statement, file[end:]) }
	if !slices.ContainsFunc(slices.Concat(r.Enrollers, r.RetiredEnrollers), signs) || wire.Unmarshal(file[len(magic):end], l) != nil {
		return nil, ErrUnsigned
	}
	return l, nil
}
