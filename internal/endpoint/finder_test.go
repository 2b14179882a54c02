package endpoint_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/finder"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/testkit/sim"
)

// A bureau is a crew whose member a can search a directory of two devices, which lists b and c.
type bureau struct {
	*crew
	hq []*sim.Device
}

func startBureau(t *testing.T) *bureau {
	w := &bureau{crew: startCrew(t)}
	w.hq = []*sim.Device{w.EnrolAs("directory", card.Role{})}
	w.hq = append(w.hq, w.AddDevice("directory"))
	w.Run(second)
	for _, d := range w.hq {
		d.Start()
		w.tell(d)
		w.Must(w.load(d, w.list(w.Enroller, w.Time())))
	}
	w.tell(w.a)
	w.Run(minute)
	return w
}

func (w *bureau) tell(d *sim.Device) {
	contents := nameplate.Contents{Plate: nameplate.Sign(sim.NetworkName, w.Enroller, d.Identity.Name, "", w.Time().Truncate(second)), Directory: "directory", HasDirectory: true}
	draft, err := contents.Record(d.Card, [32]byte(contents.Plate.Sig[:]))
	w.Must(err)
	w.PublishCards(card.Reissue(sim.NetworkName, w.Enroller, draft, 0))
}

func (w *bureau) list(entriesBy ed25519.PrivateKey, at time.Time) []byte {
	l := listing.List{Signed: at}
	for name, station := range [...]string{"Goma", "Aden", "Juba"} {
		e := listing.Entry{Name: []string{w.b.Identity.Name, w.c.Identity.Name, "never-joined"}[name], Plate: nameplate.Plate{Text: "Ali Hassan", Signed: at.Truncate(second)}, Station: station}
		e.Sign(sim.NetworkName, entriesBy)
		l.Entries = append(l.Entries, e)
	}
	return l.File(sim.NetworkName, w.Enroller)
}

func (w *bureau) load(d *sim.Device, file []byte) error {
	book, err := finder.NewBook(file, w.Bundle.Roster)
	if err == nil {
		w.On(d, func() { err = d.Endpoint.Finder().Load(book) })
	}
	return err
}

var errSilent = errors.New("no answer")

// find returns the stations of those who are found.
func (w *bureau) find(d *sim.Device, words string, limit time.Duration) (stations string, err error) {
	var stop func()
	err = errSilent
	w.On(d, func() {
		stop = d.Endpoint.Finder().Find(words, func(found finder.Found, failure error) {
			for _, c := range found.Colleagues {
				stations += c.Station
			}
			err = failure
		})
	})
	w.Within(limit, func() bool { return err != errSilent })
	w.On(d, stop)
	return stations, err
}

func (w *bureau) expectFound(want string, limit time.Duration) {
	w.T.Helper()
	if got, err := w.find(w.a, "hassan ali", limit); got != want || err != nil {
		w.T.Fatalf("found %q, want %q: %v", got, want, err)
	}
}

func TestASearchFindsThoseWhoHaveADeviceAndLeavesNoMessage(t *testing.T) {
	w := startBureau(t)
	if _, err := w.find(w.b, "ali", second); !errors.Is(err, finder.ErrNoDirectory) {
		t.Errorf("without a directory: %v", err)
	}
	w.expectFound("GomaAden", 2*second)
	if contact, _ := w.a.Endpoint.Contact(w.c.Identity.Name); contact.DeskName != "Ali Hassan" {
		t.Errorf("her contact is %+v", contact)
	}
	w.Run(minute)
	for _, d := range append(w.hq, w.a) {
		if kept := d.Endpoint.Outbox(0, 100); len(kept) > 0 || len(d.Endpoint.Inbox(0, 100)) > 0 {
			t.Errorf("%s keeps %+v", d.Name, kept)
		}
	}
	w.AddDevice(w.b.Identity.Name)
	w.PublishCards(w.b.Revoke(), w.c.Revoke())
	w.Run(minute)
	w.expectFound("Goma", 2*second) // he still has a laptop
}

func TestAPersonsSearchesAreCountedAcrossHerDevicesAndARestart(t *testing.T) {
	w := startBureau(t)
	laptop := w.AddDevice(w.a.Identity.Name)
	w.Run(second)
	laptop.Start()
	w.tell(laptop)
	w.Run(minute)
	for i := range len(w.hq) * finder.MostInADay {
		if i == finder.MostInADay/2 {
			w.Run(second)
			w.hq[0].Kill()
			w.hq[0].Start()
			w.Run(minute)
		}
		if got, err := w.find([]*sim.Device{w.a, laptop}[i%2], "aden", minute); got != "Aden" {
			t.Fatalf("search %d gave %q: %v", i+1, got, err)
		}
	}
	if got, err := w.find(laptop, "aden", minute); !errors.Is(err, finder.ErrSpent) {
		t.Errorf("one more gave %q: %v", got, err)
	}
	w.Skip(24 * time.Hour)
	w.Run(minute)
	w.expectFound("GomaAden", minute)
}

