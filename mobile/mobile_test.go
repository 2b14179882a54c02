package mobile

import (
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/devicetest"
)

type recorder chan *Incoming

func (r recorder) OnReceived(m *Incoming) { r <- m }
func (recorder) OnProgressed(*Outgoing)   {}
func (recorder) OnStatus(*Status)         {}
func (recorder) OnRefresh()               {}

func in(d time.Duration) int64 { return time.Now().Add(d).UnixMilli() }

func TestABackgroundSync(t *testing.T) {
	n := dt.Start(t, 1)
	bilal, phone := n.Device("bilal"), dt.Must(Open(n.Folder("amina"), ""))
	defer phone.Close()
	heard := make(recorder, 1)
	phone.Listen(heard)
	dt.Must(bilal.Send(dt.Context(t), "amina", []byte("ping"), ""))
	if m := <-heard; string(m.Body) != "ping" || dt.Must(phone.NextIncoming(0)).MessageID != m.MessageID {
		t.Errorf("heard %+v", m)
	}
	if m := dt.Must(phone.NextIncoming(1)); m != nil {
		t.Errorf("past the end: %+v", m)
	}

	dt.Must(phone.Send("bilal", []byte("pong"), ""))
	if !dt.Must(phone.SyncUntil(in(dt.Patience))) || dt.Must(phone.NextOutgoing(0)).State == "queued" {
		t.Errorf("the sync did not finish: %+v", dt.Must(phone.Status()))
	}

	n.StopRelays()
	dt.Must(phone.Send("bilal", []byte("stranded"), ""))
	if dt.Must(phone.SyncUntil(in(3 * time.Second))) {
		t.Error("a sync with no relays reported success")
	}
}
