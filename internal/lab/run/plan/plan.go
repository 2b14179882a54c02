// Package plan works out beforehand what a workload means on a list of machines: every relay
// that will ever run, every roster, and what each process does and suffers. The result depends
// only on its input, so machines that never talk to each other arrive at the same plan.
package plan

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/netns"
	"tideline.example/driftwood/internal/lab/run/shape"
	"tideline.example/driftwood/internal/lab/workload"
	"tideline.example/driftwood/internal/platform/live"
)

// Each host's listening ports count up from firstPort, and skip those of the inner doors.
const (
	firstPort = 7000
	lastPort  = 32767
)

// FirstPorts are those of a machine that has up to 64 relays.
func FirstPorts() (ports []uint16) {
	for i := range uint16(128) {
		ports = append(ports, firstPort+i)
	}
	return ports
}

// A Plan is a workload with every reference resolved. References mean what they would if each
// roster were published at its step's time.
type Plan struct {
	workload.Header
	Hosts Hosts
	Seed  Seed

	SettleAt         time.Duration // the duration, or the last step if that is later
	Mirror, Recovery string        // addresses on the signer's host
	Relays           []*Relay
	Rosters          []*Roster // the first is in force at the start
	Steps            []*Step   // all but sends
	Sends            []Send    // by id
	Packs            []*Pack
	Camp             map[string]Member // by the address at which each listens
	Operator         []Cue             // which relays the operator cannot reach, and when

	ports []int // the next, by host
}

// A Member is a device in the camp.
type Member struct {
	Device  int
	Courier bool
}

// A Step is a step other than a send.
type Step struct {
	history.Done
	Line        int
	SendsBefore int

	relay  *Relay
	relays []*Relay
}

// At is when the step is due.
func (s *Step) At() time.Duration { return s.Step.At() }

// A Send is one message.
type Send struct {
	At                 time.Duration
	ID, From, To, Size int32
	Attachment         int32
	First, Copies      int32 // the id of the first send of its post, and how many that has; else its own, and 1
}

// New plans a run with at most perProcess devices in a process.
func New(w *workload.Workload, hosts Hosts, seed Seed, perProcess int) (*Plan, error) {
	p := &Plan{Header: w.Header, Hosts: hosts, Seed: seed, SettleAt: w.Duration(), Sends: make([]Send, 0, w.Sends())}
	p.ports = slices.Repeat([]int{firstPort}, len(hosts))
	signer := hosts.with(Signer)[0]
	p.Mirror, p.Recovery = p.address(signer), p.address(signer)
	r := newResolver(p)
	posts := map[int][]int32{}
	defer func() {
		for _, ids := range posts {
			for _, id := range ids {
				p.Sends[id].First, p.Sends[id].Copies = ids[0], int32(len(ids))
			}
		}
	}()
	for i, s := range w.Steps {
		p.SettleAt = max(p.SettleAt, s.At())
		if s.Op == workload.Send {
			id := int32(len(p.Sends))
			p.Sends = append(p.Sends, Send{s.At(), id, int32(s.From), int32(s.To), int32(s.Size), int32(s.Attachment), id, 1})
			if s.Post != 0 {
				posts[s.Post] = append(posts[s.Post], id)
			}
			continue
		}
		step := &Step{Done: history.Done{Step: s}, Line: i + 2, SendsBefore: len(p.Sends)}
		if err := r.resolve(step); err != nil {
			return nil, fmt.Errorf("line %d: %w", step.Line, err)
		}
		p.Steps = append(p.Steps, step)
	}
	p.packDevices(perProcess)
	if err := p.planRelayActions(); err != nil {
		return nil, err
	}
	if err := p.planPackActions(); err != nil {
		return nil, err
	}
	p.planCues()
	if slices.Max(p.ports) > lastPort+1 {
		return nil, fmt.Errorf("the relays and neighbours of one machine need ports beyond %d; use more machines", lastPort)
	}
	return p, nil
}

func (p *Plan) address(host int) string {
	if p.ports[host] == shape.FirstInnerPort {
		p.ports[host] = shape.LastInnerPort + 1
	}
	p.ports[host]++
	return net.JoinHostPort(cmp.Or(p.Hosts[host].Inner, p.Hosts[host].Address), strconv.Itoa(p.ports[host]-1))
}

// Listen opens an address of the plan on the machine that it names. Unless it is a loopback
// address, others may know the machine by a name that it cannot bind, so any interface will do.
func Listen(namespace *netns.Namespace, address string) (listener net.Listener, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	err = namespace.Do(func() error {
		listener, err = live.Listen(net.JoinHostPort(host, port))
		return err
	})
	return listener, err
}

func milliseconds[N int64 | float64](n N) time.Duration {
	return time.Duration(float64(n) * float64(time.Millisecond))
}
