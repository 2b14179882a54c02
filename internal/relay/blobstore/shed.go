package blobstore

import (
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/roster"
)

// While requests wait for this relay's cell, its devices' chunks share a ration: a fixed least, and whatever mail leaves
// (spare.go). Chunks between relays are not rationed: they finish work that was admitted.
//
// The body of a text goes before attachments, since later texts wait behind it. Only its device says what a blob is, so
// each device has an allowance of such chunks, and the rest count as attachments.
//
// Chunks that overdraw the ration are still taken, because they may have cost a thin link many seconds.
// Their device is told how long to wait before it sends more. Only when that wait passes mostDebt are
// chunks and requests turned down unread.

const (
	leastForFiles  = 1 << 20 // bytes a second, which cost about a fiftieth of a core
	leastForBodies = 8 << 20
	rationBurst    = time.Second / 4

	mostDebt  = 4 * time.Second // two full windows, since a device sends one more before a second relay has it wait
	leastWait = time.Second     // for an upload that is turned down

	allowancesKept = 1 << 13
)

// allowance lets a device move 2 MiB of bodies at once.
var allowance = pace.Share{OneIn: 1, Ceiling: 32 << 10, Burst: 64 * time.Second}

// A ration is the bytes that devices have moved, and that time has yet to pay for.
type ration struct {
	bodies, files float64
	paidAt        time.Duration
	allowances    *recent.Map[roster.Key, pace.Account]
}

// A user is a device's transfer, as the ration sees it.
type user struct {
	contact *mesh.Contact
	body    bool // as the device says
}

func (s *Store) rationing() bool { return s.node.CellOverloaded() || s.node.DiskIsBehind() }

// rates are the bytes a second at which each debt is being paid.
func (s *Store) rates() (bodies, files float64) {
	switch spare := float64(s.spare.rate); {
	case s.node.DiskIsBehind():
		return leastForFiles, leastForFiles
	case s.ration.bodies > 0:
		return leastForBodies + spare, leastForFiles
	default:
		return leastForBodies + spare, leastForFiles + spare
	}
}

// payRation must come before the debts are read, and before the rates change.
func (s *Store) payRation() {
	r, now := &s.ration, s.node.Host.Now()
	passed := (now - r.paidAt).Seconds()
	bodies, files := s.rates()
	shared := min(r.bodies/bodies, passed)
	r.bodies, r.files, r.paidAt = max(r.bodies-bodies*passed, 0), r.files-files*shared, now
	_, files = s.rates()
	r.files = max(r.files-files*(passed-shared), 0)
}

// goesFirst reports whether a transfer is of a body, within its device's allowance.
func (s *Store) goesFirst(u user) bool {
	account, _ := s.ration.allowances.Get(u.contact.Link().Peer())
	return u.body && account.Wait(allowance, s.node.Host.Now()) == 0
}

// wait is how long a device should send and ask for nothing more.
func (s *Store) wait(u user) time.Duration {
	if !s.rationing() || u.contact.Session() == nil {
		return 0
	}
	s.payRation()
	bodies, files := s.rates()
	seconds := s.ration.files / files
	if s.goesFirst(u) {
		seconds = s.ration.bodies / bodies
	}
	return min(max(time.Duration(seconds*float64(time.Second))-rationBurst, 0), wire.MaxSlowDown)
}

// charge counts a transfer's chunks, and returns its wait.
func (s *Store) charge(u user, chunks int) time.Duration {
	if !s.rationing() || u.contact.Session() == nil || s.wait(u) == wire.MaxSlowDown {
		return s.wait(u)
	}
	bytes, device := chunks*wire.ChunkSize, u.contact.Link().Peer()
	if s.goesFirst(u) {
		account, _ := s.ration.allowances.Get(device)
		account.Spend(allowance, s.node.Host.Now(), bytes, allowance.Ceiling)
		s.ration.allowances.Put(device, account)
		s.ration.bodies += float64(bytes)
	} else {
		s.ration.files += float64(bytes)
	}
	s.seekSpare()
	return s.wait(u)
}

func (s *Store) shedding(u user) bool { return s.wait(u) > mostDebt || s.diskIsBehind() }

// busy is the answer to an upload that is shed.
func (s *Store) busy(u user, handle uint64) *wire.Staged {
	s.node.Counters.Refused[wire.Busy]++
	return &wire.Staged{Handle: handle, Refused: wire.Busy, Wait: max(s.wait(u), leastWait)}
}
