package rows

// The tables of package grants. A tree is named by a keyed hash of its sender's key.
const (
	GrantTable      = 0xd8 // name of a recipient
	OwedAskTable    = 0xd9 // when it is due, and that name
	OwedGrantTable  = 0xda // name of a sender
	SeedTable       = 0xdb // last leaf of a span of the trees' roots
	TreeTable       = 0xdc // tree; it holds the leaves above the highest that is used
	SkippedKeyTable = 0xdd // tree, and last leaf of a span below that
	CalendarTable   = 0xde // one row
)

// OvertakenMark ends the key of a skipped span that a known letter may still need.
const OvertakenMark = 1

// IsOvertakenSpan reports whether a key bears that mark.
func IsOvertakenSpan(key []byte) bool {
	const unmarked = 1 + 8 + 16 // the table, the tree and the leaf
	return key[0] == SkippedKeyTable && len(key) > unmarked
}
