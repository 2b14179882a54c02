package world

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

const datagramHeaders = 28

type probe struct{ stopped bool }

func (p *probe) Stop() { p.stopped = true }

// AnswerProbes implements host.Host.
func (p *Process) AnswerProbes(answer func([]byte) []byte) { p.answerProbe = answer }

// Probe implements host.Host.
func (p *Process) Probe(address string, datagram []byte, answered func([]byte)) host.Timer {
	asked, far := new(probe), p.world.find(address)
	p.world.Called(p.node, far)
	if p.world.WatchDatagram != nil && far != nil {
		p.world.WatchDatagram(p.node, far, datagram)
	}
	p.world.carry(p.node, far, len(datagram), func() {
		far.Do(func() {
			if far.process.answerProbe == nil {
				return
			}
			answer := far.process.answerProbe(datagram)
			if answer == nil {
				return
			}
			p.world.carry(far, p.node, len(answer), func() {
				p.After(0, func() {
					if !asked.stopped {
						answered(answer)
					}
				})
			})
		})
	})
	return asked
}

// carry takes a datagram across both nodes' radios, unless it is lost.
func (w *World) carry(from, to *Node, size int, arrive func()) {
	size += datagramHeaders
	at, lost := w.now, to == nil || from.NoDatagrams || to.NoDatagrams || from.dark || to.dark || !w.DatagramsPassBlocks && w.Blocked(from, to)
	cross := func(radio *Radio, free *time.Duration) {
		if radio.Buffer != 0 && *free > at+radio.Buffer {
			lost = true
			return
		}
		at = radio.pass(free, at, size)
		lost = lost || radio.Loss > 0 && w.Float64() < radio.Loss
	}
	if from.Radio != nil {
		cross(from.Radio, &from.Radio.upFree)
	}
	if !lost && to.Radio != nil {
		cross(to.Radio, &to.Radio.downFree)
	}
	if !lost {
		w.After(at-w.now+from.Delay+to.Delay, arrive)
	}
}

// SendDatagram sends one that a script has recorded or made. The answer, which may be nil, takes no time.
func (n *Node) SendDatagram(to *Node, datagram []byte, answered func([]byte)) {
	n.world.carry(n, to, len(datagram), func() { to.Do(func() { answered(to.process.answerProbe(datagram)) }) })
}
