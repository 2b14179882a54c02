package rows

// The tables of package grants. A tree is named by a keyed hash of its sender's key.
const (
	GrantTable      = 0xe8 // name of a recipient
	OwedAskTable    = 0xe9 // when it is due, and that name
	OwedGrantTable  = 0xea // name of a sender
	SeedTable       = 0xeb // last leaf of a span of the trees' roots
	TreeTable       = 0xec // tree; it holds the leaves above the highest that is used
	SkippedKeyTable = 0xed // tree, and last leaf of a span below that
	CalendarTable   = 0xee // one row
)
