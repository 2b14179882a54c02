package localapi_test

import (
	"net"
	"net/http"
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

func TestARefusedConfirmationOfASwapIsAnError(t *testing.T) {
	t.Chdir(t.TempDir()) // a socket's path must be short
	listener, err := net.Listen("unix", "api")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go http.Serve(listener, http.NotFoundHandler())
	if localapi.NewClient("api").ConfirmSwap(t.Context()) == nil {
		t.Error("an answer of 404 counts as done")
	}
}
