package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/rollcall"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/adversary"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/team"
)

// Households is a storm among people who gain and lose devices, with restores, evictions, burns and a liar. They write, post
// and answer a roll call. Its checks are in households_checks.go.
func Households(t *testing.T, config Config) *Network {
	config.Cells, config.Devices, config.RollCalls, config.Life = 3, 4, true, 30*24*time.Hour
	if config.Seed%2 == 1 {
		config.LeastCrowd = 2
	}
	h := &households{Network: New(t, config), joined: make(map[*Device]time.Duration), backups: make(map[*Device]keptBackup), helps: make(map[*Device]bool)}
	h.ByCommand, h.caller = h.OneIn(2), h.Devices[0]
	for _, d := range h.Devices {
		h.people = append(h.people, d.Address())
		h.watchEvents(d)
	}
	h.foundTeam()
	acts := []func(){
		h.write, h.write, h.write, h.write, h.write, h.write, h.post, h.add, h.add, h.revoke, h.evict, h.crash, h.switchOff, h.backUp, h.restore,
		h.lie, h.burn, h.callRoll, h.answer, h.answer, h.erase, h.writeAndVanish,
	}
	for range 30 + h.IntN(50) {
		acts[h.IntN(len(acts))]()
		h.Run([]time.Duration{5 * time.Millisecond, 200 * time.Millisecond, 2 * time.Second, 20 * time.Second}[h.IntN(4)])
		h.checkNobodyIsFalselySafe()
		h.checkDeliveredStays()
	}
	h.settle()
	return h.Network
}

type households struct {
	*Network
	people  []string
	texts   []*text
	joined  map[*Device]time.Duration // when its card was signed; zero for a first device
	backups map[*Device]keptBackup
	liar    *Relay

	caller *Device // it manages the team too, and is never lost
	teamID string
	call   string
	helps  map[*Device]bool // the latest answer of each that has given one
}

// A text is one send or post.
type text struct {
	body           []byte
	from           *Device
	to             string // an address, or the team's id
	id             string // empty until it is stored
	pos            uint64
	writtenAt      time.Duration
	deliveredAt    time.Duration            // when its sender was first shown that; zero if never
	savedAt        map[string]time.Duration // by address, when a wait for saved would first have ended, or did so again after a restore
	recipients     int
	isLast         bool            // its sender is destroyed then
	erased         bool            // by its sender, once it was delivered
	forgotten      bool            // by a restore of its sender
	uncheckedAgain map[string]bool // by address, from a restore to before it was saved until it is saved again
}

// checkedAt is when it was last saved for an address, or the end of time. Her own devices' copies go with those of any recipient.
func (x *text) checkedAt(to string) time.Duration {
	switch isOwn := to == x.from.Address(); {
	case isOwn && len(x.uncheckedAgain) == 0:
		return x.lastSavedAt()
	case isOwn || x.savedAt[to] == 0 || x.uncheckedAgain[to]:
		return math.MaxInt64
	}
	return x.savedAt[to]
}

// lastSavedAt is when it was saved for its last recipient, or the end of time.
func (x *text) lastSavedAt() time.Duration {
	if len(x.savedAt) < x.recipients {
		return math.MaxInt64
	}
	return slices.Max(slices.Collect(maps.Values(x.savedAt)))
}

type keptBackup struct {
	Backup
	at time.Duration
}

func (h *households) pick(may func(*Device) bool) *Device {
	some := slices.DeleteFunc(slices.Clone(h.Devices), func(d *Device) bool { return d.Revoked || d.Destroyed || !may(d) })
	if len(some) == 0 {
		return nil
	}
	return some[h.IntN(len(some))]
}

func (h *households) isDispensable(d *Device) bool { return d != h.caller }

func (h *households) foundTeam() {
	u := team.Update{Replace: true}
	for _, name := range h.people {
		u.Add = append(u.Add, team.Member{Name: name})
	}
	h.On(h.caller, func() {
		founded, err := h.caller.Endpoint.Teams().Update("north", u)
		h.Must(err)
		h.teamID = founded.ID
		h.caller.Endpoint.Sync(func() {})
	})
	h.Run(10 * time.Second)
}

func (h *households) newText(from *Device, to string) (*text, report.Terms, func(report.Outgoing, error)) {
	x := &text{body: fmt.Appendf(nil, "text %d.", len(h.texts)), from: from, to: to, writtenAt: h.Elapsed(), savedAt: make(map[string]time.Duration)}
	x.uncheckedAgain = make(map[string]bool)
	if x.recipients = 1; to == h.teamID {
		x.recipients = len(h.people) - 1
	}
	var terms report.Terms
	if h.OneIn(3) {
		terms.Key = string(x.body)
	}
	if h.OneIn(12) {
		x.body = append(x.body, bytes.Repeat([]byte{'x'}, 5000)...)
	}
	h.texts = append(h.texts, x)
	h.Logf("%s writes %.8s to %s", from, x.body, to)
	return x, terms, func(sent report.Outgoing, err error) {
		if err == nil {
			x.id, x.pos = sent.ID, sent.Pos
		}
	}
}

func (h *households) write() {
	from, to := h.pick((*Device).Up), h.people[h.IntN(len(h.people))]
	if from == nil || to == from.Address() {
		return
	}
	for range 1 + h.IntN(3) {
		x, terms, done := h.newText(from, to)
		from.Do(func() { from.Endpoint.SendWith(to, x.body, terms, done) })
	}
}

