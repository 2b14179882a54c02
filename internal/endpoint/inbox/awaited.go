package inbox

import (
	"maps"
	"slices"

	"tideline.example/driftwood/internal/endpoint/fetch"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// An Awaited is a message in a former phone's backup whose files had yet to come. Its letter is gone, so only the backup has their keys.
// That phone may have fetched them since, so the message is taken only if the owners still give one of them.
type Awaited struct {
	message rows.Message
	sender  roster.Key
	reached correspondent         // how far that name's mail had come in the backup
	files   []blob.Secret         // that the owners may have; the first is being asked for
	fetched []wire.Blob           // the others
	claims  map[wire.Blob]wire.ID // as the backup had them
	asked   bool
}

// ReadAwaited reads such messages from a store.
func ReadAwaited(store host.Store) (all []*Awaited) {
	waiting, owed := fetch.Waiting(store), make(map[wire.ID]map[wire.Blob]wire.ID)
	for claim, b := range fetch.Owed(store) {
		if owed[claim.Message] == nil {
			owed[claim.Message] = make(map[wire.Blob]wire.ID)
		}
		owed[claim.Message][b] = claim.ID
	}
	for _, pos := range slices.Sorted(maps.Keys(waiting)) {
		a := new(Awaited)
		if !record.Get(store, rows.PositionKey(rows.InboxTable, pos), &a.message) {
			continue
		}
		for _, file := range a.message.Fields.Attachments() {
			if slices.Contains(waiting[pos], file.Blob) {
				a.files = append(a.files, file.Secret)
			} else {
				a.fetched = append(a.fetched, file.Blob)
			}
		}
		a.claims = owed[a.message.LongID]
		a.reached = ledger{store: store}.correspondent(a.message.Peer)
		a.sender = a.reached.phone
		all = append(all, a)
	}
	return all
}

// ID is padded for a message from before release 3.
func (a *Awaited) ID() (id wire.ID) {
	id = a.message.LongID
	copy(id[:], a.message.ID[:])
	return id
}

// claimOn prefers the stored id, since the name's latest phone may not be the one that sent this message.
func (a *Awaited) claimOn(b wire.Blob) wire.ID {
	if id, stored := a.claims[b]; stored {
		return id
	}
	return letter.ClaimID(a.sender, a.ID(), b)
}

// Claims lists those on the files that had yet to come, and names their sender.
func (a *Awaited) Claims() (from string, ids []wire.ID) {
	for _, file := range a.files {
		ids = append(ids, a.claimOn(file.Blob))
	}
	return a.message.Peer, ids
}

// Fetched takes the news that some of those came after the backup.
func (a *Awaited) Fetched(came func(claim wire.ID) bool) {
	a.files = slices.DeleteFunc(a.files, func(file blob.Secret) bool {
		if !came(a.claimOn(file.Blob)) {
			return false
		}
		a.fetched = append(a.fetched, file.Blob)
		return true
	})
}

// TakeAwaited is Leftover.Take for such a message. Its file stands for a body.
func (in *Inbox) TakeAwaited(a *Awaited) Taking {
	for len(a.files) > 0 && !in.Took(a.message.Peer, a.ID()) && !in.hasShownOld(&a.message) {
		file, downloads := a.files[0], in.files.Downloads()
		if !a.asked {
			in.files.Body(roster.KeyOf(in.env.Identity.Key), a.ID(), file)
			a.asked = true
		}
		switch {
		case !in.env.Store.Take(4*int64(len(a.message.Body)) + forSending):
			in.files.BodyUsed(file.Blob)
			return DoesNotFit
		case downloads.Fetched(file.Blob) > 0:
			in.addAwaited(a)
			in.files.BodyUsed(file.Blob)
			return Taken
		case !downloads.Started(file.Blob):
			in.files.BodyUsed(file.Blob)
			return DoesNotFit
		case !downloads.Unexpected(file.Blob) && !downloads.Gone(file.Blob):
			return AwaitsBody
		}
		in.files.BodyUsed(file.Blob)
		a.files, a.asked = a.files[1:], false
	}
	if a.asked {
		in.files.BodyUsed(a.files[0].Blob)
	}
	return HadAlready
}

// namedBy stands for the sender of a message that came with no letter, in the traces of its blobs. A backup has only the key of
// that name's latest phone, or none if it too had the message from a backup.
func namedBy(message wire.ID) (key roster.Key) {
	copy(key[:], message[:])
	return key
}

// addAwaited marks the message as a possible repeat, since the owners may keep its file for another recipient.
func (in *Inbox) addAwaited(a *Awaited) {
	m := &a.message
	m.Late = m.Late || in.ledger.correspondent(m.Peer).last != wire.ID{} // the lost phone had it before anything that came here
	m.MayRepeat, m.OrderUnknown, m.Order, m.ExpiresMs = true, !m.Late, 0, 0
	in.noteKnown(m.Peer, a.ID())
	in.moveTipToBackup(a)
	for _, b := range m.Fields.Blobs() {
		in.files.Named(a.sender, b)
		in.files.Named(namedBy(a.ID()), b)
	}
	in.Add(m)
	for _, b := range a.fetched {
		in.files.AnsweredByFormer(b, a.ID())
	}
	in.Review(m.Peer)
}
