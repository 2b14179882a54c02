package device_test

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestATimerOutlastsItsMessagesAndItsConversation(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina := n.Device("amina")
	c := amina.Conversations()
	if _, err := c.SetTimer(ctx, "bilal", -time.Hour); !errors.Is(err, device.ErrBadLife) {
		t.Errorf("a negative timer gave %v", err)
	}
	dt.Must(c.SetTimer(ctx, "bilal", time.Hour))
	sent := dt.Must(amina.Send(ctx, "bilal", []byte("Gate code"), ""))
	if got := dt.Must(amina.Cancel(ctx, sent.Pos)).ExpiresIn; got != time.Hour {
		t.Errorf("the message shows a life of %v", got)
	}
	dt.Check(amina.DeleteSent(ctx, sent.Pos))
	if got := dt.Must(c.Find("bilal")); got.Timer != time.Hour || got.Order != 0 {
		t.Errorf("without its last message, the conversation is %+v", got)
	}
	dt.Check(c.Delete(ctx, "bilal"))
	if got := dt.Must(c.Find("bilal")).Timer; got != time.Hour {
		t.Errorf("a deleted conversation has a timer of %v", got)
	}
}

func TestATimerCoversEveryWayOfSendingButARollCall(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	dt.Must(amina.Conversations().SetTimer(ctx, "bilal", time.Hour))
	all(amina.SendToList(ctx, []string{"bilal"}, []byte("To a list"), device.Terms{}, true, device.Saved))
	call := dt.Must(amina.RollCalls().Start(ctx, device.Question{Text: "Safe?", To: []string{"bilal"}}))
	listed := dt.Next(t, bilal, 0)
	question := dt.Next(t, bilal, listed.Pos)
	dt.Must(bilal.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Help}))
	dt.Must(bilal.Send(ctx, "amina", []byte("A reply"), ""))
	help := dt.Next(t, amina, 0)
	if reply := dt.Next(t, amina, help.Pos); listed.Expires.IsZero() || reply.Expires.IsZero() || !question.Expires.IsZero() || !help.Expires.IsZero() {
		t.Errorf("they expire at %v, %v, %v and %v", listed.Expires, reply.Expires, question.Expires, help.Expires)
	}
}

func TestATeamsNameIsNotTakenForAPersonsInATimer(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina := n.Device("amina")
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}}))
	if _, err := amina.Conversations().SetTimer(ctx, "north", time.Hour); !errors.Is(err, device.ErrNoMessage) {
		t.Errorf("it gave %v", err)
	}
}
