package live

import (
	"encoding/binary"
	"errors"
	"net"
	"time"
)

var errIdleFrames = errors.New("the peer sent too many WebSocket frames with little or nothing in them")

const (
	// A frame's cost is in bytes of data, of which the least TLS record has more.
	frameCost = 16
	// mostFrameDebt allows for a few pings, and for the scraps that a proxy makes of larger messages.
	mostFrameDebt = 8 * frameCost
	// idleFrameGap is how often a frame may come that pays for nothing.
	idleFrameGap = time.Second / 2
)

// A frameGuard ends a WebSocket whose frames bring too little. The library handles pings and empty
// messages out of sight, so their cost is in no link's share. The guard only follows the frames' lengths.
type frameGuard struct {
	net.Conn

	header    [14]byte
	headerLen int
	payload   uint64 // what is left of the frame's

	debt   int
	paidAt time.Duration
}

func (g *frameGuard) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0 && g.debt <= mostFrameDebt; {
		if g.payload > 0 {
			skipped := min(g.payload, uint64(len(rest)))
			g.payload, rest = g.payload-skipped, rest[skipped:]
			continue
		}
		g.header[g.headerLen], g.headerLen, rest = rest[0], g.headerLen+1, rest[1:]
		if length, whole := frameLength(g.header[:g.headerLen]); whole {
			g.payload, g.headerLen = length, 0
			g.charge(length)
		}
	}
	if g.debt > mostFrameDebt {
		return 0, errIdleFrames
	}
	return n, err
}

func (g *frameGuard) charge(length uint64) {
	const controlBit = 0x08
	if gaps := (elapsed() - g.paidAt) / idleFrameGap; gaps > 0 {
		g.debt, g.paidAt = max(g.debt-int(min(gaps, mostFrameDebt))*frameCost, 0), elapsed()
	}
	switch {
	case g.header[0]&controlBit != 0:
		g.debt += frameCost
	case length < frameCost:
		g.debt += frameCost - int(length)
	default: // a large one pays for a scrap
		g.debt = max(g.debt-int(min(length/64, frameCost)), 0)
	}
}

// frameLength reads a frame's header (RFC 6455, section 5.2), once all of it is there.
func frameLength(header []byte) (length uint64, whole bool) {
	if len(header) < 2 {
		return 0, false
	}
	length = uint64(header[1] & 0x7f)
	size := 2 + 4*int(header[1]>>7)
	switch {
	case length == 126 && len(header) == size+2:
		return uint64(binary.BigEndian.Uint16(header[2:])), true
	case length == 127 && len(header) == size+8:
		return binary.BigEndian.Uint64(header[2:]), true
	}
	return length, length < 126 && len(header) == size
}
