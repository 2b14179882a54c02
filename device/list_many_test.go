package device_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/run/shape"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/roster"
)

// A list whose names are checked is stored in parts, as the answers come. On a slow link each part is small.
func TestAListGoesUpOnceThoughItsCardsComeAFewAtATime(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Renew(24*time.Hour, func(r *roster.Roster) { r.LettersToMany = true })
	n.Publish()
	var names []string
	for i := range 40 {
		names = append(names, fmt.Sprint("person", i))
		d := n.Device(names[i])
		dt.Must(d.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) >= 2 }))
		dt.Must(d.Wait(dt.Context(t), dt.Must(d.Send(dt.Context(t), names[i], []byte("here"), "")).Pos, device.Saved))
		dt.Check(d.Close())
	}
	link := shape.Link{Meter: new(shape.Meter)}
	link.Set(shape.Conditions{RTT: 200 * time.Millisecond, Rate: 64_000})
	d := dt.Must(device.OpenWith(n.Folder("desk"), device.Options{}, seam.Seams{Sockets: link.Dial}))
	defer d.Close()
	dt.Must(d.WaitStatus(dt.Context(t), func(s device.Status) bool { return len(s.Connected) >= 2 }))
	const size = 500
	before := link.Meter.Up.Load()
	for result, err := range d.SendToList(dt.Context(t), names, make([]byte, size), device.Terms{}, true, device.Saved) {
		dt.Check(errors.Join(err, result.Err))
	}
	if each := int(link.Meter.Up.Load()-before) / len(names); each >= size {
		t.Errorf("each name took %d bytes", each)
	}
}
