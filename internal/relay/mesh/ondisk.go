package mesh

import "tideline.example/driftwood/internal/protocol/wire"

// mostOnDisk bounds the answers that wait for the disk, which may fail for hours while requests go on coming.
var mostOnDisk = [pools]int{strangersPool: 1 << 12, knownPool: 1 << 17}

// AnswerOnDisk sends an answer once all that it describes is synced. A link whose answer cannot wait is closed.
func (m *Mesh) AnswerOnDisk(c *Contact, answer wire.Frame) {
	if !m.onDisk(c.pool(), func() { c.link.Send(answer) }) {
		m.HangUp(c)
	}
}

// AnswerRoundOnDisk is AnswerOnDisk for the requests of a peer's round, which tells its answers apart by their order.
func (m *Mesh) AnswerRoundOnDisk(c *Contact, answer wire.Frame) {
	c.roundAnswers++
	if !m.onDisk(c.pool(), func() { c.roundAnswers--; c.link.Send(answer) }) {
		m.HangUp(c)
	}
}

// AnswerRoundNow does not wait for the disk. If an earlier answer still does, it closes the link, and the peer starts again.
func (m *Mesh) AnswerRoundNow(c *Contact, answer wire.Frame) {
	if c.roundAnswers > 0 {
		m.HangUp(c)
		return
	}
	c.link.Send(answer)
}

// ReceiptOnDisk is the store's Sync for a receipt or an ack. It reports false if it drops that, since the sender asks again.
func (m *Mesh) ReceiptOnDisk(give func()) (queued bool) { return m.onDisk(knownPool, give) }

func (m *Mesh) onDisk(p pool, answer func()) bool {
	if m.chores.onDisk[p] >= mostOnDisk[p] {
		return false
	}
	m.chores.onDisk[p]++
	m.node.Store.Sync(func() {
		m.chores.onDisk[p]--
		answer()
	})
	return true
}
