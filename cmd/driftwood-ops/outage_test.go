package main

import (
	"strings"
	"testing"

	"tideline.example/driftwood/internal/operator/ops"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestStatusSaysThatOtherCellsPassOnTheMailOfOneThatIsDown(t *testing.T) {
	t.Parallel()
	s := ops.Unasked(dt.Start(t, 2).Bundle)
	if said := strings.Join(cures(s), "\n"); strings.Contains(said, "Other cells") {
		t.Errorf("with every cell down, it says:\n%s", said)
	}
	for i := range s.Seats(1) {
		s.Seats(1)[i].Up, s.Seats(1)[i].Status.StandsInFor = true, 2
	}
	said := strings.Join(cures(s), "\n")
	for _, want := range []string{"do not answer in " + s.Cells[0].Name + ",", "Other cells pass it on", "at least 2."} {
		if !strings.Contains(said, want) {
			t.Errorf("%q is not in:\n%s", want, said)
		}
	}
}
