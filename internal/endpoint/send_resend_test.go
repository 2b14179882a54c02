package endpoint_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/testkit/sim"
)

var truePhoto, falsePhoto = bytes.Repeat([]byte("true "), 40_000), bytes.Repeat([]byte("false"), 40_000)

// A resender is a device that can go back to a backup from before it used any key.
type resender struct {
	*sim.Network
	from, to *sim.Device
	backup   sim.Backup
}

func startResender(t *testing.T) resender {
	n, from, to := sim.Script(t, sim.Config{Cells: 1})
	n.ByCommand, from.Unwatched, to.Unwatched = true, true, true
	return resender{n, from, to, from.Backup()}
}

// sendPhoto always uses one key, and always gives the hash of the true photo.
func (r resender) sendPhoto(contents []byte) {
	r.On(r.from, func() {
		sealed, draft := r.from.Endpoint.Attachments().Shelf().Seal(contents)
		defer draft.Close()
		file := report.File{Attachment: label.Attachment{Name: "bridge.jpg", Secret: sealed.Secret}, Sum: sha256.Sum256(truePhoto)}
		terms := report.Terms{Key: "photo", Attachments: []report.File{file}}
		r.from.Endpoint.SendWith(r.to.Identity.Name, []byte("The bridge"), terms, func(_ report.Outgoing, err error) { r.Must(err) })
	})
}

func (r resender) awaitDelivery() (sent report.Outgoing) {
	r.Await("the delivery", 5*minute, func() bool { sent, _ = r.from.Endpoint.Outgoing(1); return sent.State == report.Delivered })
	return sent
}

func TestAPhotoThatAStandbySendsAgainArrivesOnceAndTrue(t *testing.T) {
	for name, c := range map[string]struct {
		first, again []byte
		cutShort     bool
	}{
		"the first has come":          {truePhoto, truePhoto, false},
		"the first never left whole":  {truePhoto, truePhoto, true},
		"a thief has sent the first":  {falsePhoto, truePhoto, false},
		"a thief has sent the second": {truePhoto, falsePhoto, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := startResender(t)
			sim.Radio(r.from, 64, second/10)
			if r.sendPhoto(c.first); c.cutShort {
				r.Await("the text", minute, func() bool { return len(r.to.Endpoint.Inbox(0, 9)) > 0 })
			} else {
				r.awaitDelivery()
			}
			r.from.Restore(r.backup)
			r.sendPhoto(c.again)
			sent, files := r.awaitDelivery(), r.to.Endpoint.Attachments()
			photo, err := files.Received(1, 0)
			if count := len(r.to.Endpoint.Inbox(0, 9)); count != 1 || err != nil || !bytes.Equal(files.Shelf().Read(photo.Secret), truePhoto) {
				t.Errorf("it has %d messages, or lacks the true photo (%v)", count, err)
			}
			r.On(r.to, func() { r.to.Endpoint.Delete(1, func(bool) {}) })
			r.Run(minute)
			if left := rowsIn(r.to, rows.PageTable) + rowsIn(r.to, rows.StandInTable); left > 0 || sent.Attachments[0].State != report.Complete {
				t.Errorf("%d rows outlast the message, whose sender shows %+v", left, sent.Attachments[0])
			}
		})
	}
}

// A key serves again after half a year of the relays' time, whatever the clocks of the two sends say.
func TestAKeyServesAgainOnlyOnceItsSenderHasForgottenIt(t *testing.T) {
	for _, skews := range [][2]time.Duration{{0, 0}, {-181 * day, 0}, {0, -181 * day}} {
		for apart, want := range map[time.Duration]int{0: 1, 181 * day: 2} {
			t.Run(fmt.Sprint(skews, apart), func(t *testing.T) {
				r := startResender(t)
				r.from.Skew = skews[0]
				r.Run(minute)
				r.sendPhoto(truePhoto)
				r.awaitDelivery()
				r.from.Skew = skews[1]
				r.Skip(apart)
				r.Renew()
				r.Publish()
				r.from.Restore(r.backup)
				r.Run(2 * minute)
				r.sendPhoto(truePhoto)
				r.awaitDelivery()
				if got := r.to.Endpoint.Inbox(0, 9); len(got) != want || got[want-1].MayRepeat {
					t.Errorf("it has %d messages, or one is marked", len(got))
				}
			})
		}
	}
}

func TestARepeatIsMarkedIfOnlyItsSendersClocksCallItNew(t *testing.T) {
	r := startResender(t)
	away := r.Confine(r.from)
	r.from.Skew = -181 * day
	r.from.Restore(r.backup)
	r.sendPhoto(truePhoto)
	r.Run(second)
	away.Heal()
	r.awaitDelivery()
	r.from.Skew = 0
	r.from.Restore(r.backup)
	r.Run(2 * minute)
	r.sendPhoto(truePhoto)
	r.awaitDelivery()
	if got := r.to.Endpoint.Inbox(0, 9); len(got) > 1 && !got[1].MayRepeat {
		t.Error("it came again with no mark")
	}
}

// The first message's letter then says that it has waited for 181 days.
func TestARepeatIsMarkedThoughTheFirstSendersClockWasSetBeforeItLeft(t *testing.T) {
	r := startResender(t)
	away := r.Confine(r.from)
	r.from.CutPower()
	r.from.Skew = -181 * day
	r.from.Start()
	r.sendPhoto(truePhoto)
	r.Run(second)
	r.from.CutPower()
	r.from.Skew = 0
	away.Heal()
	r.from.Start()
	r.awaitDelivery()
	r.from.Restore(r.backup)
	r.Run(2 * minute)
	r.sendPhoto(truePhoto)
	r.awaitDelivery()
	if got := r.to.Endpoint.Inbox(0, 9); len(got) > 1 && !got[1].MayRepeat {
		t.Error("it came again with no mark")
	}
}

func TestAPostThatAStandbyRepeatsReachesEachMemberOnce(t *testing.T) {
	w := startCrew(t)
	backup := w.a.Backup()
	for range 2 {
		w.On(w.a, func() {
			w.a.Endpoint.Teams().Post("north", []byte("Leave now"), report.Terms{Key: "flood"}, func(_ report.Outgoing, err error) { w.Must(err) })
		})
		w.Run(minute)
		w.set(w.manager, w.a, w.b)
		w.a.Restore(backup)
	}
	if _, count := received(w.b, "Leave now"); count != 1 {
		t.Errorf("a member has it %d times", count)
	}
}

func TestARepeatOfAPhotoThatHasComeIsNotFetched(t *testing.T) {
	r := startResender(t)
	r.sendPhoto(truePhoto)
	r.awaitDelivery()
	r.to.SetFetchLimit(1000)
	r.from.Restore(r.backup)
	r.sendPhoto(truePhoto)
	if file := r.awaitDelivery().Attachments[0]; file.State != report.Complete {
		t.Errorf("its sender shows %+v", file)
	}
}

func TestRecoveredMailThatAStandbyHasRepeatedIsNotShownAgain(t *testing.T) {
	r := startResender(t)
	lost, backup := r.to, r.to.Backup()
	lost.Kill()
	r.sendPhoto(truePhoto)
	r.Run(minute)
	r.from.Kill()
	r.to = breaks["replaced"](lost, backup)
	r.to.Unwatched = true
	r.from.Restore(r.backup)
	r.sendPhoto(truePhoto)
	r.awaitDelivery()
	found, err := r.to.Recover(lost, backup)
	if count := len(r.to.Endpoint.Inbox(0, 9)); count != 1 || err != nil {
		t.Errorf("it has %d messages, after a recovery of %+v (%v)", count, found, err)
	}
}
