package sim

import (
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
)

// calmTrips is how many trips mail may take once the faults have ended, and one more for each half megabyte of long texts and files.
// They are for a roster, a card, the former phone's acks, the letter, the new phone's question, and its ack.
const calmTrips = 6

// A journey is a camp that never has an uplink. One stick serves it, and every member restarts before each swap.
type journey struct {
	*Network
	names   []string // of the three members, and then of two people in town
	poster  *Device
	stick   *Stick
	backups map[*Device]Backup
}

// Journeys plays trips of some days, with restores, replacements, burns, timers and long texts. All mail must then arrive by pouch alone.
func Journeys(t *testing.T, config Config) *Network {
	config.Cells, config.Devices, config.Life = 2, 6, 30*24*time.Hour
	config.LeastCrowd = int(config.Seed%2) * 2
	cryptotest.SetGlobalRandom(t, config.Seed)
	n := New(t, config)
	j := &journey{Network: n, poster: n.Devices[5], stick: new(Stick), backups: make(map[*Device]Backup)}
	for _, d := range n.Devices[:5] {
		j.names = append(j.names, d.Identity.Name)
	}
	n.ByCommand = true
	n.Life = everyThirdIsTimed
	if n.OneIn(2) {
		n.Acquaint(n.Devices[:2], n.Devices[2:5])
	}
	n.NewCamp(n.Devices[:3]...).Isolate()
	n.Run(2 * minute)
	mishaps := []func(){j.backUp, j.backUp, j.restore, j.restore, j.replace, j.burn, j.restartRelay, j.giveUp, func() { j.stick = new(Stick) }}
	for range 5 {
		for range 3 {
			j.write()
			if n.OneIn(2) {
				mishaps[n.IntN(len(mishaps))]()
			}
		}
		j.trip(time.Duration(n.IntN(4)) * 36 * time.Hour)
	}
	j.awaitAll()
	n.Settle()
	return n
}

func (j *journey) anyone() *Device { return j.Bearers[j.names[j.IntN(len(j.names))]] }

func (j *journey) write() {
	from, to := j.anyone(), j.anyone()
	switch {
	case from == to:
	case j.Config.LeastCrowd > 0 && j.OneIn(3):
		var others []*Device
		for _, name := range j.names {
			if d := j.Bearers[name]; d != from {
				others = append(others, d)
			}
		}
		from.SendToAll(others, 16+j.IntN(3000))
	case j.OneIn(12):
		from.Send(to, 300_000+j.IntN(1_200_000))
	case j.OneIn(8):
		SendSome(from, to, 70, 100)
	case j.OneIn(6):
		from.SendFile(to, 1+j.IntN(200_000))
	default:
		SendSome(from, to, 1+j.IntN(3), 16+j.IntN(6000))
	}
	j.Run(10 * time.Second)
}

// giveUp has someone in town give up a long text whose letter has reached the relays.
func (j *journey) giveUp() {
	from, to := j.Bearers[j.names[3+j.IntN(2)]], j.Bearers[j.names[j.IntN(3)]]
	from.Rate = 20_000
	long := from.Send(to, 400_000+j.IntN(800_000))
	j.Run(5 * time.Second)
	if len(long.Letters) > 0 {
		long.GiveUp()
	}
	from.Rate = 0
	j.Run(10 * time.Second)
}

func (j *journey) backUp() {
	d := j.anyone()
	j.backups[d] = BackUpAndRestart(d)
}

func (j *journey) restore() {
	for range len(j.names) {
		d := j.anyone()
		if backup, made := j.backups[d]; made {
			d.CutPower()
			d.Restore(backup)
			j.Run(10 * time.Second)
			return
		}
	}
}

func (j *journey) replace() {
	d := j.anyone()
	d.Destroy()
	j.PublishCards(d.Replace().Card)
	j.Run(minute)
}

func (j *journey) burn() {
	burned := j.anyone().Home()[j.IntN(3)]
	j.Burn(burned)
	j.Publish()
	AwaitSettled(j.Network)
	burned.Destroy()
}

func (j *journey) restartRelay() {
	r := j.anyone().Home()[j.IntN(3)]
	r.Kill()
	r.Start()
	j.Run(20 * time.Second)
}

func (j *journey) trip(wayBack time.Duration) {
	for _, name := range j.names[:3] {
		d := j.Bearers[name]
		d.CutPower()
		d.Start()
		d.Swap(j.stick)
	}
	j.Run(2 * minute) // for nearby mail
	j.poster.Swap(j.stick)
	j.Run(2 * minute) // for mail in town
	j.Skip(wayBack)
	j.Run(minute)
}

func (j *journey) awaitAll() {
	bulk := 0
	for _, m := range j.owed() {
		bulk += m.Size + 200_000*len(m.Files)
	}
	for trips := 0; len(j.owed()) > 0; trips++ {
		if m := j.owed()[0]; trips >= calmTrips+bulk>>19 {
			j.Failf("after %d calm trips %s is still on its way: received %v, %+v", trips, m, m.Received, m.Outgoing())
		}
		j.trip(time.Hour)
	}
}

// owed lists the messages that a sender has yet to see delivered, and those that two relays have taken for a phone which lacks them.
func (j *journey) owed() []*Message {
	return slices.DeleteFunc(slices.Clone(j.Messages), func(m *Message) bool {
		if !m.From.Destroyed {
			if sent := m.Outgoing(); sent.Pos != 0 && (sent.State == report.Queued || sent.State == report.Saved) {
				return false
			}
		}
		return m.Received || m.givenUp || !slices.ContainsFunc(m.Letters, func(l *Letter) bool { return l.To == j.Bearers[m.To] && len(l.synced) >= 2 })
	})
}
