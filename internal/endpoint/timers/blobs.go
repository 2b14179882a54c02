package timers

import "time"

// Attachments and large bodies.
const (
	// ShowProgress is the shortest time between two events for one blob's progress.
	ShowProgress = 250 * time.Millisecond
	// LostAfter is how long relays keep an upload that was never saved.
	LostAfter = 72 * time.Hour
	// LostInCampAfter is how long a device waits for a file whose text came from nearby.
	LostInCampAfter = 30 * 24 * time.Hour
	// BetweenSteps is the pause in a walk through all awaited files, in which other work is done.
	BetweenSteps = 50 * time.Millisecond
	// A device that went back asks again about the files that its owners lack, after FirstClaimCheck and ever more slowly.
	FirstClaimCheck, SlowestClaimCheck = 30 * time.Second, 10 * time.Minute
	// DamagedPatience is how long owners may lack a blob that they once had, and that its sender can no longer
	// read. Each start counts it afresh, so it must fit a phone's wake.
	DamagedPatience = 5 * time.Second
	// UnclaimedBody is how long part of a body is kept once no more of it comes. Relays have dropped theirs by then.
	UnclaimedBody = LostAfter + 24*time.Hour
	// SameBody is how long a large body's blob is remembered, in case it is sent to another name.
	SameBody = 10 * time.Second
	// OwnersFetch is how long owners may take to fetch and sync a staged blob, beyond its bytes' time.
	OwnersFetch = 500 * time.Millisecond
)