func TestARestoreOfTheDirectoryGivesNobodyADaysSearchesMore(t *testing.T) {
	w := startBureau(t)
	w.hq[1].Destroy()
	w.PublishCards(w.hq[1].Revoke())
	spend := func() (answers int) {
		for w.Run(minute); ; answers++ {
			if got, _ := w.find(w.a, "aden", minute); got != "Aden" {
				return answers
			}
		}
	}
	backup := sim.BackUpAndRestart(w.hq[0])
	given := []int{spend()}
	w.hq[0].Restore(backup)
	given = append(given, spend())
	for range 2 {
		w.Skip(24 * time.Hour)
		given = append(given, spend())
	}
	if most := finder.MostInADay; !slices.Equal(given, []int{most, most, 0, most}) {
		t.Errorf("before the restore, after it, and on the next two days she was given %v", given)
	}
}

func TestAFloodOfSearchesEarnsADaysAnswersAndOneRefusal(t *testing.T) {
	w := startBureau(t)
	w.hq[0].Kill()
	w.On(w.a, func() {
		for i := range 4 * finder.MostInADay {
			w.a.Endpoint.Inject("directory", nil, label.Field{Kind: label.Finder, Value: fmt.Appendf(nil, "%08d\x00\x03ali\x00", i)})
		}
	})
	w.Run(minute)
	w.a.Kill()
	w.hq[0].Start()
	w.Run(5 * minute)
	if waiting := w.hq[0].Status().Undelivered; waiting < finder.MostInADay || waiting > finder.MostInADay+2 { // and a hint of its sibling
		t.Errorf("%d answers wait", waiting)
	}
}

func TestASearchTurnsToTheOtherDeviceAndNonePileUp(t *testing.T) {
	w := startBureau(t)
	w.hq[0].Kill()
	w.expectFound("GomaAden", 7*second)
	w.Run(second)
	w.expectFound("GomaAden", 2*second)
	w.hq[1].Kill()
	var waiting [5]int
	for i := range waiting {
		if _, err := w.find(w.a, "ali", minute); err != errSilent {
			t.Fatal(err)
		}
		if waiting[i] = w.a.Status().Undelivered; waiting[i] != waiting[0] {
			t.Fatalf("after each search, so many messages wait: %v", waiting)
		}
	}
	w.hq[0].Start()
	w.expectFound("GomaAden", minute)
}

func TestNoEntryIsBelievedThatTheDeskHasNotSigned(t *testing.T) {
	w := startBureau(t)
	if err := w.load(w.hq[0], w.list(w.Enroller, w.Time().Add(-time.Hour))); !errors.Is(err, finder.ErrOlder) {
		t.Errorf("an older list gave %v", err)
	}
	forged := w.list(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), w.Time())
	w.Must(w.load(w.hq[0], forged))
	w.expectFound("GomaAden", 7*second)
	w.Must(w.load(w.hq[1], forged))
	if got, err := w.find(w.a, "ali", minute); !errors.Is(err, finder.ErrNoList) {
		t.Errorf("found %q: %v", got, err)
	}
}

func TestASearchOnAThinLink(t *testing.T) {
	w := startBureau(t)
	(&stage{Network: w.Network}).start(thinnest, w.a)
	w.Run(5 * minute)
	began := w.Time()
	w.expectFound("GomaAden", 45*second)
	t.Log(w.Time().Sub(began))
}

func TestThoseWhoNeverJoinedHideNoColleague(t *testing.T) {
	w := startBureau(t)
	l := listing.List{Signed: w.Time()}
	for i := range 31 {
		e := listing.Entry{Name: fmt.Sprint("invited-", i), Plate: nameplate.Plate{Text: "Ali Hassan", Signed: w.Time().Truncate(second)}, Station: "Goma"}
		if i == 30 {
			e.Name = w.b.Identity.Name
		}
		e.Sign(sim.NetworkName, w.Enroller)
		l.Entries = append(l.Entries, e)
	}
	for _, d := range w.hq {
		w.Must(w.load(d, l.File(sim.NetworkName, w.Enroller)))
	}
	w.expectFound("Goma", 10*second)
}
