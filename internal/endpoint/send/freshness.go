package send

// Freshness is what sending needs to know of the roster's standing.
type Freshness interface {
	// Vouched reports whether receipts may be counted (rule 7).
	Vouched() bool
	// Searched reports whether mail may be called saved on them (rule 7). If not, CountReceipts follows once it may.
	// Nothing that lets mail leave should wait for it, since a phone's wake may end sooner.
	Searched() bool
	// MayUpload reports whether letters may leave (P4).
	MayUpload() bool
}
