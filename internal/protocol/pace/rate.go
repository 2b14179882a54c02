package pace

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// LeastRate is that of the thinnest link on which the promises hold, 2 kbit/s, in bytes a second.
const LeastRate = 250

// Transfer is the time that some bytes take at a rate. It is zero if the rate is unknown.
func Transfer(bytes, rate int) time.Duration {
	if rate <= 0 {
		return 0
	}
	return time.Duration(bytes) * time.Second / time.Duration(rate)
}

// A Rate learns how many bytes a second one direction of a link carries.
//
// An exchange's time, less the round trip, is the time of its bytes, give or take some noise. So
// each exchange gives a range of rates, and the estimate moves only as far as it must to be in it.
// A small exchange on a fast link gives a wide range, and changes nothing.
type Rate struct {
	bytesASecond int
	doubt        int // the top of the last range, if that was below the estimate
}

// Observe takes an exchange whose bytes took the time spent, give or take noise. It takes two slow
// ones in a row to lower the estimate, since one may only have lost a packet.
func (r *Rate) Observe(bytes int, spent, noise time.Duration) {
	over := func(d time.Duration) int {
		return int(min(max(float64(bytes)/max(d, time.Microsecond).Seconds(), LeastRate), wire.MaxRate))
	}
	least, most := over(max(spent, 0)+noise), over(spent-noise)
	switch {
	case least >= r.bytesASecond:
		r.bytesASecond, r.doubt = least, 0
	case most < r.bytesASecond:
		if r.doubt != 0 {
			r.bytesASecond = min(r.bytesASecond, max(most, r.doubt))
		}
		r.doubt = most
	case least > r.doubt:
		r.doubt = 0
	}
}

// Raise takes proof that the link can carry so many bytes in some time.
func (r *Rate) Raise(bytes int, took time.Duration) {
	r.bytesASecond = max(r.bytesASecond, int(time.Duration(bytes)*time.Second/took))
}

// Limit takes proof that the rate is no more than most, and reports whether the estimate was higher.
func (r *Rate) Limit(most int) (lowered bool) {
	most = max(most, LeastRate)
	lowered = r.bytesASecond > most
	r.bytesASecond = min(r.bytesASecond, most)
	return lowered
}

// BytesASecond is the estimate, or zero if nothing has been observed.
func (r *Rate) BytesASecond() int { return r.bytesASecond }
