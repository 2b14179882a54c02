package sim

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/trust"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim/world"
	"tideline.example/driftwood/roster"
)

// A Desk is an enroller's key and one copy of its folder. Its commands are the real desk code, run
// as jobs that take turns with the rest of the world.
type Desk struct {
	Name   string
	Key    ed25519.PrivateKey
	Ledger Ledger
	Seen   *roster.Bundle // the last roster that was published from it

	net *Network
}

// NewDesk makes a folder for a key, which the roster may or may not list.
func (n *Network) NewDesk(name string, key ed25519.PrivateKey) *Desk {
	return &Desk{Name: name, Key: key, Ledger: make(Ledger), net: n}
}

// Copy is the folder as it is now: a backup, or a second desk with the same key.
func (d *Desk) Copy(name string) *Desk {
	return &Desk{name, d.Key, maps.Clone(d.Ledger), d.Seen, d.net}
}

func (d *Desk) String() string { return d.Name }

// Use implements desk.Folder.
func (d *Desk) Use(work func(kv.Backend) error) error { return work(d.Ledger) }

// A Ledger is a kv.Backend in memory.
type Ledger map[string][]byte

func (l Ledger) Get(key []byte) ([]byte, error) { return l[string(key)], nil }

func (l Ledger) Room() int64 { return 1 << 40 }

func (l Ledger) Close() error { return nil }

func (l Ledger) Scan(from, limit []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(l)) {
		if key >= string(from) && (limit != nil && key >= string(limit) || !visit([]byte(key), l[key])) {
			break
		}
	}
	return nil
}

func (l Ledger) Commit(writes []kv.Write) error {
	for _, w := range writes {
		l[string(w.Key)] = w.Value
		if w.Value == nil {
			delete(l, string(w.Key))
		}
	}
	return nil
}

// A Job is one command under way, on a machine of its own. It is the command's desk.Relays.
type Job struct {
	*world.Node
	Desk *desk.Desk

	// Reaches, if set, says whether a request gets through. It is asked before each one.
	Reaches func(*Relay) bool
	// Intercept, if set, may answer in a relay's place.
	Intercept func(r *Relay, give []wire.Frame, request *wire.RecordsRequest) *wire.Records
	// Gave, if set, sees each record that leaves.
	Gave func(*card.Card)
	// Using, if set, is called before each use of the ledger.
	Using func()
	// Crashed ends the job where it stands: it reaches nobody, and writes nothing more.
	Crashed bool
	// Missed is the relays that it tried in vain.
	Missed []*Relay
	// One of those was running at the time, which the desk cannot know.
	missedRunning bool

	net     *Network
	folder  *Desk
	process *world.Process
	inboxes map[host.Link][]wire.Frame // an open link's frames, after a nil for its opening
	yield   func(struct{}) bool
	resume  func() (struct{}, bool)
	done    bool
}

const (
	jobTick    = 4 * time.Millisecond
	jobTimeout = 1500 * time.Millisecond
)

// errUnreachable is the same for a stopped relay and one that is cut off, as behind a firewall that rejects.
var errUnreachable = fmt.Errorf("no answer: %w", syscall.ECONNREFUSED)

// NewJob readies work for a machine that proves a key. Finish runs it.
func (n *Network) NewJob(key roster.Key, work func(*Job)) *Job {
	n.jobs++
	j := &Job{Node: n.Add(fmt.Sprint("job", n.jobs), key), net: n, inboxes: make(map[host.Link][]wire.Frame)}
	j.Start(func(p *world.Process) host.Machine { j.process = p; return j })
	j.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		j.yield = yield
		work(j)
	})
	return j
}

// Job readies a command at the desk.
func (d *Desk) Job(work func(*Job)) *Job {
	j := d.net.NewJob(roster.KeyOf(d.Key), work)
	j.folder, j.Desk = d, desk.New(j, d.Key, j)
	j.Desk.Now, j.Desk.Sleep = d.net.Time, j.Sleep
	return j
}

