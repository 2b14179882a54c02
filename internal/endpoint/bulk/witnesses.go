package bulk

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
)

// The other home relays copy a blob from its entry, and are its witnesses. They expose an entry that keeps it to itself, and
// let the upload go on from where it was after a fault. But they add two copies to the owners' three, on the two links that
// their cell needs most. So one that is overloaded may abstain, for as long as the upload could soon be done again.

// These bound what only the entry has: its bytes, and the time that the link would need for them.
const mostUnwitnessed, mostAtRisk = 2 << 20, 10 * time.Second

func (x *Uploader) mayAbstain(u *upload) bool {
	atRisk := pace.Transfer(int(u.blob.Bytes(u.acked)), max(x.links.Budget().Rate(), x.window.FullRate()))
	return !u.insists && u.blob.Size <= mostUnwitnessed && atRisk <= mostAtRisk
}

// unwitnessed reports whether another entry might have to begin again.
func (u *upload) unwitnessed() bool {
	return slices.ContainsFunc(u.ports, func(p *port) bool { return p.abstains })
}

// callWitnesses asks the home relays that have not been asked yet to copy from the entry, and those that may no longer abstain.
func (x *Uploader) callWitnesses(u *upload) {
	const mostPorts = 8 // however often links come and go
	for _, path := range x.links.Ranked() {
		p := u.portOn(path)
		if p == nil && path.AtHome() && len(u.ports) < mostPorts || p != nil && p.abstains && p.optional && !x.mayAbstain(u) {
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
