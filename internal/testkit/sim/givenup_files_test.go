package sim

import (
	"maps"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// One owner has the text, so it arrives, though its sender gives it up as not saved.
func TestAFileOfATextThatWasGivenUpIsSoonShownAsLost(t *testing.T) {
	for name, noticeFirst := range map[string]bool{"the text comes first": false, "the notice comes first": true} {
		t.Run(name, func(t *testing.T) {
			n, from, to := Script(t, Config{Cells: 2})
			AwaitDelivered(n, from.Send(to, 100))
			from.Unwatched, to.Unwatched, from.Rate = true, true, 20_000
			away := to.Home()[1:]
			for _, r := range away {
				r.Kill()
			}
			if noticeFirst {
				to.Kill()
			}
			m := from.send(to, 50_000, []*File{{Size: 20 << 20, name: "film"}})
			n.Within(2*minute, func() bool { return !noticeFirst && len(to.Endpoint.Inbox(1, 1)) == 1 })
			m.GiveUp()
			for _, r := range away {
				r.Start()
			}
			n.Run(minute)
			to.Start()
			n.Run(5 * minute)
			if got := to.Endpoint.Inbox(1, 1); m.Outgoing().State != report.Abandoned || len(got) != 1 || got[0].Attachments[0].State != report.Lost {
				t.Errorf("its sender shows it as %v, and its recipient has %d messages, or still awaits the file", m.Outgoing().State, len(got))
			}
		})
	}
}

// The text waits for her first phone, its notice goes with her second, and her third has the backup of the first.
func TestAFileOfARecoveredTextIsSoonShownAsLostIfAnEarlierPhoneHeardThatItWasGivenUp(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	AwaitDelivered(n, from.Send(to, 100))
	backup := to.Backup()
	from.Unwatched, from.Rate = true, 20_000
	to.Kill()
	away := to.Home()[1:]
	for _, r := range away {
		r.Kill()
	}
	m := from.send(to, 50_000, []*File{{Size: 20 << 20, name: "film"}})
	n.Run(2 * minute)
	m.GiveUp()
	for _, r := range away {
		r.Start()
	}
	last := to
	for range 2 {
		n.Run(2 * minute)
		last.Destroy()
		last = last.Replace()
		last.Unwatched = true
		n.PublishCards(last.Card)
	}
	n.Run(minute)
	if found, err := last.Recover(to, backup); found.Taken != 1 || err != nil {
		t.Fatal(found, err)
	}
	n.Await("the file to show as lost", minute, func() bool { return last.Endpoint.Inbox(0, 1)[0].Attachments[0].State == report.Lost })
}

// Release 4.0.0 stores the notice, and leaves the rows of the awaited files as they were.
func TestAFileOfATextThatWasGivenUpBeforeAnUpgradeIsSoonShownAsLost(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	AwaitDelivered(n, from.Send(to, 100))
	from.Unwatched, to.Unwatched, from.Rate = true, true, 20_000
	away := to.Home()[1:]
	for _, r := range away {
		r.Kill()
	}
	m := from.send(to, 50_000, []*File{{Size: 20 << 20, name: "film"}})
	n.Await("the text", 2*minute, func() bool { return len(to.Endpoint.Inbox(1, 1)) == 1 })
	awaited := maps.Clone(to.Disk.Table())
	maps.DeleteFunc(awaited, func(key string, _ []byte) bool { return key[0] != rows.FetchTable })
	m.GiveUp()
	for _, r := range away {
		r.Start()
	}
	n.Run(minute)
	to.Kill()
	maps.Copy(to.Disk.Table(), awaited)
	to.Start()
	n.Await("the file to show as lost", minute, func() bool { return to.Endpoint.Inbox(1, 1)[0].Attachments[0].State == report.Lost })
}

func TestAFileOfATextThatWasGivenUpIsShownAsLostThoughItsOwnersChange(t *testing.T) {
	n, from, to := Script(t, Config{Cells: 2})
	AwaitDelivered(n, from.Send(to, 100))
	from.Unwatched, to.Unwatched, from.Rate = true, true, 20_000
	away := to.Home()[1:] // so no two owners can say that they lack it
	for _, r := range away {
		r.Kill()
	}
	m := from.send(to, 50_000, []*File{{Size: 20 << 20, name: "film"}})
	n.Await("the text", 2*minute, func() bool { return len(to.Endpoint.Inbox(1, 1)) == 1 })
	m.GiveUp()
	n.Run(minute)
	n.Burn(away[0])
	n.Publish()
	n.Run(minute)
	away[1].Start()
	n.Await("the file to show as lost", 5*minute, func() bool { return to.Endpoint.Inbox(1, 1)[0].Attachments[0].State == report.Lost })
}

// The owners have the whole text and a claim on its file, so they go on saying that the rest may come. Their receipts are still on their way.
func TestAFileOfATextThatWasGivenUpIsLostThoughTheOwnersAwaitIt(t *testing.T) {
	arrived := 0
	for wait := second / 2; wait < 5*second; wait += 250 * time.Millisecond {
		n, from, to := Script(t, Config{Cells: 2})
		AwaitDelivered(n, from.Send(to, 100))
		from.Unwatched, to.Unwatched, from.Rate, from.Delay = true, true, 200_000, second/2
		to.Kill()
		m := from.send(to, 50_000, []*File{{Size: 3 << 20, name: "film"}})
		n.Run(wait)
		m.givenUp = true // unless it is saved by now
		n.On(from, func() { from.Endpoint.GiveUp(m.Outgoing().Pos, func(report.Outgoing, error) {}) })
		n.Run(minute)
		to.Start()
		n.Run(5 * minute)
		if got := to.Endpoint.Inbox(1, 1); len(got) == 1 && m.Outgoing().State == report.Abandoned {
			if arrived++; got[0].Attachments[0].State != report.Lost {
				t.Errorf("given up after %v, its file is %+v", wait, got[0].Attachments[0])
			}
		}
	}
	if arrived == 0 {
		t.Error("no text that was given up has arrived")
	}
}
