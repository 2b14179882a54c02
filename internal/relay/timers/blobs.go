package timers

import "time"

// Blobs and their claims.
const (
	// SourceReview is how long a blob may get nothing, or too little, before one more relay is asked for it.
	SourceReview = 200 * time.Millisecond
	// BusySource is the least for which that is put off for a relay which is bringing other blobs. The most is three times as long.
	BusySource = 5 * time.Second
	// SilentSource is how long a relay may send nothing of a blob before a new offer has the request repeated.
	SilentSource = 10 * time.Second
	// SourcesIdle is how long all may bring nothing. After that the blob waits to be offered again.
	SourcesIdle = 2 * time.Minute
	// SpareReview is how often a relay that rations chunks looks at what mail leaves, and SpareQueue is the delay at
	// which that is nothing. It is below the one at which mail's windows stop growing.
	SpareReview, SpareQueue = 50 * time.Millisecond, OwnerQueue / 3
	// CrowdedLink is the wait for a link that has no room for more chunks.
	CrowdedLink = 2 * time.Millisecond
	// StagedWhole and StagedPart are how long a staged copy that nobody adds to is kept.
	StagedWhole = 10 * time.Minute
	StagedPart  = 24 * time.Hour
	// AdmittedLife is how long a claim that is not held outlasts its last offer.
	AdmittedLife = 72 * time.Hour
	// CarriedLife is the same for one that came in a pouch.
	CarriedLife = 30 * 24 * time.Hour
	// LentLife is how long room stays lent after the recipient has stopped asking.
	LentLife = 20 * time.Second
	// FirstClaimNotice is how long a recipient has to acknowledge a claim before it is reminded.
	FirstClaimNotice = 3 * time.Second
	// SlowestClaimNotice is the longest wait between reminders.
	SlowestClaimNotice = time.Hour
)
