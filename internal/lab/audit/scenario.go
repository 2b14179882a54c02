//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

// A scenario says what runs where, and what befalls it. Times are seconds from the start.
type scenario struct {
	Load        float64 // how long devices send
	Settle      float64 // how long they then have to receive it all
	Rate        float64 // calls a second that send, over all devices
	Devices     int
	Operator    string      // the machine that signs and publishes
	DeviceHosts []string    `toml:"device_hosts"`
	ThinHosts   []thinHost  `toml:"thin_hosts"`
	Cells       [][3]string // the addresses of c1-a, c1-b, c1-c, c2-a...
	Spares      []string    // the addresses of spare-1, spare-2...
	Steps       []step
}

// A thinHost has one more device, whose traffic suits a link of that rate. thin-link.sh makes the link.
type thinHost struct {
	Host string
	Kbit float64
}

type step struct {
	At    float64
	Do    string
	Relay string
	For   float64  // how long a kill or a pause lasts, or a renewed roster (0: the default)
	Modes []string // how a turned relay lies
}

// What befalls a process.
const (
	kill            = "kill"
	pause           = "pause"
	destroy         = "destroy"
	destroyWhenSafe = "destroy_when_safe" // at the first verdict which says that the network can spare it
	turn            = "turn"              // it starts again as a liar, or with no modes as itself
	turnOthers      = "turn_others"       // all the first cells' other relays do
	image           = "image"             // its folder is copied
	rewind          = "rewind"            // that copy is put back
	empty           = "empty"             // it loses its data, and keeps its key
	unmount         = "unmount"           // it starts without its volume
	mount           = "mount"             // the volume is back, and hides whatever lies beneath it
)

// What the operator does, rightly or not.
const (
	burn        = "burn" // for the next spare
	renew       = "renew"
	grow        = "grow"         // the next three spares become a cell
	retire      = "retire"       // that relay's cell leaves the plan
	newRoot     = "new_root"     // the successor replaces the root
	newEnroller = "new_enroller" // the enroller is retired, and a new one adopts its records
	burnCell    = "burn_cell"    // that relay's whole cell is replaced and written off
	wrongBurn   = "wrong_burn"   // it is signed, and then discarded
	staleRoster = "stale_roster" // the first roster is published again
	staleSigner = "stale_signer" // a backup of the signer signs, which would undo the burns so far
	staleDesk   = "stale_desk"   // a backup of the desk republishes, and enrols lost phones again
)

var (
	processSteps = []string{kill, pause, destroy, destroyWhenSafe, turn, turnOthers, image, rewind, empty, unmount, mount}
	relaySteps   = slices.Concat(processSteps, []string{burn, burnCell, retire, wrongBurn})
	networkSteps = []string{renew, grow, newRoot, newEnroller, staleRoster, staleSigner, staleDesk}
)

type relay struct{ name, cell, address string }

func (r relay) host() string {
	host, _, _ := net.SplitHostPort(r.address)
	return host
}

// What a device does in a run.
const (
	hub     = "hub"     // sends and receives much of the mail, and manages two teams
	staff   = "staff"   // also deletes, declines and cancels
	courier = "courier" // writes to sleepers until it is destroyed, so that only relays have its mail
	sleeper = "sleeper" // starts when the load is over
	standby = "standby" // is destroyed, and restored from a backup
	imaged  = "imaged"  // is destroyed, and an earlier copy of its folder is started
	lost    = "lost"    // is revoked and goes on running, and its name passes to a new phone
	wiped   = "wiped"   // the same, with an order to erase itself
	field   = "field"   // is behind a thin link
)

var roles = []string{hub, staff, courier, sleeper, standby, staff, lost, courier, staff, imaged, courier, sleeper, staff, wiped, courier, staff, staff}

type device struct {
	name, role, host string
	kbit             float64
}

func (d device) is(roles ...string) bool { return slices.Contains(roles, d.role) }

// folder is the flags that open the device's folder. A standby's has a passphrase, and so has its backup.
func (d device) folder() string {
	if d.is(standby) {
		return "--dir " + d.name + unlocked
	}
	return "--dir " + d.name
}

// An heir is the second folder under a name: a restored one, or a new phone's.
const heirSuffix = ".heir"

