package endpoint

import "time"

// A mark comes by itself, unless a relay fails on its way back. So the sender also asks: at
// doubling intervals for good, and with each keep-alive while the mail is new.
const (
	firstPoll   = 4 * time.Second
	slowestPoll = 6 * time.Hour

	eagerPolls  = 40 // about a quarter of an hour
	pollsAtOnce = 8  // bounds what a dispatcher with many absent recipients spends
)

// pollEagerly takes the threads in turn, while the radio is awake anyway.
func (e *Endpoint) pollEagerly(p *path) {
	if len(e.active) == 0 || !e.mayUpload() {
		return
	}
	for looked, polled := 0, 0; looked < len(e.active) && polled < pollsAtOnce; looked++ {
		e.pollTurn++
		t := e.active[e.pollTurn%len(e.active)]
		waitsForMark := t.card != nil && t.polls > 0 && t.confirmed()+1 >= t.next && t.delivered+1 < t.next
		if waitsForMark && t.eagerPolls < eagerPolls && e.host.Now()-t.offeredAt >= firstPoll {
			t.eagerPolls++
			polled++
			e.offer(t, p, t.delivered)
		}
	}
}
