package roster

import "math"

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
