package bridges

import "testing"

func TestAPassesDealOutranksEveryDealThatTheLedgerHasMissed(t *testing.T) {
	l, amina := pool(t, 3, 12, 0), phone("amina")
	dealTo(t, l, Wish{Recipient: amina})
	restored := backupOf(t, l)
	dealTo(t, l, Wish{Recipient: amina, Fresh: true})
	var heard witness
	heard.Editions = l.Editions
	restored.learn(hearing{heard}, noon)
	dealTo(t, restored, Wish{Recipient: amina, Only: new(false), Joining: true})
	if made, missed := restored.People["amina"].Latest().Serial, l.People["amina"].Latest().Serial; made <= missed {
		t.Errorf("her phone has deal %d, and is given %d", missed, made)
	}
}

func TestASecondPassCanEndTheOnlyOfTheFirst(t *testing.T) {
	l, amina := pool(t, 3, 12, 0), phone("amina")
	for _, only := range []bool{true, false} {
		dealTo(t, l, Wish{Recipient: amina, Only: &only, Joining: true})
		if latest := l.People["amina"].Latest(); latest.Only != only || latest.Direct == only {
			t.Errorf("with only=%v the deal is %+v", only, latest)
		}
	}
}
