package node

// CarriedTicket is set in the ticket of a pouch's session.
const CarriedTicket = 1 << 48

// IsCarried reports whether the way back leads only to a pouch, which may be a replay.
func (o Origin) IsCarried() bool { return (o.Ticket>>1)&CarriedTicket != 0 }
