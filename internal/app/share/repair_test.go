package share

import (
	"net/http"
	"os"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAListingGoesOnAfterARepairHasStoppedTheDevice(t *testing.T) {
	dir := dt.New(t, 1).Folder("amina")
	d := dt.Open(t, dir, device.Options{Offline: true})
	for range 40 {
		dt.Must(d.Send(t.Context(), "bilal", make([]byte, 1000), ""))
	}
	dt.Check(d.Close())
	t.Chdir(dir)
	store := dt.Must(os.ReadFile("mail.db"))
	clear(store[len(store)/2 : len(store)*3/4])
	dt.Check(os.WriteFile("mail.db", store, 0o600))

	listed := 0
	err := Use(t.Context(), Disk, device.Options{}, func(client *localapi.Client) error {
		return localapi.Each(t.Context(), client, http.MethodGet, "/v1/outbox", nil, func(localapi.Outgoing) error { listed++; return nil })
	})
	if err != nil || listed == 0 {
		t.Errorf("it lists %d messages, and ends with %v", listed, err)
	}
}
