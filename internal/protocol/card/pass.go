package card

import (
	"errors"
	"fmt"
	"strings"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// MaxPassSize caps a pass's text, with room for quoting and for UTF-16.
const MaxPassSize = 4 * roster.MaxSize

// A Pass is all that a device needs in order to join: its card, and the network to trust.
type Pass struct {
	Card   *Card
	Bundle *roster.Bundle
	// Postscript is the text after the pass, for which nothing in it vouches. The desk puts the device's bridge link there.
	Postscript string
}

type passLayout struct{ card, bundle []byte }

func (p *passLayout) Code(c *wire.Coder) { codeFormat(c); c.Bytes(&p.card); c.Bytes(&p.bundle) }

// Bytes is the pass as text.
func (p Pass) Bytes() []byte {
	file := armor(passLabel, wire.Marshal(nil, &passLayout{p.Card.Bytes(), p.Bundle.Bytes()}))
	if p.Postscript != "" {
		file = fmt.Appendln(file, p.Postscript)
	}
	return file
}

// ParsePass reads a pass's text, and checks the card against the roster that came with it.
// Whether that is the right network is for the caller to check, by its fingerprint.
func ParsePass(file []byte) (*Pass, error) {
	data, err := unarmor(passLabel, file, MaxPassSize)
	if err != nil {
		return nil, err
	}
	p, err := decodePass(data)
	if err != nil {
		return nil, fmt.Errorf("the pass cannot be used (%w): ask the operator to send it again", err)
	}
	_, after, _ := strings.Cut(string(text.Decode(file)), "END "+passLabel)
	p.Postscript = strings.Trim(after, "- \r\n")
	return p, nil
}

func decodePass(data []byte) (p *Pass, err error) {
	var layout passLayout
	if err := wire.Unmarshal(data, &layout); err != nil {
		return nil, err
	}
	p = new(Pass)
	if p.Bundle, err = roster.Parse(layout.bundle); err != nil {
		return nil, err
	}
	if p.Card, err = Parse(layout.card); err != nil {
		return nil, err
	}
	if p.Card.Revoked {
		return nil, errors.New("its card is revoked")
	}
	return p, p.Card.Verify(p.Bundle.Roster)
}
