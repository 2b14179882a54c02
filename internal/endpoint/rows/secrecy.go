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

	// SecretsMarkTable has one row. The tables from SeedTable up to it are also kept outside the store.
	SecretsMarkTable = 0xdf
)