// AddDevice is the command of that name.
func (j *Job) AddDevice(ctx context.Context, b *roster.Bundle, of string, isDuty bool, dispatcher string) (*invite.Invitation, error) {
	find := j.Desk.Vacancy
	if isDuty {
		find = j.Desk.DutyVacancy
	}
	vacancy, err := find(ctx, b, of)
	if err != nil {
		return nil, err
	}
	vacancy.For = dispatcher
	return j.Desk.InviteInto(ctx, b, vacancy, desk.Offer{Life: time.Hour})
}

// Do runs a command at the desk, alone.
func (d *Desk) Do(work func(*Job)) { d.net.Finish(d.Job(work)) }

// Finish lets time pass until the jobs have ended. They go at uneven speeds.
func (n *Network) Finish(jobs ...*Job) {
	for jobs = slices.Clone(jobs); len(jobs) > 0; n.Run(jobTick) {
		for _, j := range jobs {
			if len(jobs) == 1 || !n.OneIn(3) {
				_, running := j.resume()
				j.done = !running
			}
		}
		jobs = slices.DeleteFunc(jobs, func(j *Job) bool { return j.done })
	}
}

// Use implements desk.Folder.
func (j *Job) Use(work func(kv.Backend) error) error {
	if j.Using != nil {
		j.Using()
	}
	if j.Crashed {
		return errors.New("the machine has crashed")
	}
	return j.folder.Use(work)
}

func (j *Job) Opened(l host.Link) { j.inboxes[l] = []wire.Frame{nil} }

func (j *Job) Received(l host.Link, f wire.Frame) { j.inboxes[l] = append(j.inboxes[l], f) }

func (j *Job) Closed(l host.Link, _ error) { delete(j.inboxes, l) }

// Sleep lets the world run on.
func (j *Job) Sleep(d time.Duration) {
	for end := j.net.Elapsed() + d; j.net.Elapsed() < end; {
		j.yield(struct{}{})
	}
}

// await returns the next frame that matches, and reports whether one came.
func (j *Job) await(l host.Link, matches func(wire.Frame) bool) (wire.Frame, bool) {
	for end := j.net.Elapsed() + jobTimeout; j.net.Elapsed() < end; j.yield(struct{}{}) {
		frames, open := j.inboxes[l]
		if !open {
			break
		}
		if i := slices.IndexFunc(frames, matches); i >= 0 {
			j.inboxes[l] = frames[i+1:]
			return frames[i], true
		}
	}
	return nil, false
}

// exchange sends frames, and returns the next answer of one type.
func exchange[F wire.Frame](j *Job, l host.Link, frames ...wire.Frame) (F, error) {
	for _, f := range frames {
		l.Send(f)
	}
	frame, came := j.await(l, func(f wire.Frame) bool { _, is := f.(F); return is })
	answer, _ := frame.(F)
	if !came {
		return answer, errUnreachable
	}
	return answer, nil
}

// connect dials a relay, and waits for it to get the roster if it is behind. B may be nil.
func (j *Job) connect(r *Relay, b *roster.Bundle, work func(host.Link) error) error {
	l := j.process.Dial(host.Route{Key: r.Key, Addresses: r.Entry.Addresses})
	j.inboxes[l] = []wire.Frame{}
	defer l.Close()
	if _, opened := j.await(l, func(f wire.Frame) bool { return f == nil }); !opened {
		return errUnreachable
	}
	if b != nil {
		theirs, err := exchange[*wire.Version](j, l, trust.VersionOf(b))
		for err == nil && theirs.Version < b.Rank() {
			theirs, err = exchange[*wire.Version](j, l)
		}
		if err != nil {
			return err
		}
	}
	return work(l)
}

func (j *Job) reaches(r *Relay) bool { return (j.Reaches == nil || j.Reaches(r)) && !j.Crashed }

