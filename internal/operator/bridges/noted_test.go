package bridges

import (
	"errors"
	"testing"
)

func TestARestoredDeskHearsOfARetirementThoughTheOtherHalfOfTheGatesAnswers(t *testing.T) {
	l := pool(t, 2, 6, 0)
	dealTo(t, l, Wish{Recipient: phone("amina")})
	restored, gates, seized, down := backupOf(t, l), l.gatesInUse(), l.Pool(Team)[0], errors.New("it is down")
	l.Retire([]*Bridge{seized})
	if told := (hearing{{Gate: gates[0]}, {Gate: gates[1], err: down}}); told.checkEnough() != nil || !errors.Is(told.checkNoted(l), ErrFewNoted) {
		t.Error("with one gate of two, deals must leave, and the retirement must not count as done")
	}
	if err := (hearing{{Gate: gates[0]}, {Gate: gates[1]}}).checkNoted(l); err != nil {
		t.Error(err)
	}
	asked := hearing{{Gate: gates[0], err: down}, {Gate: gates[1]}}
	asked[1].Notes = l.notesFor(gates[1])
	restored.learn(asked, noon)
	if asked.checkEnough() != nil || restored.Bridges[seized.Host].Use != Retired {
		t.Error("the restored desk may deal the retired bridge")
	}
}
