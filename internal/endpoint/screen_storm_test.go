package endpoint_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/testkit/sim"
)

// She has blocked b, with whom she shares a team. He and a stranger try whatever an unchanged program can, while her device is killed and
// restored. Each text starts with who wrote it, and where.
func TestScreeningHoldsInAStorm(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { screeningStorm(startWatch(t), rand.New(rand.NewPCG(uint64(*sim.FirstSeed), seed))) })
	}
}

func screeningStorm(w *watch, chance *rand.Rand) {
	her := w.a
	w.On(her, func() { w.Must(her.Endpoint.Screen().Choose(w.b.Address(), true)) })
	w.Run(second)
	backup, pests, hers := her.Backup(), []*sim.Device{w.b, w.another(w.b), w.outsider}, 0
	for step := range 60 {
		pest := pests[chance.IntN(len(pests))]
		name, text := fmt.Sprint("t", chance.IntN(2)), fmt.Appendf(nil, "%s %d", pest.Address(), step)
		ignore := func(report.Outgoing, error) {}
		switch teams := pest.Endpoint.Teams(); chance.IntN(10) {
		case 0:
			w.On(pest, func() { pest.Endpoint.SendWith(her.Address(), text, report.Terms{}, ignore) })
		case 1, 2:
			w.On(pest, func() { teams.Update(name, team.Update{Replace: true, Add: membersOf(her, w.c)}) }) // a further device cannot
			fallthrough
		case 3:
			w.On(pest, func() { teams.Post(name, text, report.Terms{}, ignore) })
		case 4:
			w.On(pest, func() { teams.Update(name, team.Update{Replace: true, Add: membersOf(w.c)}) })
		case 5:
			w.On(her, func() { her.Endpoint.Teams().Leave(name + "@" + pest.Address()) })
		case 6:
			w.On(w.b, func() { w.b.Endpoint.SetTimer(her.Address(), time.Duration(1+step)*time.Hour) })
		case 7:
			w.post(w.b, fmt.Sprint("north ", step))
			hers++
		case 8:
			her.Kill()
			w.Run(time.Duration(chance.IntN(30)) * second)
			her.Start()
		case 9:
			if hers == 0 { // a restore loses what she has taken since
				her.Kill()
				her.Restore(backup)
				if !her.Up() {
					her.Start()
				}
			}
		}
		w.Run(time.Duration(chance.IntN(5000)) * time.Millisecond)
		checkScreen(w, her)
	}
	w.Run(5 * minute)
	if got := checkScreen(w, her); got != hers {
		w.T.Errorf("she has %d of his %d posts to their team", got, hers)
	}
}

// checkScreen returns the number of posts that the block has spared.
func checkScreen(w *watch, her *sim.Device) (spared int) {
	for _, in := range her.Endpoint.Inbox(0, 999) {
		if strings.HasPrefix(string(in.Body), "north") {
			spared++
		} else if in.From == w.b.Address() {
			w.T.Fatalf("her inbox has %q", in.Body)
		}
	}
	for _, id := range her.Endpoint.Index().List(0, 999) {
		if c := her.Endpoint.Conversation(id); id != w.id && c.Unread > 0 && !c.Request {
			w.T.Fatalf("she is told of %s: %+v", id, c)
		}
	}
	screen := her.Endpoint.Screen()
	if her.Endpoint.Index().Timer(w.b.Address()).Life != 0 || screen.MayAlarm(w.b.Address()) || screen.MayAlarm(w.outsider.Address()) || !screen.MayAlarm(w.manager.Address()) {
		w.T.Fatal("he has set her timer, or the wrong people may alarm her")
	}
	return spared
}
