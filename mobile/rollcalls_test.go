package mobile

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

type rollCallNews chan string

func (news rollCallNews) OnRollCall(id string) { news <- id }

func TestARollCallBetweenPhones(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	desk, amina := openPhone(t, n, "desk").RollCalls(), openPhone(t, n, "amina").RollCalls()
	news := make(rollCallNews, 100)
	desk.Listen(news)
	amina.Listen(news)
	await := func(done func() bool) {
		for !done() {
			select {
			case <-news:
			case <-ctx.Done():
				t.Fatal("no listener was told")
			}
		}
	}
	id := dt.Must(desk.Start("Are you safe?", "", "Amina", 0, "")).RollCallID
	await(func() bool { return dt.Must(amina.List()).Len() == 1 })
	if _, err := amina.Answer(id, "", "", nil); ErrorCode(err) != "bad_request" || !dt.Must(amina.Find(id)).Owed {
		t.Fatalf("an answer that is neither safe nor help gives %v, or is no longer owed", err)
	}
	dt.Must(amina.Answer(id, "help", "two injured", &Location{Latitude: 9.5, Longitude: 38.5}))
	await(func() bool { return dt.Must(desk.Find(id)).Help == 1 })
	if row := dt.Must(desk.People(id, "help", "ami", 0, 10)).At(0); row.Answer.Text != "two injured" || row.Answer.Location.Latitude != 9.5 {
		t.Errorf("the row has %+v", row.Answer)
	}
}
