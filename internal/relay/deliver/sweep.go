package deliver

import (
	"slices"
	"strings"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// sweeps go on with the passes through all of a feed's streams, one for each cause. A desk may have a stream from everybody.
type sweeps struct{ start, promotion, fasterLink, roster host.Alarm }

func (s *sweeps) stop() {
	for _, alarm := range []*host.Alarm{&s.start, &s.promotion, &s.fasterLink, &s.roster} {
		alarm.Stop()
	}
}

// sweep visits the first streams at once and the rest in later turns, and pushes what it can after each step.
func (f *Feed) sweep(next *host.Alarm, visit func(*stream)) { f.sweepFrom("", next, visit) }

func (f *Feed) sweepFrom(name string, next *host.Alarm, visit func(*stream)) {
	queues := f.mailbox.Queues()
	at, _ := slices.BinarySearchFunc(queues, name, func(q *mailbox.Queue, name string) int { return strings.Compare(q.From(), name) })
	end := min(at+int(pace.LooksATurn), len(queues))
	if next.Stop(); end < len(queues) {
		rest := queues[end].From()
		next.Set(f.host, f.host.Now()+timers.Breather, func() { f.sweepFrom(rest, next, visit) })
	}
	for _, q := range queues[at:end] {
		visit(f.stream(q))
	}
	f.pump()
}
