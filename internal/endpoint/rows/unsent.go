package rows

// The tables of package unsent. A row of each is named by the id of a conversation and a message's key.
const (
	UnsentTable     = 0xb0
	UnsentTextTable = 0xb1
)
