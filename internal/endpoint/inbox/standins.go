package inbox

import (
	"crypto/sha256"
	"hash"
	"slices"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
)

// A stand-in is a resend's copy of an attachment. Both messages give the file's hash, and either may be a thief's. So whichever
// copy is first found whole and true stays, and the other goes. A false stand-in goes too.

// A judging is that work. It takes the messages in turn, and reads only so much in each turn of the loop.
type judging struct {
	due   []uint64
	files map[uint64]*hashing // for each position that is due
	sums  *recent.Map[blob.Secret, [sha256.Size]byte]
	alarm host.Alarm
}

// A hashing is how far one file has been read.
type hashing struct {
	of    blob.Secret
	sum   hash.Hash
	pages int
}

// A finding is what is known of one copy of a file.
type finding uint8

const (
	notWhole finding = iota
	beingRead
	trueCopy
	falseCopy
)

func newJudging() judging {
	return judging{files: make(map[uint64]*hashing), sums: recent.New[blob.Secret, [sha256.Size]byte](1024)}
}

// resumeJudging follows a start.
func (f *Files) resumeJudging() {
	record.Each(f.in.env.Store, rows.StandInTable, func(key, _ []byte) { f.judgeLater(record.Number(key)) })
}

func (f *Files) judgeLater(pos uint64) {
	if j := &f.judging; j.files[pos] == nil {
		j.due, j.files[pos] = append(j.due, pos), new(hashing)
		if !j.alarm.IsSet() {
			f.in.env.After(&j.alarm, 0, f.judgeNext)
		}
	}
}

func (f *Files) judgeNext() {
	j, pos := &f.judging, f.judging.due[0]
	if j.due = j.due[1:]; f.judge(pos) {
		delete(j.files, pos)
	} else {
		j.due = append(j.due, pos)
	}
	if len(j.due) > 0 {
		f.in.env.After(&j.alarm, timers.BetweenSteps, f.judgeNext)
	}
}

// judge takes one step for a message, and reports whether nothing more can be done until another file has come.
func (f *Files) judge(pos uint64) (done bool) {
	var m rows.Message
	standIns := f.standIns(pos)
	if standIns == nil || !f.in.find(pos, &m) {
		return true
	}
	for i, own := range m.Fields.Attachments() {
		next := standIns[i]
		if next.Blob.Size == 0 {
			continue
		}
		stays, goes, found := own, next, f.examine(pos, &m, i, own.Secret)
		if found == notWhole || found == falseCopy {
			stays, goes, found = next, own, f.examine(pos, &m, i, next.Secret)
		}
		switch found {
		case notWhole:
			continue
		case falseCopy:
			f.dropStandIn(pos, i)
		case trueCopy:
			m.Fields, standIns[i] = m.Fields.WithAttachment(i, stays), label.Attachment{}
			record.Put(f.in.env.Store, rows.PositionKey(rows.InboxTable, pos), &m)
			f.putStandIns(pos, standIns)
			f.Spare(goes.Blob, pos)
			f.in.reviewLife(pos)
			f.in.env.Store.Sync(func() { f.changed(pos) })
		}
		return false
	}
	return true
}

// examine reads some more of a copy of a message's attachment, unless its hash is known.
func (f *Files) examine(pos uint64, m *rows.Message, index int, file blob.Secret) finding {
	const pagesATurn = 16
	sum, known := f.judging.sums.Get(file)
	switch {
	case !f.shelf.Whole(file.Blob):
		return notWhole
	case known && m.Fields.IsFile(index, sum):
		return trueCopy
	case known:
		return falseCopy
	}
	h := f.judging.files[pos]
	if h.of != file {
		*h = hashing{of: file, sum: sha256.New()}
	}
	for end := h.pages + pagesATurn; h.pages < end; h.pages++ {
		if h.pages*blob.PageChunks >= file.Blob.Chunks() {
			f.judging.sums.Put(file, [sha256.Size]byte(h.sum.Sum(nil)))
			break
		}
		page := slices.Clone(f.shelf.Page(file.Blob, h.pages))
		if page == nil {
			return notWhole
		}
		file.Key.Apply(page, h.pages*blob.PageChunks)
		h.sum.Write(page)
	}
	return beingRead
}

// standIns has one for each of a message's attachments, or is nil. One without a size stands for none.
func (f *Files) standIns(pos uint64) []label.Attachment {
	var fields label.Fields
	record.Get(f.in.env.Store, rows.PositionKey(rows.StandInTable, pos), &fields)
	return fields.Attachments()
}

func (f *Files) putStandIns(pos uint64, files []label.Attachment) {
	if key, fields := rows.PositionKey(rows.StandInTable, pos), (label.Fields{label.Attach(files)}); len(fields.Blobs()) > 0 {
		record.Put(f.in.env.Store, key, &fields)
	} else {
		f.in.env.Store.Delete(key)
	}
}

// dropStandIn follows an attachment that is declined or erased.
func (f *Files) dropStandIn(pos uint64, index int) {
	if standIns := f.standIns(pos); standIns != nil && standIns[index].Blob.Size > 0 {
		f.Release(standIns[index].Blob, pos)
		standIns[index] = label.Attachment{}
		f.putStandIns(pos, standIns)
	}
}
