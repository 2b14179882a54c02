package timers

import "time"

// Pouches.
const (
	// Visit is how long a pouch's link lasts, so that the recipients who are online can acknowledge its letters.
	Visit = 10 * time.Second
	// QuietVisit ends it sooner, if no ack is awaited and nothing has come for so long.
	QuietVisit = time.Second
	// VisitBlobs is how long a reply waits for the disk to give more of its blobs.
	VisitBlobs = 5 * time.Second
)
