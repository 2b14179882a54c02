package outbox

import (
	"cmp"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

// What a person has of a message is what her devices have together. Each delivery is stored in the row of that device's
// message, and passes into the lead when that row is erased. So only reopen, which sends the message again, takes one back.

// reachOf is what one message of a send has brought about.
func (o *Outbox) reachOf(pos uint64, row *rows.Message) rows.Reach {
	if row.IsOwnCopy() || row.Superseded || !o.isDelivered(pos, row) {
		return rows.Reach{}
	}
	return rows.Reach{Reached: true, Whole: row.Skipped == 0 && o.env.Store.Get(keptKey(row.Peer, pos)) == nil, Lacks: row.Skipped}
}

// reach is what a lead and all its copies have brought about.
func (o *Outbox) reach(pos uint64, lead *rows.Message) rows.Reach {
	reach := lead.Gone
	for _, e := range o.family(pos, lead) {
		reach = reach.With(o.reachOf(e.pos, &e.Message))
	}
	return reach
}

// HasReached reports whether one of its recipient's devices has a message.
func (o *Outbox) HasReached(pos uint64, lead *rows.Message) bool {
	return lead.Delivered || o.reach(pos, lead).Reached
}

// bequeath comes before a copy's row is erased.
func (o *Outbox) bequeath(pos uint64, row *rows.Message) {
	if row.Lead == 0 {
		return
	}
	lead, found := o.rowAt(row.Lead)
	if reach := o.reachOf(pos, row); found && reach.Reached {
		lead.Gone = lead.Gone.With(reach)
		o.putRow(row.Lead, &lead)
	}
}

// describeRow describes a message of the outbox as users see it. A lead is delivered once any of its recipient's devices has it,
// and saved once the copy for each that counts is.
func (o *Outbox) describeRow(pos uint64, row *rows.Message) report.Outgoing {
	sent := o.describeOne(pos, row)
	if len(row.Copies) == 0 && !row.Gone.Reached {
		return o.markUnsaved(sent, row, nil)
	}
	var counted []report.Outgoing
	for _, e := range o.family(pos, row) {
		one := o.describeOne(e.pos, &e.Message)
		if e.Superseded {
			one.State = report.Cancelled
		}
		sent.Copies = append(sent.Copies, report.Copy{Device: e.Peer, Own: e.IsOwnCopy(), State: one.State, Reason: one.Reason})
		if !e.IsOwnCopy() && (one.State == report.Delivered || (one.State != report.Cancelled && o.parts.People.Counts(e.Peer))) {
			counted = append(counted, one)
		}
	}
	if row.Gone.Reached {
		gone := *row
		gone.Cancelled, gone.Lost, gone.Skipped = false, false, row.Gone.Lacks
		counted = append(counted, gone.Outgoing(pos, report.Delivered))
	}
	for _, state := range []report.State{report.Delivered, report.Queued, report.Abandoned, report.Saved} {
		if at := slices.IndexFunc(counted, func(one report.Outgoing) bool { return one.State == state }); at >= 0 {
			one := counted[at]
			sent.State, sent.Reason, sent.OldReason, sent.NoDevice = one.State, one.Reason, one.OldReason, one.NoDevice && len(counted) == 1
			sent.Where, sent.Attachments, sent.Unreadable = one.Where, joinFiles(one.Attachments, counted), one.Unreadable
			break
		}
	}
	return o.markUnsaved(sent, row, counted)
}

// joinFiles shows a file as complete if any device has it, and as lost only if none can get it any more.
func joinFiles(files []report.Attachment, devices []report.Outgoing) []report.Attachment {
	files = slices.Clone(files)
	for _, one := range devices {
		for i, other := range one.Attachments[:min(len(one.Attachments), len(files))] {
			if other.State == report.Complete || (files[i].State == report.Lost && one.State != report.Abandoned) {
				files[i] = other
			}
		}
	}
	return files
}

// followDelivery follows a message that one of its recipient's devices has. Its life starts, and it need no longer wait for a revoked one.
func (o *Outbox) followDelivery(pos uint64, row *rows.Message) {
	if !row.Delivered || row.Superseded || row.IsOwnCopy() || (row.Lead == 0 && row.Copies == nil) {
		return
	}
	pos = cmp.Or(row.Lead, pos)
	lead, found := o.rowAt(pos)
	started := found && o.startLife(pos, &lead)
	if started {
		o.putRow(pos, &lead)
		o.parts.Index.Changed(lead.Conversation())
	}
	// A delivery without some file has started the life of her own message only.
	lacksFiles := func(e entry) bool { return e.Skipped != 0 }
	if lead.Post != noPost && o.isWhole(row) && (started || lead.Gone.Lacks != 0 || slices.ContainsFunc(o.family(pos, &lead), lacksFiles)) {
		o.startLivesOf(lead.Post)
	}
	for _, at := range append(lead.Copies, pos) {
		if m := o.waiting[at]; m != nil && m.stream.has(m) && o.parts.People.Retired(m.row.Peer) {
			o.env.Host.After(0, func() { o.supersede(m) }) // the stream that has ended this one may be in use
		}
	}
}
