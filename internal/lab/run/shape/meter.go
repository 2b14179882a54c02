package shape

import (
	"sync/atomic"
	"time"
)

// RadioTail is how long a phone's radio stays awake after a packet.
const RadioTail = 5 * time.Second

// HeaderBytes is what IPv4 and TCP, with timestamps, add to each packet.
const HeaderBytes = 52

// A Meter counts a link's traffic. It holds no pointer, so it can live in a mapped file and
// outlast its process. A nil Meter counts nothing.
type Meter struct {
	Up, Down atomic.Uint64 // bytes written and read
	Packets  atomic.Uint64 // both ways, as the kernel counts them, and lost SYNs
	Wakeups  atomic.Uint64 // times that traffic followed more than RadioTail of silence
	last     atomic.Int64
}

// Reset forgets the traffic so far.
func (m *Meter) Reset() {
	for _, count := range []*atomic.Uint64{&m.Up, &m.Down, &m.Packets, &m.Wakeups} {
		count.Store(0)
	}
}

func (m *Meter) wrote(n int) {
	if m != nil && n > 0 {
		m.Up.Add(uint64(n))
		m.wake()
	}
}

func (m *Meter) read(n int) {
	if m != nil && n > 0 {
		m.Down.Add(uint64(n))
		m.wake()
	}
}

func (m *Meter) lostPacket() {
	if m != nil {
		m.Packets.Add(1)
		m.wake()
	}
}

func (m *Meter) wake() {
	if m == nil {
		return
	}
	if now := time.Now().UnixNano(); now-m.last.Swap(now) > int64(RadioTail) {
		m.Wakeups.Add(1)
	}
}
