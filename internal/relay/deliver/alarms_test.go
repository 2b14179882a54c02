package deliver_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/relaytest"
	"tideline.example/driftwood/roster"
)

var callersKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// sound gives the relay an alarm for a letter.
func (d *desk) sound(of *relaytest.Letter) {
	l, sender := of.Letter, *of.Sender
	sender.Key = roster.KeyOf(callersKey)
	letter.SignAlarm(callersKey, &l)
	d.Machine.Do(func() { d.feeds.TakeAlarm(&wire.Alarm{Letter: l}, &sender, true, d.feed) })
}

func (d *desk) readAlarms() {
	d.Machine.Do(func() { d.feed.Prefer(wire.Prefer{RetryTimeout: time.Second, Rate: 32_000, Alarms: true}) })
}

func TestACallPassesFortyThousandAnswers(t *testing.T) {
	d := newDesk(t)
	for from := range 40_000 {
		d.write(1+from, 0, asText)
	}
	d.connect(0)
	d.World.Run(time.Second)
	d.readAlarms()
	flying, call := len(d.pushed), d.write(9999, 0, asText) // behind her own answer
	d.sound(call)
	for taken := 0; d.takeOne(t) != call; taken++ {
		if taken > flying+8 {
			t.Fatalf("the call waits behind more than the %d answers that were on their way", flying)
		}
	}
}

func TestNoAlarmIsPushedForACallThatIsAcknowledgedInTime(t *testing.T) {
	d := newDesk(t)
	d.connect(0)
	d.readAlarms()
	d.sound(d.write(1, 0, asText))
	d.takeOne(t)
	if d.World.Run(5 * time.Second); len(d.alarms) > 0 {
		t.Error("an alarm was pushed")
	}
}

func TestAThiefGainsLittleByAlarms(t *testing.T) {
	const thief, minutes = 1001, 2
	d := newDesk(t)
	for from := range 1000 {
		d.write(1+from, 1500, asText)
	}
	d.connect(0)
	d.readAlarms()
	passed := 0
	for range minutes * 60 {
		for range 5 {
			d.sound(d.write(thief, 4500, asText))
		}
		for range 5 {
			if d.World.Run(180 * milli); d.takeOne(t).From == relaytest.Card(thief, 1).Name {
				passed++
			}
		}
	}
	if ration := 8 + 3*minutes; len(d.alarms) > ration || passed == 0 || passed > 2*ration+2 {
		t.Errorf("%d alarms were pushed, and %d of his letters", len(d.alarms), passed)
	}
}

func TestADeviceThatDoesNotReadAlarmsIsSentNone(t *testing.T) {
	d := newDesk(t)
	d.connect(0)
	d.sound(d.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), nil, 0))
	d.World.Run(5 * time.Second)
	unread := len(d.alarms)
	d.readAlarms()
	d.sound(d.NewLetter(relaytest.Card(1, 1), relaytest.Card(0, 1), nil, 0))
	if d.World.Run(5 * time.Second); unread != 0 || len(d.alarms) != 1 {
		t.Errorf("%d alarms went before it said that it reads them, and %d in all", unread, len(d.alarms))
	}
}
