package endpoint_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

const mill = "The safe house is at the mill"

func hasOnDisk(d *sim.Device, text string) bool {
	for _, value := range d.Disk.Table() {
		if bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	return false
}

// write sends a text to a name or, with no recipient, to the team.
func (w *crew) write(from, to *sim.Device, text string, terms report.Terms) (sent report.Outgoing) {
	done := func(out report.Outgoing, err error) { w.Must(err); sent = out }
	w.On(from, func() {
		if to == nil {
			from.Endpoint.Teams().Post("north", []byte(text), terms, done)
		} else {
			from.Endpoint.SendWith(to.Identity.Name, []byte(text), terms, done)
		}
	})
	w.Await("the send", minute, func() bool { return sent.Pos != 0 })
	return sent
}

func (w *crew) awaitState(from *sim.Device, pos uint64, state report.State) {
	w.Await("the message to be "+state.String(), spread, func() bool {
		now, _ := from.Endpoint.Outgoing(pos)
		return now.State == state
	})
}

func (w *crew) deleteSent(from *sim.Device, pos uint64) (err error) {
	done := false
	w.On(from, func() { from.Endpoint.DeleteSent(pos, func(refusal error) { err, done = refusal, true }) })
	w.Await("the deletion", minute, func() bool { return done })
	return err
}

func (w *crew) shown(d *sim.Device) []report.Message { return d.Endpoint.Index().Messages(w.id, 0, 99) }

func (w *crew) tally(d *sim.Device, post string) report.Post {
	id, _ := rows.ParseID(post)
	tally, _ := d.Endpoint.Index().Post(id)
	return tally
}

// loseHome replaces a device's relays with empty ones, so that all its mail must come from its senders again.
func (w *crew) loseHome(d *sim.Device) {
	lost := d.Home()
	sim.DestroyAll(lost)
	w.ReplaceCell(lost[0].Cell)
	w.Publish()
	w.WriteOffLosses()
}

func TestAPostsTimeStartsAtItsFirstDelivery(t *testing.T) {
	w := startCrew(t)
	for _, member := range []*sim.Device{w.a, w.b, w.c} {
		member.Kill()
	}
	w.PublishCards(w.c.Revoke())
	post := w.write(w.manager, nil, mill, report.Terms{ExpiresIn: minute}).Post
	w.Never("a post that nobody has went", 5*minute, func() bool { return len(w.shown(w.manager)) == 0 })

	w.a.Start()
	w.awaitPost(mill, w.a)
	w.Never("it went early", minute-2*second, func() bool { return len(w.shown(w.manager)) == 0 })
	w.Await("it to leave its sender", sim.Soon, func() bool { return len(w.shown(w.manager)) == 0 && !hasOnDisk(w.manager, mill) })
	if tally := w.tally(w.manager, post); tally.Delivered != 1 || tally.Saved+tally.Queued != 2 {
		t.Errorf("its tally is %+v", tally)
	}

	// Only the sender's letter can now bring it.
	w.manager.Kill()
	w.manager.Start()
	w.loseHome(w.b)
	w.b.Start()
	w.Await("the post at the phone that was off", spread, func() bool { _, count := received(w.b, mill); return count == 1 })
}

func TestAPostThatAnEarlierReleaseLeftWaitingExpiresAfterTheUpgrade(t *testing.T) {
	w := startCrew(t)
	w.c.Kill()
	w.write(w.manager, nil, mill, report.Terms{ExpiresIn: time.Hour})
	w.awaitPost(mill, w.a, w.b)
	w.Run(minute)
	w.manager.Kill()
	table := w.manager.Disk.Table()
	for key, value := range table {
		var m rows.Message
		if key[0] == rows.OutboxTable && wire.Unmarshal(value, &m) == nil && !m.Delivered {
			delete(table, string(record.Numbered(append(record.Numbered([]byte{rows.ExpiryTable}, uint64(m.ExpiresMs)), rows.OutboxTable), record.Number([]byte(key)))))
			m.ExpiresMs = 0
			table[key] = wire.Marshal(nil, &m)
		}
	}
	w.manager.Start()
	w.Await("it to leave its sender", time.Hour+minute, func() bool { return !hasOnDisk(w.manager, mill) })
}

func TestACopyWithoutALetterIsHiddenUntilItHasOne(t *testing.T) {
	w := startCrew(t)
	cut := w.Confine(w.manager)
	w.manager.Kill()
	w.manager.Start()
	first := w.write(w.manager, nil, mill, report.Terms{})
	if err := w.deleteSent(w.manager, first.Pos); !errors.Is(err, report.ErrQueued) || len(w.shown(w.manager)) != 1 {
		t.Fatalf("deleting a post that can be cancelled gave %v", err)
	}
	cut.Heal()
	w.awaitPost(mill, w.a, w.b, w.c)

	// A long text whose body is not saved holds back what follows it.
	w.Await("the deliveries", spread, func() bool { return w.manager.Status().Undelivered == 0 })
	w.c.Kill()
	sim.Radio(w.manager, 64, second/5)
	w.write(w.manager, w.c, string(bytes.Repeat([]byte("long"), 100_000)), report.Terms{})
	const stone = "The key is under the stone"
	post := w.write(w.manager, nil, stone, report.Terms{}).Post
	w.awaitPost(stone, w.a)
	var refusals error
	for _, sent := range w.manager.Endpoint.Index().Sent(report.Filter{Post: post}, 0, math.MaxInt) {
		refusals = errors.Join(refusals, w.deleteSent(w.manager, sent.Pos))
	}
	search := w.manager.Endpoint.Index().Search("stone", "")
	for !search.Step() {
	}
	if !errors.Is(refusals, report.ErrHidden) || len(w.shown(w.manager)) != 1 || len(search.Next(0, 9)) > 0 || !hasOnDisk(w.manager, stone) {
		t.Fatalf("the deletion gave %v, and left %d posts", refusals, len(w.shown(w.manager)))
	}
	w.manager.Kill()
	w.manager.Start()
	w.Await("the text to go", 5*minute, func() bool { return !hasOnDisk(w.manager, stone) })
	w.c.Start()
	w.awaitPost(stone, w.c)
}

func TestAnErasedTextThatMustBeSealedAgainIsGivenUpAndLeavesAGap(t *testing.T) {
	for name, mishap := range map[string]func(*crew) *sim.Device{
		"a new phone": func(w *crew) *sim.Device { return w.replace(w.a) },
		"a refusal":   func(w *crew) *sim.Device { w.a.LoseTrees(); return w.a },
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.Garbling = true
			for !w.manager.Protects(w.a) {
				w.write(w.manager, w.a, "Hello", report.Terms{})
				w.Run(minute)
			}
			w.a.Kill()
			w.write(w.manager, w.a, "Before", report.Terms{})
			erased := w.write(w.manager, w.a, mill, report.Terms{Key: "once"})
			w.awaitState(w.manager, w.write(w.manager, w.a, "After", report.Terms{}).Pos, report.Saved)
			w.Must(w.deleteSent(w.manager, erased.Pos))
			if again := w.write(w.manager, w.a, mill, report.Terms{Key: "once"}); again.Pos != erased.Pos || again.State != report.Saved || !again.Erased {
				t.Errorf("a repeat gives %+v", again)
			}

			next := mishap(w)
			before, after := w.awaitPost("Before", next), w.awaitPost("After", next)
			w.awaitState(w.manager, erased.Pos, report.Abandoned)
			gaps := next.Gaps()
			if len(gaps) == 0 || gaps[len(gaps)-1].After != before.Pos || after.Pos != before.Pos+1 || after.Late || after.OrderUnknown {
				t.Errorf("the gaps are %+v, between %+v and %+v", gaps, before, after)
			}
			w.Run(minute)
			stub := w.manager.Endpoint.Index().Messages(w.a.Identity.Name, 0, 2)[1]
			if stub.Outgoing.State != report.Abandoned || stub.Body != nil || hasOnDisk(w.manager, mill) || w.manager.Status().Undelivered != 0 {
				t.Errorf("the conversation shows %+v", stub)
			}
		})
	}
}

