// Package bridges is the operator's side of bridges: which there are, who was dealt which, and how each is doing.
package bridges

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/box"
	"tideline.example/driftwood/internal/platform/durable"
)

// A Ledger is all that a desk knows of bridges. Nobody else has it, so no bridge or deal is ever taken out.
type Ledger struct {
	Bridges map[string]*Bridge  `json:"bridges"` // by host
	Teams   map[string][]string `json:"teams"`   // the hosts that each team shares
	People  map[string]*Person  `json:"people"`  // by the device's name

	Editions []Edition `json:"editions,omitempty"` // that it has, the newest last
	Gap      Gap       `json:"gap,omitzero"`
	Root     uint64    `json:"root,omitempty"` // the generation under which it last dealt
}

// A Bridge is a web site with a secret path to a gate.
type Bridge struct {
	Host string `json:"host"` // with its port, unless that is 443
	Path string `json:"path"`
	Gate Gate   `json:"gate"`
	Use  Use    `json:"use"`

	Moves       int          `json:"moves,omitempty"`        // between gates, by which the later of two ledgers is told
	FormerGates []Gate       `json:"former_gates,omitempty"` // each serves it until it is shut there too
	Retirements []Retirement `json:"retirements,omitempty"`  // they stay if it is brought back
}

// Gates lists the bridge's gate, and then those that it was moved from.
func (b *Bridge) Gates() []Gate { return append([]Gate{b.Gate}, b.FormerGates...) }

// noteGates makes former gates of all those that are not its present one.
func (b *Bridge) noteGates(gates []Gate) {
	b.FormerGates = nil
	for _, g := range gates {
		if !slices.Contains(b.Gates(), g) {
			b.FormerGates = append(b.FormerGates, g)
		}
	}
}

// URL is what a device is given. It is a secret.
func (b *Bridge) URL() string { return "https://" + b.Host + b.Path }

// A Use is the part of the pool that a bridge is in.
type Use string

// A bridge is New or in Reserve when it is added. It then keeps the use that it is first dealt for, until it is Retired.
const (
	New      Use = "new"
	Reserve  Use = "reserve"
	Team     Use = "team"
	Personal Use = "personal"
	Retired  Use = "retired"
)

// A Person is what is wanted for one name, and what it has been given.
type Person struct {
	Team  string   `json:"team,omitempty"`
	Only  bool     `json:"only,omitempty"`
	Apart bool     `json:"apart,omitempty"` // her team's bridges did not work for her
	Own   []string `json:"own,omitempty"`   // the hosts that were drawn for her alone
	Deals []*Dealt `json:"deals,omitempty"` // the oldest first
}

// A Dealt is the record of a deal. It is stored before the deal is sealed.
type Dealt struct {
	Serial  uint64    `json:"serial"`
	At      time.Time `json:"at"`
	Key     string    `json:"key"` // of the device, or of the invitation
	Invited bool      `json:"invited,omitempty"`
	Signer  string    `json:"signer"` // the start of the enroller's key
	Only    bool      `json:"only,omitempty"`
	Direct  bool      `json:"direct,omitempty"`
	Hosts   []string  `json:"hosts"`
	State   State     `json:"state"`
}

// A State is how far a deal is known to have come. Its device may know it in any of them.
type State string

// The states of a deal.
const (
	Logged    State = "not sent" // by this desk's device, though it may have been given as a link
	Sent      State = "sent"
	Delivered State = "delivered"
	Doubted   State = "unknown"                            // a deal that the ledger lacks may have replaced it
	Unheeded  State = "delivered, but its mode is refused" // the device takes that from this enroller only in a link that its user gives it
)

// isSpent reports whether only a new deal can bring the device to what this one says.
func (s State) isSpent() bool { return s == Doubted || s == Unheeded }

// Latest is nil for someone who has had no deal.
func (p *Person) Latest() *Dealt {
	if p == nil || len(p.Deals) == 0 {
		return nil
	}
	return p.Deals[len(p.Deals)-1]
}

// ChangesMode reports whether her latest deal states a mode that its device is not known to have had before.
func (p *Person) ChangesMode() bool {
	last := p.Latest()
	if !last.Only && !last.Direct {
		return false
	}
	for _, d := range slices.Backward(p.Deals[:len(p.Deals)-1]) {
		if d.Only != last.Only || d.Key != last.Key || d.State == Unheeded {
			break
		}
		if d.State == Delivered {
			return false
		}
	}
	return true
}

// Only reports whether the ledger has a name use only bridges.
func (l *Ledger) Only(name string) bool { return l.People[name] != nil && l.People[name].Only }

// CanDeal reports whether there is any bridge to deal.
func (l *Ledger) CanDeal() bool { return len(l.Pool(New, Reserve, Team, Personal)) > 0 }