// Visit implements desk.Relays. It takes the relays one after another, in any order.
func (j *Job) Visit(_ context.Context, b *roster.Bundle, relays []roster.Relay, talk func(int, desk.Ask) error) []error {
	errs := make([]error, len(relays))
	for _, i := range j.net.Perm(len(relays)) {
		r := j.net.ByKey[relays[i].Key]
		errs[i] = errUnreachable
		if j.reaches(r) {
			errs[i] = j.connect(r, b, func(l host.Link) error {
				return talk(i, func(give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error) {
					return j.ask(r, l, give, request)
				})
			})
		}
		if errs[i] != nil {
			j.Missed, j.missedRunning = append(j.Missed, r), j.missedRunning || r.Up()
		}
	}
	return errs
}

func (j *Job) ask(r *Relay, l host.Link, give []wire.Frame, request *wire.RecordsRequest) (*wire.Records, error) {
	if !j.reaches(r) {
		return nil, errUnreachable
	}
	for _, record := range RecordsIn(give...) {
		if j.Gave != nil {
			j.Gave(record)
		}
	}
	if j.Intercept != nil {
		if answer := j.Intercept(r, give, request); answer != nil {
			return answer, nil
		}
	}
	return exchange[*wire.Records](j, l, append(give, request)...)
}

func RecordsIn(frames ...wire.Frame) (records []*card.Card) {
	for _, f := range frames {
		if cards, ok := f.(*wire.Cards); ok {
			for _, data := range cards.Cards {
				c, _ := card.Parse(data)
				records = append(records, c)
			}
		}
	}
	return records
}

func CardsFrame(records ...*card.Card) *wire.Cards {
	frame := new(wire.Cards)
	for _, c := range records {
		frame.Cards = append(frame.Cards, c.Bytes())
	}
	return frame
}

// PublishCards implements desk.Relays.
func (j *Job) PublishCards(ctx context.Context, b *roster.Bundle, records []*card.Card) error {
	var seated []roster.Relay
	for _, cell := range b.Roster.Cells {
		seated = append(seated, cell.Relays[:]...)
	}
	return errors.Join(j.Visit(ctx, b, seated, func(_ int, ask desk.Ask) error {
		_, err := ask([]wire.Frame{CardsFrame(records...)}, new(wire.RecordsRequest))
		return err
	})...)
}

// Serves reports whether a relay would now deliver to the device that has a card. It asks as that
// device would, and so shows the relay the card.
func (n *Network) Serves(r *Relay, c *card.Card) (serves bool) {
	n.Finish(n.servingCheck(r, c, func() { serves = true }))
	return serves
}

// Told is what a device's newest nameplate at its owners says, or nothing if the roster does not list its signer.
func (n *Network) Told(id *card.Identity) (contents nameplate.Contents) {
	r := n.Bundle.Roster
	var records []*card.Card
	n.Finish(n.NewJob(r.Enrollers[0], func(j *Job) {
		j.Visit(context.Background(), n.Bundle, r.Cells[r.Home(id.Name)].Relays[:], func(_ int, ask desk.Ask) error {
			answer, err := ask(nil, &wire.RecordsRequest{Names: []string{id.Name}})
			if err == nil {
				records = append(records, RecordsIn(&wire.Cards{Cards: answer.Cards})...)
			}
			return err
		})
	}))
	view := holder.Judge(records, r)
	if record := view.Nameplate(id.KeyID()); record != nil {
		n.Must(wire.Unmarshal(nameplate.Open(record, id), &contents))
	}
	if _, counts := contents.Signer(r, id.Name); !counts {
		return nameplate.Contents{}
	}
	return contents
}

func (n *Network) servingCheck(r *Relay, c *card.Card, served func()) *Job {
	return n.NewJob(c.Key, func(j *Job) {
		_ = j.connect(r, nil, func(l host.Link) error {
			state, err := exchange[*wire.Records](j, l, &wire.RecordsRequest{Probe: [][]byte{c.Bytes()}})
			if err != nil {
				return err
			}
			welcome, err := exchange[*wire.Welcome](j, l, &wire.Hello{Card: c.Bytes()})
			if err == nil && state.Complete && welcome.Ready && welcome.Refused == wire.None {
				served()
			}
			return err
		})
	})
}
