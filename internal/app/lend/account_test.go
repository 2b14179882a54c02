package lend

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
)

const testCap = 1_000_000

// A phone is a disk and a clock that outlive an account.
type phone struct {
	*account
	disk    []byte
	failure error
	clock   time.Time
}

func newPhone() *phone {
	p := &phone{clock: time.Date(2030, 1, 1, 9, 0, 0, 0, time.UTC)}
	p.start()
	return p
}

func (p *phone) start() {
	p.account = openAccount(testCap, p.disk, func(data []byte) error {
		if p.failure == nil {
			p.disk = data
		}
		return p.failure
	}, func() time.Time { return p.clock })
}

// use has some members take up to so many bytes each, in turns, and returns what they got in all.
func (p *phone) use(bytes int, names ...string) (got int) {
	for range bytes / 1000 {
		for _, name := range names {
			p.grant(gate.Entrance(name), name)
			if p.allows(gate.Entrance(name)) {
				p.add(gate.Entrance(name), 1000)
				got += 1000
			}
		}
	}
	return got
}

func TestBorrowersGetEqualShares(t *testing.T) {
	p := newPhone()
	p.use(1000, "amina", "bilal", "chen", "dara")
	p.use(testCap, "amina")
	p.use(testCap, "bilal", "chen", "dara")
	s := p.status()
	for _, b := range s.Borrowers {
		if b.Used != testCap/4 {
			t.Errorf("%+v", b)
		}
	}
	if s.Used != testCap || len(s.Borrowers) != 4 || p.use(1000, "late") != 0 {
		t.Errorf("%+v", p.status())
	}
}

func TestTheCapHoldsAcrossRestarts(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		p, got := newPhone(), 0
		for range 4 {
			got += p.use(333_000, "amina")
			if !crashes {
				p.close()
			}
			p.start()
		}
		if got > testCap || got < testCap*95/100 || (!crashes && got != testCap) {
			t.Errorf("crashes %v: %d bytes passed", crashes, got)
		}
	}
}

func TestOnlyANewDayRenewsTheCap(t *testing.T) {
	p := newPhone()
	p.use(testCap, "amina")
	today := p.clock
	for _, clock := range []time.Time{time.Unix(0, 0), today, today.Add(14 * time.Hour)} {
		p.close()
		p.clock = clock
		p.start()
		if p.use(1000, "amina") != 0 {
			t.Fatalf("a start at %v renewed it", clock)
		}
	}
	p.clock = today.Add(15 * time.Hour)
	if got := p.use(2*testCap, "amina"); got != testCap {
		t.Errorf("the next day gave %d", got)
	}
	p.clock = time.Unix(0, 0)
	p.start()
	p.clock = p.clock.Add(25 * time.Hour)
	if got := p.use(2*testCap, "amina"); got != testCap {
		t.Errorf("a whole day with a wrong clock gave %d", got)
	}
}

func TestALenderThatCannotCountLendsNothing(t *testing.T) {
	p := newPhone()
	p.failure = errors.New("the disk is full")
	if got := p.use(10_000, "amina"); got != 0 {
		t.Errorf("%d bytes passed", got)
	}
	p.failure = nil
	if got := p.use(10_000, "amina"); got != 10_000 {
		t.Errorf("with room again, %d bytes passed", got)
	}
}

func TestWhoIsAdmitted(t *testing.T) {
	p := newPhone()
	var leave func()
	for i := range maxBorrowers + 1 {
		e := gate.Entrance(fmt.Sprint(i))
		if _, admitted := p.Admit(e); admitted {
			t.Fatal("one without a loan")
		}
		p.grant(e, string(e))
		release, admitted := p.Admit(e)
		if admitted != (i < maxBorrowers) {
			t.Fatalf("borrower %d: %v", i, admitted)
		} else if admitted {
			leave = release
		}
	}
	leave()
	if _, admitted := p.Admit(gate.Entrance(fmt.Sprint(maxBorrowers))); !admitted {
		t.Error("a place that was given up stays taken")
	}
	p.revoke("0")
	if p.allows("0") {
		t.Error("an open link outlives its loan")
	}
}

func TestAClockThatWasOnceFarAheadDoesNotStopTheRenewal(t *testing.T) {
	p := newPhone()
	today := p.clock
	p.clock = today.AddDate(5, 0, 0)
	p.use(testCap, "amina")
	for days, want := range []int{0, testCap, testCap} {
		p.clock = today.AddDate(0, 0, days)
		p.start()
		if got := p.use(2*testCap, "amina"); got != want {
			t.Errorf("day %d gave %d", days, got)
		}
	}
}
