package budget

import (
	"testing"
	"time"
)

// quickLink returns the budget of a radio link that has been measured as quick, and its clock.
func quickLink() (*Budget, *time.Duration) {
	now := new(time.Minute)
	b := New(func() time.Duration { return *now }, func() {})
	b.SetRoundTrip(700 * time.Millisecond)
	b.ObserveHandshake(710 * time.Millisecond)
	return b, now
}

// fill sends letters for as long as there is room, and returns their bytes.
func fill(b *Budget) (bytes int) {
	for ; b.HasRoom(Letters); bytes += 512 {
		b.OweMail(Letters, 512)
	}
	return bytes
}

func TestOnlyPromptAnswersWidenTheRoomForMailAndOnlyForAWhile(t *testing.T) {
	for _, c := range []struct {
		took, rest time.Duration
		next       int
	}{{time.Second, 0, 3 * firstBytes}, {10 * time.Second, 0, firstBytes}, {time.Second, time.Minute, firstBytes}} {
		b, now := quickLink()
		sentAt, first := *now, fill(b)
		*now += c.took
		b.Answered(sentAt, first)
		*now += c.rest
		if next := fill(b); first != firstBytes || next != c.next {
			t.Errorf("%+v: it sent %d bytes, and then %d", c, first, next)
		}
	}
}

func TestAnAnswerClearsAllThatLeftBeforeItsRequestAndNothingLater(t *testing.T) {
	b, now := quickLink()
	var middle time.Duration
	for i := range 4 * mostEntries {
		*now += time.Millisecond
		if b.Owe(100); i == 3*mostEntries-1 {
			middle = *now
		}
	}
	if sent := fill(b); sent != 512 {
		t.Errorf("%d bytes of mail followed the unanswered visits", sent)
	}
	b.Answered(middle, 100)
	if left := b.Unanswered() - 512; left < 100*mostEntries || left > 110*mostEntries {
		t.Errorf("%d bytes are left", left)
	}
}

func TestALongWaitLowersTheRateOnlyIfBytesExplainIt(t *testing.T) {
	for ahead, thin := range map[int]bool{100: false, 3000: true, 100_000: false} {
		b, _ := quickLink()
		if b.ObserveQueue(b.Owe(ahead), 12*time.Second); b.Thin() != thin || b.Cramped() != thin {
			t.Errorf("behind %d bytes, the rate is %d", ahead, b.Rate())
		}
	}
}

// While TCP starts, what it is given takes two round trips.
func TestALongLinkIsNotHeldToItsFirstBytes(t *testing.T) {
	b, now := quickLink()
	b.SetRoundTrip(2800 * time.Millisecond)
	sentAt, first := *now, fill(b)
	*now += 2 * b.RoundTrip()
	b.Answered(sentAt, first)
	if next := fill(b); next <= first {
		t.Errorf("it sent %d bytes, and then %d", first, next)
	}
	if b.OweMail(Chunks, 16<<10); !b.HasRoom(Chunks) {
		t.Error("the ledger holds chunks back from their own window")
	}
}
