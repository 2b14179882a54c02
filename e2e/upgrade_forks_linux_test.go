//go:build long

package e2e

import (
	"slices"
	"testing"
)

// The backup is made before its sender has any card, so it holds only drafts.
func TestReleaseTakesOldDraftsAfterTheUpgrade(t *testing.T) {
	recipients := []string{"steady", "rewound", "swapped"}
	eachEarlierRelease(t, append([]string{"writer", "tardy"}, recipients...), func(u *upgrade) {
		restoreRecipient := u.backUp("rewound")
		for _, name := range u.running() {
			u.relays[name].stop()
		}
		for _, to := range append([]string{"tardy"}, recipients...) {
			u.send("writer", to, 0, "--wait queued")
			u.sendFile("writer", to, 100<<10, "queued")
			u.send("writer", to, 0, "--wait queued")
		}
		restoreWriter := u.backUp("writer")
		for _, name := range u.running() {
			u.startRelay(name)
		}
		u.switchOn("writer")
		for _, to := range recipients {
			u.fetchMail(to)
		}
		u.switchOff("writer")

		u.changeRelaysOver()
		restoreWriter()
		restoreRecipient()
		for _, name := range []string{"swapped", "tardy"} {
			u.phones[name+"-new"] = &phone{}
			u.replace(name, u.today)
		}
		u.loseOldMail("rewound", "swapped")
		returned := []string{"steady", "rewound", "swapped-new", "tardy-new"}
		u.upgrade(u.today, append(returned, "writer")...)
		for _, to := range append(recipients, "tardy") {
			u.send("writer", to, 0, "--wait delivered")
		}
		u.awaitDelivered("writer")
		u.awaitMail(returned...)
	})
}

// Each start of an old program dated its mail a second after the last. So a burst of commands leaves the lost store's
// dates ahead of its successor's, as a slow clock would.
func TestReleaseTakesTwoStoresOldMailAndMarksWhatIsOvertaken(t *testing.T) {
	eachEarlierRelease(t, []string{"rewound", "swapped", "asleep"}, func(u *upgrade) {
		burst := func(from string) {
			u.send(from, "asleep", 0, "--wait saved")
			for range 90 {
				u.send(from, "asleep", 0, "--wait queued")
			}
			u.sendFile(from, "asleep", 100<<10, "saved")
		}
		restore := u.backUp("rewound")
		burst("rewound")
		restore()
		u.send("rewound", "asleep", 0, "--wait saved")
		u.send("rewound", "asleep", 10<<10, "--wait saved")

		burst("swapped")
		u.phones["swapped-new"] = &phone{}
		u.replace("swapped", u.old)
		u.send("swapped-new", "asleep", 0, "--wait saved")
		u.send("swapped-new", "asleep", 10<<10, "--wait saved")

		u.changeRelaysOver()
		u.destroy("c01-a")
		u.burn("c01-a", "c01-d")
		u.upgrade(u.today, "rewound", "asleep")
		u.send("rewound", "asleep", 0, "--wait delivered")
		u.expectNoGaps("asleep")
		for sender, want := range u.sent["asleep"] {
			var places []int
			u.eventually("all the mail of "+sender, func() bool {
				places = nil
				for _, m := range u.list("asleep", "inbox") {
					if place := slices.Index(want, digest(m.Body)); m.From == sender {
						if place < slices.Max(append(places, 0)) && !m.Late && !m.OrderUnknown {
							u.Fatalf("message %d of %s has no mark, and came after %v", place, sender, places)
						}
						places = append(places, place)
					}
				}
				return len(places) >= len(want)
			})
			if slices.Sort(places); places[0] != 0 || len(places) != len(want) || len(slices.Compact(places)) != len(want) {
				u.Errorf("of the %d messages of %s, it has %v", len(want), sender, places)
			}
		}
	})
}
