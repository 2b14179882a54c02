package receive

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/wire"
)

type owedAck struct {
	path    *links.Path
	segment *inSegment
}

// oweAck acknowledges once what is counted so far is on disk.
func (in *Inbox) oweAck(p *links.Path, seg *inSegment) {
	owed := owedAck{p, seg}
	if !in.owes[owed] {
		if in.owes == nil {
			in.owes = make(map[owedAck]bool)
		}
		in.owes[owed] = true
		in.acks = append(in.acks, owed)
	}
	in.commit()
}

// oweAckAtHome acknowledges a segment at every owner.
func (in *Inbox) oweAckAtHome(id wire.SegmentID) {
	for _, p := range slices.Clone(in.links.Ranked()) {
		if seg := in.segmentOf(id, nil); seg != nil && p.AtHome() {
			in.oweAck(p, seg)
		}
	}
}

// commit keeps one sync under way, and lets what comes meanwhile share the next.
func (in *Inbox) commit() {
	if in.committing || len(in.acks) == 0 && len(in.events) == 0 {
		return
	}
	acks, events, written, began := in.acks, in.events, in.counts.Inbox(), in.env.Now()
	counts, tallies := make([]int, len(acks)), make([]*wire.Tally, len(acks))
	for i, owed := range acks {
		counts[i], tallies[i] = owed.segment.count, owed.segment.tally()
	}
	in.committing, in.acks, in.events = true, nil, nil
	clear(in.owes)
	if in.taken != in.stamped {
		in.stamped = in.taken
		in.hooks.Committing()
	}
	in.env.Store.Sync(func() {
		in.committing, in.synced = false, written
		in.links.Budget().ObserveCommit(in.env.Now() - began)
		var stamped []*links.Path
		for i, owed := range acks {
			frame := &wire.OldAcknowledge{Ack: wire.Ack{Segment: owed.segment.id, Acked: counts[i], Token: owed.segment.token(counts[i])}, Tally: tallies[i]}
			if !slices.Contains(stamped, owed.path) {
				frame.Stamp, stamped = in.hooks.Stamp(), append(stamped, owed.path)
			}
			owed.path.Send(frame)
		}
		for _, event := range events {
			in.env.Notify(event)
		}
		in.links.TellPreference()
		in.commit()
	})
}