// writeAndVanish is a short command on a device that is then lost, so that only the relays can bring the text.
func (h *households) writeAndVanish() {
	from, to := h.pick(func(d *Device) bool { return d.Up() && h.isDispensable(d) }), h.people[h.IntN(len(h.people))]
	if from != nil && to != from.Address() {
		x, terms, done := h.newText(from, to)
		x.isLast = true
		from.Do(func() { from.Endpoint.SendWith(to, x.body, terms, done) })
	}
}

func (h *households) post() {
	if from := h.pick((*Device).Up); from != nil {
		x, terms, done := h.newText(from, h.teamID)
		from.Do(func() { from.Endpoint.Teams().Post(h.teamID, x.body, terms, done) })
	}
}

func (h *households) erase() {
	for _, x := range h.texts {
		if x.deliveredAt != 0 && x.from.Up() && !x.from.Restored && !x.erased && h.OneIn(3) {
			h.Logf("%s erases %.8s", x.from, x.body)
			x.erased = true
			h.On(x.from, func() {
				x.from.Endpoint.DeleteSent(x.pos, func(err error) {
					if !errors.Is(err, report.ErrHidden) {
						h.Must(err)
					}
				})
			})
		}
	}
}

// add waits for the card to be stored, as the desk does before it gives a pass or fills the next slot.
func (h *households) add() {
	of := h.people[h.IntN(len(h.people))]
	if len(h.DevicesOf(of)) == address.MostOfPerson || len(h.Devices) > 11 {
		return
	}
	h.Run(time.Second) // a first slot's card is dated in whole seconds
	began := h.Elapsed()
	d := h.AddDevice(of)
	h.joined[d] = began
	h.watchEvents(d)
	h.Run(3 * time.Second)
	if !h.OneIn(5) {
		d.Start()
	}
}

func (h *households) revoke() {
	if d := h.pick(h.isDispensable); d != nil {
		h.PublishCards(d.Revoke())
		d.Destroy()
	}
}

// evict loses a browser's store. The desk hears of that later.
func (h *households) evict() {
	if d := h.pick(h.isDispensable); d != nil {
		d.Destroy()
	}
}

func (h *households) crash() {
	if d := h.pick(func(*Device) bool { return true }); d != nil {
		d.Kill()
		d.Start()
	}
}

func (h *households) switchOff() {
	if d := h.pick(h.isDispensable); d != nil {
		d.Kill()
	}
}

func (h *households) backUp() {
	if d := h.pick((*Device).Up); d != nil && d != h.caller {
		h.Run(time.Second)
		h.backups[d] = keptBackup{d.Backup(), h.Elapsed()}
	}
}

func (h *households) restore() {
	d := h.pick(func(d *Device) bool { return h.backups[d].Disk != nil })
	if d == nil {
		return
	}
	for _, x := range h.texts {
		x.forgotten = x.forgotten || (x.from == d && x.writtenAt >= h.backups[d].at)
		for to, at := range x.savedAt {
			if x.from == d && !x.forgotten && at >= h.backups[d].at {
				x.uncheckedAgain[to] = true
			}
		}
	}
	d.Restore(h.backups[d].Backup)
	delete(h.backups, d)
}

func (h *households) lie() {
	if h.liar == nil && h.Settled() {
		h.liar = h.Seated()[h.IntN(len(h.Seated()))]
		h.liar.Turn(adversary.Modes[h.IntN(len(adversary.Modes))])
	}
}

func (h *households) burn() {
	if h.liar != nil && h.liar.Seated() {
		h.Burn(h.liar)
		h.Publish()
	}
}

func (h *households) callRoll() {
	if h.call != "" {
		return
	}
	h.On(h.caller, func() {
		var err error
		h.call, err = h.caller.RollCalls.Start(rollcall.Question{Text: "Are you safe?", To: h.people})
		h.Must(err)
		h.caller.Endpoint.Sync(func() {})
	})
	h.Run(time.Second)
}

func (h *households) answer() {
	d, help := h.pick(func(d *Device) bool { return d.Up() && !d.Restored && d.Address() != h.caller.Address() }), h.OneIn(3)
	if d == nil || h.call == "" {
		return
	}
	h.On(d, func() {
		switch err := d.RollCalls.Answer(h.call, help, "", nil); {
		case err == nil:
			h.Logf("%s answers help=%v", d, help)
			h.helps[d] = help
			d.Endpoint.Sync(func() {})
		case !errors.Is(err, rollcall.ErrNotFound) && !errors.Is(err, rollcall.ErrHelpElsewhere):
			h.Must(err)
		}
	})
	h.Run(time.Second)
}

// settle revokes what was evicted.
func (h *households) settle() {
	for _, x := range h.texts {
		x.isLast = false
	}
	h.Run(time.Millisecond)
	for _, d := range h.Devices {
		if d.Destroyed && !d.Revoked {
			h.PublishCards(d.Revoke())
		}
	}
	h.Heal()
	h.Run(5 * time.Minute)
	if !h.Within(20*time.Minute, func() bool { h.Run(10 * time.Second); return len(h.owed()) == 0 }) {
		h.Failf("%q\n%s", h.owed(), h.describe())
	}
	for _, d := range h.living() {
		h.checkMail(d)
	}
	h.checkTable()
	h.checkDeliveredStays()
}
