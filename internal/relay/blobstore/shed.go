package blobstore

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// While this relay is overloaded, all its devices' chunks share a small ration. It is not zero, since texts
// may wait behind a large body. Chunks between relays are not rationed: they finish work that was admitted.
//
// Chunks that overdraw the ration are still taken, because they may have cost a thin link many seconds.
// Their device is told how long to wait before it sends more. Only when that wait passes mostDebt are
// chunks and requests turned down unread.

// overloadShare costs a relay about a fiftieth of a core.
var overloadShare = pace.Share{OneIn: 1, Ceiling: 1 << 20, Burst: time.Second / 4}

const (
	mostDebt  = 4 * time.Second // two full windows, since a device sends one more before a second relay has it wait
	leastWait = time.Second     // for an upload that is turned down
)

func (s *Store) rationing() bool { return s.node.CellOverloaded() || s.node.DiskIsBehind() }

// wait is how long devices should send and ask for nothing more.
func (s *Store) wait() time.Duration {
	if !s.rationing() {
		return 0
	}
	return min(s.ration.Wait(overloadShare, s.node.Host.Now()), wire.MaxSlowDown)
}

// charge counts a device's chunks, and returns its wait.
func (s *Store) charge(chunks int) time.Duration {
	if s.rationing() && s.wait() < wire.MaxSlowDown {
		s.ration.Spend(overloadShare, s.node.Host.Now(), chunks*wire.ChunkSize, overloadShare.Ceiling)
	}
	return s.wait()
}

func (s *Store) shedding() bool { return s.wait() > mostDebt || s.diskIsBehind() }

// busy is the answer to an upload that is shed.
func (s *Store) busy(handle uint64) *wire.Staged {
	s.node.Counters.Refused[wire.Busy]++
	return &wire.Staged{Handle: handle, Refused: wire.Busy, Wait: max(s.wait(), leastWait)}
}
