package grants

import (
	"tideline.example/driftwood/internal/endpoint/rows"
)

// Erasing a leaf takes room for the keys beside it, and nobody can delete those before they are pruned. So they get
// only a share of a disk that is filling, or they would stop all mail. Beyond that share a leaf stays, and goes with those
// that later mail skips. No key is ever dropped for room.
const (
	// rowCost is about what one row of skipped keys takes, with its two copies.
	rowCost = 2560
	// With less room than leftForOthers, one sender's keys may take as much as is left, up to largeTree.
	leftForOthers, largeTree = 16 << 20, 2048 * rowCost
	// With less room than leftForMail, all senders' keys together may take allTrees times as much as is left.
	leftForMail, allTrees = 2 << 20, 3
	// mostCounted is more rows than either bound allows.
	mostCounted = max(largeTree, allTrees*leftForMail)/rowCost + 1
)

// crowdsDisk reports whether a tree must not grow now.
func (t *Trees) crowdsDisk(name treeName) bool {
	room := t.store.Room()
	return room < leftForOthers && t.cost(name.key(rows.SkippedKeyTable)) > min(room, largeTree) ||
		room < leftForMail && t.cost([]byte{rows.SkippedKeyTable}) > allTrees*room
}

// cost is the room that the rows under a prefix take, or more than either bound. It counts them once between two prunings.
func (t *Trees) cost(prefix []byte) int64 {
	count, known := t.counts[string(prefix)]
	if !known {
		t.store.Scan(prefix, nil, func(_, _ []byte) bool {
			count++
			return count < mostCounted
		})
		t.counts[string(prefix)] = count
	}
	return int64(count) * rowCost
}

func (t *Trees) noteAdded(name treeName, added int) {
	for _, prefix := range [][]byte{name.key(rows.SkippedKeyTable), {rows.SkippedKeyTable}} {
		if count, known := t.counts[string(prefix)]; known {
			t.counts[string(prefix)] = count + added
		}
	}
}
