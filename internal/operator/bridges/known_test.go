package bridges

import (
	"errors"
	"testing"

	"tideline.example/driftwood/internal/testkit/known"
)

func TestKnownARestoredDeskHearsOfARetirementThoughTheOtherHalfOfTheGatesAnswers(t *testing.T) {
	known.Bug(t, "A restored desk can miss a retirement if half of the gates are down", "may deal the retired bridge")
	l := pool(t, 2, 6, 0)
	dealTo(t, l, Wish{Recipient: phone("amina")})
	restored, gates, seized, down := backupOf(t, l), l.gatesInUse(), l.Pool(Team)[0], errors.New("it is down")
	l.Retire([]*Bridge{seized})
	if told := (hearing{{Gate: gates[0]}, {Gate: gates[1], err: down}}); told.checkEnough() != nil {
		return
	}
	asked := hearing{{Gate: gates[0], err: down}, {Gate: gates[1]}}
	asked[1].Notes = restored.notesFor(gates[1])
	restored.learn(asked, noon)
	if asked.checkEnough() == nil && restored.Bridges[seized.Host].Use != Retired {
		t.Error("the restored desk may deal the retired bridge")
	}
}
