package shape

import "sync/atomic"

// mostVisits is how many of a process's datagrams and dials to other cells' relays may be under way. Any more are lost. So
// many are under way only if something ahead is dropping most of them, and they are enough to keep that full.
const mostVisits = 4000

var visits atomic.Int64

func endVisit() { visits.Add(-1) }

// Blocks reports whether traffic with an address vanishes just now.
func (l *Link) Blocks(address string) bool { return l.current().blocks(address) }

// Outlet is a live.Outlet. It counts a packet that is lost as Dial and a datagram's Write would.
func (l *Link) Outlet(address string, datagram int) (over func(), leaves bool) {
	if !l.Blocks(address) {
		if visits.Add(1) <= mostVisits {
			return endVisit, true
		}
		endVisit()
	}
	if datagram > 0 {
		l.Meter.wrote(datagram)
	} else {
		l.touch(address)
		l.Meter.lostPacket()
	}
	return nil, false
}
