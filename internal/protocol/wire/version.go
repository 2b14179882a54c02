package wire

// The versions of this package that a link may speak. Its two ends take the newest that both know,
// so programs can be upgraded one at a time for as long as their ranges overlap.
const (
	OldestProtocol = 3
	NewestProtocol = 3
)
