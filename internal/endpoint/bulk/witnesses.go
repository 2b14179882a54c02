package bulk

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The other home relays copy a blob from its entry, and are its witnesses. They expose an entry that keeps it to itself, and
// let the upload go on from where it was after a fault. But they add two copies to the three of the owners, which is a poor
// price for a blob that the link can soon send again. So they are called only once that has ceased to be true, or anything
// has gone wrong. If they are overloaded they may even then abstain, unless the link needs long for the blob.

const (
	mostUnwitnessed = 1 << 20 // bytes

	// These are times that the link would need: for what it has sent, and for the whole blob.
	mostAlone    = time.Second
	mostOptional = 20 * time.Second
)

func (x *Uploader) linkTime(bytes int64) time.Duration {
	return pace.Transfer(int(bytes), max(x.links.Budget().Rate(), x.window.FullRate()))
}

func (x *Uploader) goesAlone(u *upload) bool {
	return !u.troubled && u.blob.Size <= mostUnwitnessed && x.linkTime(u.blob.Bytes(u.acked)) <= mostAlone
}

func (x *Uploader) mayAbstain(u *upload) bool {
	return u.blob.Size <= mostUnwitnessed && x.linkTime(u.blob.Size) <= mostOptional
}

// callWitnesses asks the home relays that have not been asked yet to copy from the entry.
func (x *Uploader) callWitnesses(u *upload) {
	const mostPorts = 8 // however often links come and go
	if x.goesAlone(u) {
		return
	}
	for _, path := range x.links.Ranked() {
		if path.AtHome() && len(u.ports) < mostPorts && u.portOn(path) == nil {
			x.open(u, path, u.entry.path)
		}
	}
}

// witnessed is how much of what the entry says that it has can be believed.
func (x *Uploader) witnessed(u *upload) int {
	const mostMisers = 2 // or else the cellmates are cut apart
	witnesses, have := 0, 0
	for _, p := range u.ports {
		if p != u.entry && p.answered && !p.refused && !p.abstains && !p.path.Closed() {
			witnesses, have = witnesses+1, max(have, p.have)
		}
	}
	if witnesses < 2 || u.misers >= mostMisers || have == u.blob.Chunks() {
		return u.entry.have
	}
	ahead := wire.StagedEvery
	if x.window.Crowded() {
		ahead *= 6 // their reports get lost for seconds too
	}
	return min(u.entry.have, have+ahead, u.blob.Chunks()-1)
}
