package card

import (
	"bytes"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"strings"
	"unicode"

	"tideline.example/driftwood/internal/text"
)

const (
	requestLabel = "DRIFTWOOD REQUEST"
	passLabel    = "DRIFTWOOD PASS"
)

func armor(label string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: label, Bytes: data})
}

// unarmor is more forgiving than pem.Decode: mail programs quote, indent and rewrap lines.
func unarmor(label string, file []byte, most int) ([]byte, error) {
	what := strings.ToLower(strings.TrimPrefix(label, "DRIFTWOOD "))
	if len(file) > most {
		return nil, fmt.Errorf("this is not a %s: it is larger than %d KiB", what, most>>10)
	}
	begin, end := []byte("BEGIN "+label), []byte("END "+label)
	_, rest, found := bytes.Cut(text.Decode(file), begin)
	if !found {
		return nil, fmt.Errorf("this is not a %s: it has no line %q", what, begin)
	}
	body, rest, found := bytes.Cut(rest, end)
	if !found {
		return nil, fmt.Errorf("the %s is cut short: copy it again, down to the line %q", what, end)
	}
	if bytes.Contains(rest, begin) {
		return nil, fmt.Errorf("this holds more than one %s: put each in a file of its own", what)
	}
	data, err := base64.StdEncoding.AppendDecode(nil, bytes.Map(func(r rune) rune {
		if r == '>' || unicode.IsSpace(r) || unicode.In(r, unicode.Dash, unicode.Cf) {
			return -1
		}
		return r
	}, body))
	if err != nil {
		return nil, fmt.Errorf("the %s was damaged on its way: have it sent again", what)
	}
	return data, nil
}
