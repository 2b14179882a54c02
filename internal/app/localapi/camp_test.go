package localapi_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

func TestANoteFromAnotherDayNamesIt(t *testing.T) {
	where := device.Whereabouts{Place: device.WithCourier, Since: time.Date(2026, 3, 4, 9, 10, 0, 0, time.Local)}
	if words := localapi.WhereaboutsOf(where).Words; words != "with a courier since 09:10 on 2026-03-04" {
		t.Error(words)
	}
}