// Knew lists, in order, every bridge that was dealt to any of the name's phones or invitations.
func (l *Ledger) Knew(name string) (hosts []string) {
	if p := l.People[name]; p != nil {
		for _, d := range p.Deals {
			hosts = append(hosts, d.Hosts...)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// Names lists, in order, those whose latest deal passes a test.
func (l *Ledger) Names(test func(*Dealt) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.People)), func(name string) bool {
		latest := l.People[name].Latest()
		return latest == nil || !test(latest)
	})
}

// Pool lists the bridges with any of these uses, by host.
func (l *Ledger) Pool(uses ...Use) (pool []*Bridge) {
	for _, host := range slices.Sorted(maps.Keys(l.Bridges)) {
		if slices.Contains(uses, l.Bridges[host].Use) {
			pool = append(pool, l.Bridges[host])
		}
	}
	return pool
}

// NoteStates records how far some deals have come, by name.
func (l *Ledger) NoteStates(deals map[string]*Dealt) {
	for name, p := range l.People {
		for _, logged := range p.Deals {
			if d := deals[name]; d != nil && d.Serial == logged.Serial && d.sameAs(logged) && logged.State != Delivered && logged.State != Doubted {
				logged.State = d.State
			}
		}
	}
}

// Merge takes in another desk's ledger. A retirement holds, and so do a bridge's last move and the wish that came with a name's newest deal.
func (l *Ledger) Merge(other *Ledger) {
	l.beginEditions()
	other.beginEditions()
	l.mergeGaps(other)
	for host, theirs := range other.Bridges {
		ours := l.Bridges[host]
		if ours == nil || ours.Use == New || ours.Use == Reserve || theirs.Use == Retired {
			l.Bridges[host] = theirs
		}
		if ours == nil {
			continue
		}
		merged, gates := l.Bridges[host], slices.Concat(ours.Gates(), theirs.Gates())
		for _, side := range []*Bridge{ours, theirs} {
			// A rebuilt ledger has counted no moves, so the later side must also know the other's gate.
			if side.Moves > merged.Moves && slices.Contains(side.Gates(), merged.Gate) {
				merged.Gate, merged.Moves = side.Gate, side.Moves
			}
		}
		merged.noteGates(gates)
		merged.Retirements = union(ours.Retirements, theirs.Retirements)
	}
	for team, hosts := range other.Teams {
		if l.Teams[team] == nil {
			l.Teams[team] = hosts
		}
	}
	for name, theirs := range other.People {
		ours := l.People[name]
		if ours.Latest() == nil || theirs.Latest().Serial > ours.Latest().Serial {
			ours, theirs = theirs, ours
		}
		l.People[name] = ours
		if theirs == nil {
			continue
		}
		earlier := slices.DeleteFunc(theirs.Deals, func(d *Dealt) bool {
			return slices.ContainsFunc(ours.Deals, func(held *Dealt) bool { return held.Serial == d.Serial && held.sameAs(d) })
		})
		// Serials order only the deals that one ledger has seen. Another may be for the name's present phone.
		if len(earlier) > 0 {
			ours.Latest().State = Doubted
		}
		ours.Deals = slices.Concat(earlier, ours.Deals)
	}
}

// A File is a ledger on disk, encrypted under the enroller's key.
type File struct {
	dir string
	key box.Key
}

const (
	fileName   = "bridges.ledger"
	fileFormat = "driftwood bridges 1"
)

// FileIn returns the ledger of the desk in dir, which need not exist yet.
func FileIn(dir string, enroller ed25519.PrivateKey) File {
	return File{dir, box.Derive(enroller.Seed(), "ledger of bridges")}
}

func (f File) path() string { return filepath.Join(f.dir, fileName) }

// Read returns an empty ledger if there is no file.
func (f File) Read() (*Ledger, error) {
	l := &Ledger{Bridges: make(map[string]*Bridge), Teams: make(map[string][]string), People: make(map[string]*Person)}
	sealed, err := os.ReadFile(f.path())
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	data, _, err := f.key.Open(nil, sealed, []byte(fileFormat))
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, or is another enroller's: restore it from a backup. Without one, move it away, add the bridges again and deal again", f.path())
	}
	return l, json.Unmarshal(data, l)
}

// Update stores what change makes of the ledger, unless that fails. Other programs wait meanwhile.
func (f File) Update(change func(*Ledger) error) (*Ledger, error) {
	lock, err := desk.LockFolder(f.dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	l, err := f.Read()
	if err != nil {
		return nil, err
	}
	if err := change(l); err != nil {
		return nil, err
	}
	data, err := json.Marshal(l)
	if err != nil {
		return nil, err
	}
	return l, durable.WriteFile(f.path(), f.key.Seal(nil, data, []byte(fileFormat)), 0o600)
}
