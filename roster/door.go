package roster

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// UsualInnerDoor is a new network's Roster.InnerDoor. It puts the inner door of port 443 at 8443.
const UsualInnerDoor = 8000

const innerDoorLine = "inner-door"

// InnerPort returns the port of the inner door that belongs to an outer one, or 0 if there is none.
func InnerPort(outer, innerDoor uint16) uint16 {
	if innerDoor == 0 || outer > math.MaxUint16-innerDoor {
		return 0
	}
	return outer + innerDoor
}

// InnerDoorTaker returns the relay, if any, whose own address is where another's inner door of a port would be.
func (r *Roster) InnerDoorTaker(of Key, inner uint16) *Relay {
	cell, seat, seated := r.Find(of)
	if !seated || inner == 0 {
		return nil
	}
	for _, address := range r.Cells[cell].Relays[seat].Addresses {
		door := fmt.Sprint(address[:strings.LastIndex(address, ":")+1], inner)
		for c := range r.Cells {
			for i := range r.Cells[c].Relays {
				if other := &r.Cells[c].Relays[i]; other.Key != of && slices.Contains(other.Addresses, door) {
					return other
				}
			}
		}
	}
	return nil
}
