package mobile

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestABlockedPersonsMailStaysOutOfTheInboxUntilSheIsAccepted(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := openPhone(t, n, "amina"), openPhone(t, n, "bilal")
	all := amina.Conversations()
	arrive := func(text string) {
		dt.Must(bilal.Send("amina", []byte(text), ""))
		eventually(t, "it is in the conversation", func() bool {
			c, err := all.Find("bilal")
			return err == nil && c.Last != nil && string(c.Last.Body) == text
		})
	}
	arrive("one")
	first := dt.Must(amina.NextIncoming(0))

	if c := dt.Must(all.Block("bilal")); !c.Blocked {
		t.Errorf("after the block the conversation is %+v", c)
	}
	arrive("two")
	if m := dt.Must(amina.NextIncoming(first.Pos)); m != nil {
		t.Errorf("the inbox has %q", m.Body)
	}

	if c := dt.Must(all.Accept("bilal")); c.Blocked || c.Request {
		t.Errorf("once he is accepted the conversation is %+v", c)
	}
	arrive("three")
	if m := dt.Must(amina.NextIncoming(first.Pos)); m == nil {
		t.Error("the inbox has nothing new")
	}
	if _, err := all.Block("amina"); err == nil {
		t.Error("she has blocked herself")
	}
}
