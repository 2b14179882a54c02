package boltfile

// Losses are the rows that damage has kept from being copied.
type Losses struct {
	Keys    [][]byte
	Unnamed bool // there are others
}
