package timers

import "time"

// The disks, and the files of blobs.
const (
	// WastedRead is how long a link is read nothing for, after it has withdrawn a request that was being read.
	WastedRead = 10 * time.Millisecond
	// FirstRecheck is the wait before a file that has failed is read again, and StalledRecheck that for a
	// promised blob which has stopped growing. Both double, up to SlowestRecheck.
	FirstRecheck   = 100 * time.Millisecond
	StalledRecheck = time.Second
	SlowestRecheck = time.Minute
	// ShortfallReview is the least time between two fresh offers of everything, as blobs fail or come back.
	ShortfallReview = time.Second
	// LongestLook is how long a status waits for the folder of blobs to be listed.
	LongestLook = time.Second
	// ScrubRest is the pause after all files have been read.
	ScrubRest = time.Hour
	// StalledSync is how long receipts wait for a sync before senders are told that they may go on.
	StalledSync = time.Second / 4
	// HungDisk is how long a disk may take over one job before the relay says that it fails.
	HungDisk = 20 * time.Second
	// RoomMeasure is how long a measure of the folder's room stands.
	RoomMeasure = 100 * time.Millisecond
	// Booking is how long room stays booked for a copy that does not grow.
	Booking = 30 * time.Second
	// Cramped is how long a relay that has lacked the room for a blob says so, and Clearing is the
	// least time between two attempts to make some.
	Cramped  = time.Minute
	Clearing = time.Second
)
