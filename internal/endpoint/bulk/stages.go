package bulk

import (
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

func (x *Uploader) stagedLoad() (l load) {
	now := x.env.Now()
	for _, u := range x.uploads {
		if u.whole() && now < min(u.neededAt+silentOwners, u.wholeAt+stageLife) || !u.whole() && u.entry != nil {
			l.blobs, l.bytes = l.blobs+1, l.bytes+u.blob.Size
		}
	}
	return l
}

func (l load) takes(b wire.Blob) bool {
	total := l.bytes + b.Size
	return l.blobs < wire.MaxStages && (total <= mostStagedLarge || b.Size <= smallBlob && total <= wire.MaxStagedBytes)
}
