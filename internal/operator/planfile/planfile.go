// Package planfile reads and writes plans and .relay files, which the desk makes and the signer takes.
package planfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// MaxSize is the size of the largest plan file.
const MaxSize = 4 << 20

// A Plan is what people choose in a roster.
type Plan struct {
	// BasedOn, if set, is the version that the plan was copied from. The plan is stale if the
	// network has changed since.
	BasedOn      uint64   `toml:"based_on"`
	Mirrors      []string `toml:"mirrors"`
	Authority    string   `toml:"certificate_authority"` // see roster.Web
	Site         string   `toml:"site"`
	PushServices []string `toml:"push_services"`
	// InnerDoor is that of roster.Roster. Without it, a running network keeps what it has, and a new one gets the usual.
	InnerDoor *uint16 `toml:"inner_door"`
	// LettersToMany is as in the roster. If it is left out it stays as it was, and a new network has it.
	LettersToMany    *bool        `toml:"letters_to_many"`
	Enrollers        []roster.Key `toml:"enrollers"`
	RetiredEnrollers []roster.Key `toml:"retired_enrollers"`
	Cells            []Cell       `toml:"cell"`
	// Spares are noted at the signer when the plan is signed. They are not in the roster.
	Spares []roster.Relay `toml:"spares"`
}

// A Cell must have three relays.
type Cell struct {
	Name   string         `toml:"name"`
	Relays []roster.Relay `toml:"relays"`
}

// Of returns the plan that a roster carries out.
func Of(r *roster.Roster) Plan {
	c := r.Clone()
	p := Plan{BasedOn: c.Version, Mirrors: c.Mirrors, Authority: c.Web.Authority, Site: c.Web.Site, PushServices: c.Web.PushHosts(), Enrollers: c.Enrollers, RetiredEnrollers: c.RetiredEnrollers}
	if c.InnerDoor != 0 {
		p.InnerDoor = &c.InnerDoor
	}
	if c.LettersToMany {
		p.LettersToMany = new(true)
	}
	for _, cell := range c.Cells {
		p.Cells = append(p.Cells, Cell{Name: cell.Name, Relays: cell.Relays[:]})
	}
	return p
}

// Parse reads a plan file.
func Parse(data []byte) (Plan, error) {
	var p Plan
	if err := decodeTOML(data, &p); err != nil {
		return Plan{}, err
	}
	if len(p.Cells) == 0 {
		return Plan{}, errors.New("the plan has no [[cell]]")
	}
	trim(p.Mirrors)
	p.Authority, p.Site = strings.TrimSpace(p.Authority), roster.TidySite(p.Site)
	for i := range p.Spares {
		if err := tidy(&p.Spares[i]); err != nil {
			return Plan{}, fmt.Errorf("spare number %d: %w", i+1, err)
		}
	}
	for i, cell := range p.Cells {
		p.Cells[i].Name = strings.TrimSpace(cell.Name)
		if err := roster.CheckName(p.Cells[i].Name); err != nil {
			return Plan{}, fmt.Errorf("[[cell]] number %d: %w", i+1, err)
		}
		for seat := range cell.Relays {
			if err := tidy(&cell.Relays[seat]); err != nil {
				return Plan{}, fmt.Errorf("cell %.64q, relay %d: %w", cell.Name, seat+1, err)
			}
		}
	}
	return p, nil
}

// ParseRelay reads the file that 'driftwood-relay init' writes.
func ParseRelay(data []byte) (roster.Relay, error) {
	var relay roster.Relay
	if err := decodeTOML(data, &relay); err != nil {
		return relay, fmt.Errorf("this is not a file from 'driftwood-relay init --out': %w", err)
	}
	err := tidy(&relay)
	return relay, err
}

func tidy(relay *roster.Relay) error {
	relay.Name = strings.TrimSpace(relay.Name)
	trim(relay.Addresses)
	if relay.Key == (roster.Key{}) {
		return errors.New("the relay's key is missing")
	}
	return relay.Check()
}

func trim(values []string) {
	for i, value := range values {
		values[i] = strings.TrimSpace(value)
	}
}

func decodeTOML(data []byte, into any) error {
	// The decoder ignores case, and lets a second spelling of a setting replace the first.
	var tables map[string]any
	if toml.Unmarshal([]byte(text.Plain(data)), &tables) == nil {
		if err := checkOneSpelling(tables); err != nil {
			return err
		}
	}
	err := toml.NewDecoder(strings.NewReader(text.Plain(data))).DisallowUnknownFields().Decode(into)
	if strict, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := strict.Errors[0].Position()
		return fmt.Errorf("line %d: there is no setting %.64q: check its spelling, and that it is not under the wrong heading", line, strings.Join(strict.Errors[0].Key(), "."))
	}
	if placed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := placed.Position()
		cause := strings.TrimPrefix(placed.Error(), "toml: ")
		if strings.HasPrefix(cause, "cannot decode TOML") { // the rest names types of this program
			cause = "the value is of the wrong kind: a text needs quotes, a number has none, and a list is in brackets"
		}
		return fmt.Errorf("line %d: %s", line, cause)
	}
	return err
}

func checkOneSpelling(value any) error {
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			if err := checkOneSpelling(item); err != nil {
				return err
			}
		}
	case map[string]any:
		spelled := make(map[string]string)
		for _, key := range slices.Sorted(maps.Keys(v)) {
			if other, twice := spelled[strings.ToLower(key)]; twice {
				return fmt.Errorf("%.64q is also spelled %.64q: write each setting and heading in lower case", key, other)
			}
			spelled[strings.ToLower(key)] = key
			if err := checkOneSpelling(v[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// String returns the plan as a file, with one relay on a line.
func (p Plan) String() string {
	var out strings.Builder
	if p.BasedOn != 0 {
		fmt.Fprintf(&out, "based_on = %d\n", p.BasedOn)
	}
	fmt.Fprintf(&out, "mirrors = %s\nenrollers = %s\nretired_enrollers = %s\n", array(p.Mirrors), array(p.Enrollers), array(p.RetiredEnrollers))
	if p.Authority != "" {
		fmt.Fprintf(&out, "certificate_authority = %q\n", p.Authority)
	}
	if p.Site != "" {
		fmt.Fprintf(&out, "site = %q\n", p.Site)
	}
	if len(p.PushServices) > 0 {
		fmt.Fprintf(&out, "push_services = %s\n", array(p.PushServices))
	}
	if p.InnerDoor != nil {
		fmt.Fprintf(&out, "inner_door = %d\n", *p.InnerDoor)
	}
	if p.LettersToMany != nil {
		fmt.Fprintf(&out, "letters_to_many = %t\n", *p.LettersToMany)
	}
	if len(p.Spares) > 0 {
		fmt.Fprintf(&out, "spares = %s\n", relayArray(p.Spares))
	}
	for _, cell := range p.Cells {
		fmt.Fprintf(&out, "\n[[cell]]\nname = %q\nrelays = %s\n", cell.Name, relayArray(cell.Relays))
	}
	return out.String()
}

func relayArray(relays []roster.Relay) string {
	var out strings.Builder
	for _, relay := range relays {
		fmt.Fprintf(&out, "  { name = %q, key = %q, addresses = %s },\n", relay.Name, relay.Key, array(relay.Addresses))
	}
	return "[\n" + out.String() + "]"
}

// array relies on a roster being printable ASCII, which Go and TOML quote alike.
func array[T any](values []T) string {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = strconv.Quote(fmt.Sprint(value))
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}
