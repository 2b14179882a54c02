package chat

import (
	"crypto/rand"
	"encoding/json"
	"net/http"

	"tideline.example/driftwood/device"
)

// keys serves those under which the page encrypts what it keeps in the browser. One ends with this run. The other is for
// a message that a tab holds while the program starts again, and ends with the device.
func keys(d *device.Device) http.Handler {
	run := make([]byte, 32)
	rand.Read(run)
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		lasting, err := d.AppKey("chat page")
		if err != nil {
			refuse(w, http.StatusServiceUnavailable, "stopped", err.Error())
			return
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		json.NewEncoder(w).Encode(map[string][]byte{"run": run, "device": lasting})
	})
}
