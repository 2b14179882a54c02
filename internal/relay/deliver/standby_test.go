package deliver_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/deliver"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/testkit/relaytest"
)

const milli = time.Millisecond

// A standby is one relay whose devices acknowledge nothing, as if their leads had failed.
type standby struct {
	*relaytest.Lone
	host.Link
	feeds           *deliver.Feeds
	senders         int
	pushes, notices int
}

func (s *standby) Send(f wire.Frame) {
	if _, ok := f.(*wire.Deliver); ok {
		s.pushes++
	} else {
		s.notices++
	}
}

// newStandby connects devices 0 and up, which all say the same.
func newStandby(t *testing.T, devices int, prefer wire.Prefer) *standby {
	s := &standby{Lone: relaytest.New(t), senders: devices}
	s.Machine.Do(func() {
		s.feeds = deliver.New(s.Node, s.Mail)
		for device := range devices {
			c := relaytest.Card(device, 1)
			s.feeds.Start(s, mailbox.Address{Name: c.Name, Key: c.KeyID()}, prefer)
		}
	})
	return s
}

// write stores texts for a device, each from a new sender, and returns the last.
func (s *standby) write(to, texts int) (last *relaytest.Letter) {
	for range texts {
		s.senders++
		last = s.Write(s.senders, to, nil)
	}
	return last
}

var second = wire.Prefer{Rank: 1, RetryTimeout: time.Second, CopyDelay: wire.CopyDelay, Rate: 1 << 20}

func TestAnOverloadedRelayPushesNoCopiesAndStepsInLate(t *testing.T) {
	prefer := second
	prefer.RetryTimeout = 100 * milli
	s := newStandby(t, 1, prefer)
	s.Node.NoteOverload(time.Hour)
	s.write(0, 1)
	s.World.Run(450 * milli)
	early := s.pushes + s.notices
	s.World.Run(time.Second)
	if early > 0 || s.pushes != 1 {
		t.Errorf("%d frames went early, and %d pushes in all", early, s.pushes)
	}
}

func TestNoCopyIsPushedBehindMailThatFillsTheDownlink(t *testing.T) {
	prefer := second
	prefer.Rate = 1000
	s := newStandby(t, 1, prefer)
	s.write(0, 30)
	s.World.Run(100 * milli)
	if s.pushes > 0 {
		t.Errorf("%d copies went", s.pushes)
	}
}

func TestCopiesKeepToTheirShareOfTheDownlink(t *testing.T) {
	prefer := second
	prefer.Rate, prefer.RetryTimeout = 1000, time.Minute
	s := newStandby(t, 1, prefer)
	s.write(0, 30)
	s.World.Run(100 * milli)
	if s.pushes == 0 || s.pushes > 6 {
		t.Errorf("%d copies went", s.pushes)
	}
}

func TestARelayPushesAThousandCopiesAtOnceAtMost(t *testing.T) {
	s := newStandby(t, 100, second)
	for device := range 100 {
		s.write(device, 15)
	}
	s.World.Run(100 * milli)
	if s.pushes < 1000 || s.pushes > 1050 {
		t.Errorf("%d copies went", s.pushes)
	}
}

func TestALetterThatCameAsACopyIsCopiedOnOneDelaySooner(t *testing.T) {
	for rank, due := range map[int]time.Duration{1: 0, 2: wire.CopyDelay} {
		s := newStandby(t, 1, wire.Prefer{Rank: rank, RetryTimeout: time.Second, CopyDelay: time.Second, Rate: 1 << 20})
		text := s.write(0, 1)
		s.Machine.Do(func() { s.Mail.CameAsCopy(text.Place()) })
		atOnce := s.pushes
		s.World.Run(due + 20*milli)
		if s.pushes != 1 || rank == 2 && atOnce > 0 {
			t.Errorf("rank %d pushed %d at once, and %d in all", rank, atOnce, s.pushes)
		}
	}
}

func TestACopyGetsItsOwnTimeoutBeforeANoticeFollows(t *testing.T) {
	prefer := second
	prefer.CopyDelay = 800 * milli
	s := newStandby(t, 1, prefer)
	s.write(0, 1)
	s.World.Run(1700 * milli)
	early := s.notices
	s.World.Run(300 * milli)
	if s.pushes != 1 || early > 0 || s.notices != 1 {
		t.Errorf("%d pushes, and %d notices of which %d were early", s.pushes, s.notices, early)
	}
}

func TestAFewNoticesAtATimeAreEnoughToTurnADevice(t *testing.T) {
	s := newStandby(t, 1, wire.Prefer{Rank: 2, RetryTimeout: time.Second, Rate: 1 << 20})
	s.write(0, 200)
	s.World.Run(4100 * milli)
	if s.notices == 0 || s.notices > 80 {
		t.Errorf("%d notices went", s.notices)
	}
}

func TestADeviceWhoseAnswersAreOnlyUnreadGetsFewNotices(t *testing.T) {
	p := &phone{Lone: relaytest.New(t)}
	p.connect(2)
	for from := range 200 {
		p.Write(1+from, 0, nil)
	}
	for range 100 {
		p.Machine.Do(p.feed.AnsweredAgain)
		p.World.Run(100 * milli)
	}
	if len(p.noticed) == 0 || len(p.noticed) > 12 {
		t.Errorf("%d notices went in ten seconds", len(p.noticed))
	}
}

// Overload makes every letter late at once.
func TestStepsAreRationedButForEachDevicesFirst(t *testing.T) {
	const devices = 300
	s := newStandby(t, devices, wire.Prefer{Rank: 2, RetryTimeout: 100 * milli, Rate: 1 << 20})
	for device := range devices {
		s.write(device, 7)
	}
	s.World.Run(390 * milli)
	if s.notices < 2*devices || s.notices > 3*devices+600 {
		t.Errorf("%d notices went", s.notices)
	}
}
