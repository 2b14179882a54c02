package bridges

import (
	"encoding/json"
	"math"
	"testing"

	"tideline.example/driftwood/internal/platform/gate"
)

func backupOf(t *testing.T, l *Ledger) (backup *Ledger) {
	data, err := json.Marshal(l)
	check(t, err)
	check(t, json.Unmarshal(data, &backup))
	return backup
}

func saying(notes Notes) hearing { return hearing{{testimony: testimony{Notes: notes}}} }

func TestARestoredLedgerOutbidsTheDealsThatItMissed(t *testing.T) {
	l, amina := pool(t, 3, 6, 0), Wish{Recipient: phone("amina"), Only: new(true)}
	dealTo(t, l, amina)
	restored := backupOf(t, l)
	if restored.learn(saying(l.notesFor(Gate{})), noon) {
		t.Fatal("a current backup takes itself for an old one")
	}
	for range 3 {
		dealTo(t, l, amina)
	}
	restored.learn(saying(l.notesFor(Gate{})), noon)
	dealTo(t, restored, Wish{Recipient: amina.Recipient})
	if next, missed := restored.People["amina"].Latest().Serial, l.People["amina"].Latest().Serial; next <= missed || !restored.Gap.Open {
		t.Errorf("serial %d follows %d, and the gap is %+v", next, missed, restored.Gap)
	}
	if restored.Merge(l); restored.Gap.Open || !restored.Gap.Noticed.IsZero() {
		t.Errorf("with the newest ledger, the gap is %+v", restored.Gap)
	}
}

func TestABridgeThatIsBroughtBackIsRetiredOnlyByANewNote(t *testing.T) {
	l := pool(t, 3, 6, 0)
	b := l.Pool(New)[0]
	l.Retire([]*Bridge{b})
	_, err := l.Add(b.Host, b.Gate, false)
	check(t, err)
	restored := backupOf(t, l)
	for _, want := range []Use{New, Retired} {
		if restored.learn(saying(l.notesFor(Gate{})), noon); restored.Bridges[b.Host].Use != want {
			t.Errorf("it is %s, not %s", restored.Bridges[b.Host].Use, want)
		}
		l.Retire([]*Bridge{b})
	}
}

func TestABridgeThatWasShutWithNoNoteIsRetired(t *testing.T) {
	l := pool(t, 3, 6, 0)
	b := l.Pool(New)[0]
	if l.learn(hearing{{Gate: b.Gate, testimony: testimony{Shut: []string{b.ID()}}}}, noon); b.Use != Retired || !l.Gap.Open {
		t.Errorf("it is %s, and the gap is %+v", b.Use, l.Gap)
	}
}

func TestALyingGateNeitherUsesUpTheSerialsNorNamesAnotherSite(t *testing.T) {
	l, g := pool(t, 3, 6, 0), Gate{}
	lie := saying(Notes{Editions: []Edition{{"x", math.MaxUint64}}, Paths: map[gate.Entrance]string{g.Secret.EntranceOf("a.test"): ".censor.test/aaaaaaaaaaaaaaaaaaaaaa"}})
	l.learn(lie, noon)
	dealTo(t, l, Wish{Recipient: phone("amina")})
	if serial := l.People["amina"].Latest().Serial; serial != uint64(noon.Add(mostSerialLead).Unix())+1 {
		t.Errorf("the serial is %d", serial)
	}
	if path := lie[0].pathOf("a.test"); path != g.pathFor("a.test") {
		t.Errorf("the path is %s", path)
	}
}

func TestALyingGateCannotFillTheOtherGatesNotes(t *testing.T) {
	l, lie := pool(t, 3, 6, 0), Notes{}
	for range 1000 {
		lie.Retirements = append(lie.Retirements, Retirement{newNoteID(), l.Pool(New)[0].entrance()})
	}
	l.learn(saying(lie), noon)
	if passedOn := len(l.notesFor(Gate{}).Retirements); passedOn > mostRetirementsHeard || l.learn(saying(lie), noon) {
		t.Errorf("the desk passes on %d notes, or learns them anew each time", passedOn)
	}
}

func TestAPhoneMayHaveAnyBridgeUntilADealAfterTheGapIsDelivered(t *testing.T) {
	l, amina := pool(t, 3, 6, 0), Wish{Recipient: phone("amina")}
	dealTo(t, l, amina)
	l.People["amina"].Latest().State = Delivered
	l.learn(saying(Notes{Editions: []Edition{{ID: "missed"}}}), noon)
	dealTo(t, l, amina)
	l.CloseGap(l.Gap)
	for _, want := range []bool{true, false} {
		if l.MayHaveUnlistedDeal("amina") != want {
			t.Errorf("with a deal that is %s, the answer is not %v", l.People["amina"].Latest().State, want)
		}
		l.People["amina"].Latest().State = Delivered
	}
}

func TestALedgerOfRelease3LeavesAnEditionThoughNoDealChanges(t *testing.T) {
	l, amina, chen := pool(t, 3, 6, 0), Wish{Recipient: phone("amina")}, Wish{Recipient: phone("chen")}
	dealTo(t, l, amina)
	restored := backupOf(t, l)
	dealTo(t, l, chen)
	l.Editions, restored.Editions = nil, nil // that release kept none
	dealTo(t, l, amina, chen)
	restored.learn(saying(l.notesFor(Gate{})), noon)
	if !restored.Gap.Open || restored.missedSerial(noon) < l.People["chen"].Latest().Serial {
		t.Errorf("the gap is %+v", restored.Gap)
	}
}

func TestADirectOfRelease3IsDealtAgainOnlyIfItHasNotArrived(t *testing.T) {
	for state, again := range map[State]bool{Sent: true, Delivered: false} {
		l, amina := pool(t, 3, 6, 0), phone("amina")
		dealTo(t, l, Wish{Recipient: amina, Only: new(true)})
		dealTo(t, l, Wish{Recipient: amina, Only: new(false)})
		old := l.People["amina"].Latest()
		l.Editions, old.Direct, old.State = nil, false, state
		dealTo(t, l, Wish{Recipient: amina})
		if last := l.People["amina"].Latest(); (last.Direct && last.Serial > old.Serial) != again {
			t.Errorf("after one that is %s, the deal is %+v", state, last)
		}
	}
}
