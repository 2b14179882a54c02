package adversary

import (
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// lieOfSlots answers a question on people's devices at once, with a true proof. It hides them all, or names one that does not exist.
func (a *liar) lieOfSlots(l *tapped, frame wire.Frame) {
	device := l.Peer()
	via, isForwarded := frame.(*wire.Forward)
	if isForwarded {
		device, frame = via.Device, via.Frame
	}
	request, isQuestion := frame.(*wire.SlotsRequest)
	if !isQuestion || !a.has(drop|withhold|tamper) {
		return
	}
	if answer := a.falseSlots(device, request); isForwarded {
		l.Link.Send(&wire.Return{Ticket: via.Ticket, Frame: answer})
	} else {
		l.Link.Send(answer)
	}
}

func (a *liar) falseSlots(device roster.Key, request *wire.SlotsRequest) *wire.Slots {
	answer := &wire.Slots{Nonce: request.Nonce, Cell: request.Cell}
	for place := 0; place < len(request.Addresses) && a.has(tamper); place++ {
		answer.Keys = append(answer.Keys, wire.SlotKey{Place: place, Slot: 2, Key: wire.KeyID{1}})
	}
	if pair := a.pairs.With(device); pair != nil {
		answer.Vouches = []wire.Vouch{{Seat: a.seat, Proof: pair.Slots(request.Addresses, answer)}}
	}
	return answer
}