func nameOf(folder string) string { return strings.TrimSuffix(folder, heirSuffix) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func readScenario(path string) (*scenario, error) {
	return cli.ReadAs(path, 1<<20, func(data []byte) (*scenario, error) {
		s := new(scenario)
		if err := toml.NewDecoder(bytes.NewReader(text.Decode(data))).DisallowUnknownFields().Decode(s); err != nil {
			return nil, err
		}
		return s, s.validate()
	})
}

func (s *scenario) validate() error {
	if s.Load <= 0 || s.Settle <= 0 || s.Rate <= 0 || s.Devices < 8 || s.Operator == "" || len(s.DeviceHosts) == 0 || len(s.Cells) == 0 {
		return errors.New("give load, settle, rate, at least 8 devices, operator, device_hosts and cells")
	}
	if slices.ContainsFunc(s.ThinHosts, func(h thinHost) bool { return h.Host == "" || h.Kbit <= 0 }) {
		return errors.New("give each of thin_hosts a host and kbit")
	}
	relays := s.relays()
	for _, r := range relays {
		if r.host() == "" {
			return fmt.Errorf("the address of %s must be HOST:PORT", r.name)
		}
	}
	spares := 0
	for i, st := range s.Steps {
		switch {
		case !slices.Contains(relaySteps, st.Do) && !slices.Contains(networkSteps, st.Do):
			return fmt.Errorf("step %d: do must be one of %s", i+1, strings.Join(slices.Concat(relaySteps, networkSteps), ", "))
		case slices.Contains(relaySteps, st.Do) && !slices.ContainsFunc(relays, func(r relay) bool { return r.name == st.Relay }):
			return fmt.Errorf("step %d: no relay is called %q", i+1, st.Relay)
		case i > 0 && st.At < s.Steps[i-1].At:
			return fmt.Errorf("step %d comes before the one above it", i+1)
		}
		spares += map[string]int{burn: 1, burnCell: 3, grow: 3}[st.Do]
	}
	for _, once := range [][]string{{grow, retire}, {newRoot}, {newEnroller}} {
		if len(slices.DeleteFunc(slices.Clone(s.Steps), func(st step) bool { return !slices.Contains(once, st.Do) })) > 1 {
			return fmt.Errorf("a run can have only one step that is %s", strings.Join(once, " or "))
		}
	}
	if spares > len(s.Spares) {
		return fmt.Errorf("the steps need %d spares", spares)
	}
	return nil
}

// relays lists the seated relays, then the spares.
func (s *scenario) relays() (all []relay) {
	for c, addresses := range s.Cells {
		cell := fmt.Sprint("c", c+1)
		for seat, address := range addresses {
			all = append(all, relay{fmt.Sprintf("%s-%c", cell, 'a'+seat), cell, address})
		}
	}
	for i, address := range s.Spares {
		all = append(all, relay{name: fmt.Sprint("spare-", i+1), address: address})
	}
	return all
}

// befalls lists what happens to a relay's process.
func (s *scenario) befalls(r relay) (all []step) {
	for _, st := range s.Steps {
		switch {
		case st.Do == turnOthers && st.Relay != r.name && r.cell != "":
			all = append(all, step{At: st.At, Do: turn, Modes: st.Modes})
		case st.Do != turnOthers && st.Relay == r.name && slices.Contains(processSteps, st.Do):
			all = append(all, st)
		}
	}
	return all
}

func (s *scenario) devices() (all []device) {
	for i := range s.Devices {
		role := roles[i%len(roles)]
		all = append(all, device{name: fmt.Sprint(role, "-", i), role: role, host: s.DeviceHosts[i%len(s.DeviceHosts)]})
	}
	for i, h := range s.ThinHosts {
		all = append(all, device{fmt.Sprint(field, "-", s.Devices+i), field, h.Host, h.Kbit})
	}
	return all
}

// folders lists the devices and their heirs. A new phone is handed over at the operator's machine.
func (s *scenario) folders() []device {
	all := s.devices()
	for _, d := range s.devices() {
		if d.is(lost, wiped) {
			d.host = s.Operator
		}
		if d.is(standby, imaged, lost, wiped) {
			d.name += heirSuffix
			all = append(all, d)
		}
	}
	return all
}