func TestAnErasedTextStillArrivesWhenOnlyTheMailBeforeItIsSealedAgain(t *testing.T) {
	for name, mishap := range map[string]func(*sim.Device){
		"a repair": func(d *sim.Device) { d.Disk.Table()[string(rows.Salvaged.Key())] = []byte{1} },
		"a lost letter": func(d *sim.Device) {
			delete(d.Disk.Table(), string(rows.PositionKey(rows.SealedTable, d.Endpoint.Outbox(0, 9)[0].Pos)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startCrew(t)
			w.a.Kill()
			w.write(w.outsider, w.a, "Before", report.Terms{})
			erased := w.write(w.outsider, w.a, mill, report.Terms{})
			w.awaitState(w.outsider, w.write(w.outsider, w.a, "After", report.Terms{}).Pos, report.Saved)
			w.Must(w.deleteSent(w.outsider, erased.Pos))
			w.outsider.Kill()
			mishap(w.outsider)
			w.loseHome(w.a)
			w.outsider.Start()
			w.Run(2 * minute)
			w.a.Start()
			w.Await("the deliveries", spread, func() bool { return w.outsider.Status().Undelivered == 0 })
			got := w.a.Endpoint.Inbox(0, 9)
			if len(got) != 3 || string(got[1].Body) != mill || len(w.a.Gaps()) > 0 || len(w.outsider.Endpoint.Outbox(0, 9)) != 2 {
				t.Errorf("the inbox is %+v, with the gaps %+v", got, w.a.Gaps())
			}
		})
	}
}

func TestABackupThatGivesUpAnErasedTextAgainLeavesNoSecondGap(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	erased := w.write(w.outsider, w.a, mill, report.Terms{})
	w.awaitState(w.outsider, w.write(w.outsider, w.a, "After", report.Terms{}).Pos, report.Saved)
	w.Must(w.deleteSent(w.outsider, erased.Pos))
	backup := sim.BackUpAndRestart(w.outsider)
	next := w.replace(w.a)
	after := w.awaitPost("After", next)
	w.Run(5 * minute)
	w.outsider.Restore(backup)
	w.write(w.outsider, next, "Restored", report.Terms{})
	w.awaitPost("Restored", next)
	w.awaitState(w.outsider, erased.Pos, report.Abandoned)
	w.Run(5 * minute)
	if gaps := next.Gaps(); len(gaps) != 1 || gaps[0].After >= after.Pos {
		t.Errorf("the gaps are %+v, and the next text is %d", gaps, after.Pos)
	}
}

// The lost phone's letter of it stays at the relays, and no later one speaks for it.
func TestAnErasedTextThatWasTheLastForALostPhoneLeavesOneGap(t *testing.T) {
	w := startCrew(t)
	w.a.Kill()
	erased := w.write(w.outsider, w.a, mill, report.Terms{})
	w.awaitState(w.outsider, erased.Pos, report.Saved)
	w.Must(w.deleteSent(w.outsider, erased.Pos))
	next := w.replace(w.a)
	w.write(w.outsider, next, "After", report.Terms{})
	after := w.awaitPost("After", next)
	w.Run(5 * minute)
	if gaps := next.Gaps(); len(gaps) != 1 || gaps[0].After >= after.Pos {
		t.Errorf("the gaps are %+v, and the next text is %d", gaps, after.Pos)
	}
}

func TestAnErasedTextThatAwaitsWordOfACancelCanBeGivenUp(t *testing.T) {
	w := startCrew(t)
	w.ByCommand = true
	from, cut := w.outsider, w.Confine(w.outsider)
	held := w.write(from, w.a, mill, report.Terms{})
	backup := sim.BackUpAndRestart(from)
	muteReplies(from.Home()...)
	from.Restore(backup)
	cut.Heal()
	w.Run(2 * minute)
	if err := w.deleteSent(from, held.Pos); err != nil && !errors.Is(err, report.ErrHidden) {
		t.Fatal(err)
	}
	w.write(from, w.a, "Later", report.Terms{})
	w.On(from, func() { from.Endpoint.GiveUp(held.Pos, func(_ report.Outgoing, err error) { w.Must(err) }) })
	w.awaitPost("Later", w.a)
	w.awaitState(from, held.Pos, report.Abandoned)
	if _, count := received(w.a, mill); count > 0 || hasOnDisk(from, mill) || from.Status().Undelivered > 1 {
		t.Errorf("it has come %d times, and its sender has %+v", count, from.Status())
	}
}

// Release 4.0.0 keeps the notice as a message that it cannot read.
func TestANoticeThatWasKeptUnreadLeavesItsGapInItsOwnPlace(t *testing.T) {
	w := startCrew(t)
	notice := label.Field{Kind: label.Erased, Value: make([]byte, len(wire.ID{}))}
	w.write(w.outsider, w.a, "Before", report.Terms{})
	w.On(w.outsider, func() { w.outsider.Endpoint.Inject(nameOf(w.a), nil, label.Field{Kind: futureKind}) })
	w.write(w.outsider, w.a, "After", report.Terms{})
	before, after := w.awaitPost("Before", w.a), w.awaitPost("After", w.a)
	w.Run(minute)
	w.a.Kill()
	editRow(w.a, rows.InboxTable, after.Pos-1, func(m *rows.Message) { m.Fields = label.Fields{notice} })
	w.a.Start()
	w.Run(minute)
	if gaps := w.a.Gaps(); len(gaps) != 1 || gaps[0].After != before.Pos || len(w.a.Endpoint.Inbox(0, 9)) != 2 {
		t.Errorf("the gaps are %+v, between %d and %d", gaps, before.Pos, after.Pos)
	}
}
