package links

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func TestAnAckIsRepeatedOnAPathOnlyOnceItMayHaveLeftTheLink(t *testing.T) {
	r, a, b, _ := atHome(t)
	r.keep(20*second, r.ranked...)
	ack, other := &wire.Acknowledge{Answer: wire.Answer{Sig: wire.Signature{1}}}, &wire.Acknowledge{Answer: wire.Answer{Sig: wire.Signature{2}}}
	sent := func(p *Path) int { return len(envtest.Sent[*wire.Acknowledge](linkOf(p))) }
	for _, f := range []wire.Frame{ack, ack, other} {
		a.Send(f)
	}
	b.Send(ack)
	r.Expect(sent(a) == 2 && sent(b) == 1, "%d and %d were sent", sent(a), sent(b))
	r.keep(3*second, r.ranked...)
	a.Send(ack)
	r.Expect(sent(a) == 3, "it is never repeated")
}
