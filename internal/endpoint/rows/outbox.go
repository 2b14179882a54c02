package rows

// The outbox's tables of mail that is under way. Package outbox declares their rows.
const (
	WaitingTable   = 0x80 // position of a message that is not delivered
	SealedTable    = 0x81 // the same; it holds the message's letter
	AddresseeTable = 0x82 // name of a recipient
)
