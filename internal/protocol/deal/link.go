package deal

import (
	"fmt"

	"tideline.example/driftwood/internal/protocol/pasted"
	"tideline.example/driftwood/internal/protocol/wire"
)

const (
	linkPrefix = "DRIFTWOOD-BRIDGES:"
	// MaxText caps the text that is searched for a link.
	MaxText = 16 << 10
)

// Code lists the bytes.
func (s *Sealed) Code(c *wire.Coder) { c.Fixed(s[:]) }

// Link is the deal as one word, for a message or a QR code.
func (s *Sealed) Link() string { return pasted.Word(linkPrefix, s) }

var findLinks = pasted.Finder(linkPrefix)

// Appears reports whether a text has the start of a link, however damaged the rest.
func Appears(message string) bool { return len(findLinks(message)) > 0 }

// ParseLink finds a link in a message.
func ParseLink(message string) (*Sealed, error) {
	if len(message) > MaxText {
		return nil, fmt.Errorf("%w (it is longer than %d KiB)", ErrNoLink, MaxText>>10)
	}
	if !Appears(message) {
		return nil, ErrNoLink
	}
	var found *Sealed
	for _, piece := range findLinks(message) {
		sealed := new(Sealed)
		if !pasted.Read(piece, sealed) {
			continue
		}
		if found != nil && *found != *sealed {
			return nil, fmt.Errorf("%w (it holds several, so give only your newest)", ErrNoLink)
		}
		found = sealed
	}
	if found == nil {
		return nil, ErrDamaged
	}
	return found, nil
}
