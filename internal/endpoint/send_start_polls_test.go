package endpoint_test

import (
	"fmt"
	"testing"

	"tideline.example/driftwood/internal/testkit/sim"
)

// The newest mail is asked about first, and this ack is of the oldest.
func TestARestartedSenderSoonLearnsOfOneDeliveryAmongManyThatWait(t *testing.T) {
	const away = 400
	n, from, to := sim.Script(t, sim.Config{Cells: 2})
	to.Kill()
	mail := []*sim.Message{from.Send(to, 100)}
	for i := range away {
		d := n.NewDevice(fmt.Sprint("away", i), 1)
		n.PublishCards(d.Card)
		mail = append(mail, from.Send(d, 100))
	}
	n.AwaitSaved(2*minute, mail...)
	from.Kill()
	to.Start()
	n.AwaitReceived(minute, mail[0])
	from.Start()
	n.Await("word of the delivery", 40*second, func() bool { return mail[0].Delivered })
}
