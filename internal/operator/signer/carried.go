package signer

import (
	"fmt"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/roster"
)

// Each roster builds on the last that was signed, published or not. So a draft may be the first to bring an
// earlier change to the network, such as a wrong burn whose file was thrown away.

// publishedSuffix marks a version that catch-up was shown as the published one.
const publishedSuffix = ".published"

func (l log) notePublished(version uint64) error {
	return durable.WriteFile(filepath.Join(string(l), fmt.Sprintf("%012d%s", version, publishedSuffix)), nil, 0o600)
}

// carried lists the changes in the log that are not known to be published, the oldest first. Those from over a roster's longest
// life before the last are left out: the network has needed a later roster since, which had them.
func (d *drafter) carried() (changes []string) {
	if d.last == nil || d.log == "" {
		return nil
	}
	marked, _ := d.log.numbered(publishedSuffix) // without the marks it only says more
	published := slices.Max(append(marked, 0))
	for later := d.last.Roster; later.Version > published && d.last.Roster.Issued.Sub(later.Issued) <= d.head.MaxLife; {
		earlier := d.log.lastBefore(later.Version)
		if earlier == nil {
			break
		}
		var own []string
		for _, change := range later.Changes(earlier) {
			own = append(own, fmt.Sprintf("version %d: %s", later.Version, change))
		}
		changes, later = append(own, changes...), earlier
	}
	return changes
}

// lastBefore returns the newest roster below a version that can be read, or nil.
func (l log) lastBefore(version uint64) *roster.Roster {
	versions, _ := l.versions()
	below, _ := slices.BinarySearch(versions, version)
	for _, earlier := range slices.Backward(versions[:below]) {
		if b, err := l.read(earlier); err == nil {
			return b.Roster
		}
	}
	return nil
}
