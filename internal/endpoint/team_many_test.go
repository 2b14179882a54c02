package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/team"
)

func TestAFounderOfManyTeamsCanBeAddedToOneAgain(t *testing.T) {
	w := startCrewOfTwoManagers(t)
	for i := range 70 {
		w.Must(w.setNamed(fmt.Sprint("camp-", i), w.manager))
	}
	w.Must(w.update(w.a, team.Update{Remove: just(w.manager)}))
	w.Await("her removal", spread, func() bool { return w.team(w.manager).State == report.Removed })
	w.Must(w.update(w.a, team.Update{Add: membersOf(w.manager)}))
	w.Await("her to be back", spread, func() bool { return w.team(w.manager).State != report.Removed })
}
