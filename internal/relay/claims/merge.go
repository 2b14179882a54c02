package claims

import "tideline.example/driftwood/internal/protocol/record"

// Promises reports whether a stored claim, which may be nil, has been held. It is for a relay that joins two stores.
func Promises(row []byte) bool {
	var c claim
	if row != nil {
		record.Read(row, &c)
	}
	return c.promised()
}
