package bulk

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A relay stages only so much for a sender, and a new blob pushes out one that owners may still be fetching. So
// an upload does not begin while it would do that.

const (
	// Large blobs leave room for small ones, which may be the bodies of texts.
	mostStagedLarge = 2 * wire.MaxBlob
	smallBlob       = 64 << 10

	// A whole blob holds others up only while its owners answer, and no longer than a relay keeps it.
	silentOwners = 90 * time.Second
	stageLife    = 10 * time.Minute
	stagesReview = 5 * time.Second
)

// A load is what the relays stage, and owners need.
type load struct {
	blobs int
	bytes int64
}

// count comes when an upload may have become part of the load.
func (x *Uploader) count(u *upload) {
	if !u.counted {
		u.counted, x.staged = true, append(x.staged, u)
	}
}

// stagedLoad also forgets the uploads that are no longer part of it.
func (x *Uploader) stagedLoad() (l load) {
	now := x.env.Now()
	x.staged = slices.DeleteFunc(x.staged, func(u *upload) bool {
		needed := u.whole() && now < min(u.neededAt+silentOwners, u.wholeAt+stageLife) || !u.whole() && u.entry != nil
		if u.counted = needed && x.uploads[u.blob] == u; u.counted {
			l.blobs, l.bytes = l.blobs+1, l.bytes+u.blob.Size
		}
		return !u.counted
	})
	return l
}

func (l load) takes(b wire.Blob) bool {
	total := l.bytes + b.Size
	return l.blobs < wire.MaxStages && (total <= mostStagedLarge || b.Size <= smallBlob && total <= wire.MaxStagedBytes)
}
