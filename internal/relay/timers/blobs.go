package timers

import "time"

// Blobs and their claims.
const (
	// SourceReview is how long a blob may get nothing, or too little, before one more relay is asked for it.
	SourceReview = 200 * time.Millisecond
	// SourceLead is how long another relay may be ahead of a slow source before it is tried.
	SourceLead = 50 * time.Millisecond
	// SlowestWatch is the longest wait before a relay is asked again whether it has more, and SlowestTrial before one that
	// has lost a trial gets another.
	SlowestWatch, SlowestTrial = 4 * SourceReview, 16 * SourceReview
	// SourceChange is the average gap between the times that a source loses its grant to another.
	SourceChange = 5 * time.Second
	// BusySource is the least for which others are not asked beside a relay which is bringing other blobs. The most is three times as long.
	BusySource = 5 * time.Second
	// SilentSource is how long a relay may send nothing of a blob before a new offer has the request repeated.
	SilentSource = 10 * time.Second
	// SourcesIdle is how long all may bring nothing. After that the blob waits to be offered again.
	SourcesIdle = 2 * time.Minute
	// SpareReview is how often a relay that rations chunks looks at what mail leaves, and SpareQueue is the delay at
	// which that is nothing. It is below the one at which mail's windows stop growing.
	SpareReview, SpareQueue = 50 * time.Millisecond, OwnerQueue / 3
	// ChunkQueue is how long chunks may wait on a link between relays before fewer are sent at a time.
	ChunkQueue = OwnerQueue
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
