package endpoint

import (
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/unsent"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A FileSweep erases the files of messages that damage has cost. A file's key is only in the rows that hold
// it, so nobody could ever read one that no row names. Only one sweep may be under way.
type FileSweep struct {
	e      *Endpoint
	tables []byte // those that are still to be read
	next   []byte // a row of the first
}

// GiveUpLost ends what is left of the lost messages at some positions, in order: their places in their conversations, and the wait for their files.
func (e *Endpoint) GiveUpLost(positions []uint64) {
	e.index.ForgetReceived(positions)
	e.inbox.Files().ReleaseLost(positions)
}

// NoteLostGists has the repeats of some messages marked, since damage has taken what they would be known by.
func (e *Endpoint) NoteLostGists(keys [][]byte) { e.inbox.NoteLostGists(keys) }

// SweepFiles starts a sweep.
func (e *Endpoint) SweepFiles() *FileSweep {
	e.shelf.BeginCensus()
	// A stand-in moves into its message's row without a word to the shelf, so its table is read first.
	return &FileSweep{e: e, tables: []byte{rows.StandInTable, rows.InboxTable, rows.OutboxTable, rows.UnsentTable}}
}

// Step does one turn's work, and reports whether more is left. The caller must stop as soon as a step
// may have passed over a row that is only away.
func (s *FileSweep) Step() (more bool) {
	const blobsATurn = 16
	if len(s.tables) > 0 {
		s.countSome()
	} else {
		for range blobsATurn {
			s.e.shelf.SettleOne(s.e.inbox.Files().Wants)
		}
	}
	return s.e.shelf.Counting()
}

func (s *FileSweep) countSome() {
	const bytesATurn, bytesARow = 1 << 20, 4 << 10
	read := 0
	for key, value := range record.Rows(s.e.env.Store, s.tables[:1], s.next) {
		if read >= bytesATurn {
			s.next = key
			return
		}
		s.e.shelf.Count(blobsHeldBy(key[0], value)...)
		read += bytesARow + len(value)
	}
	s.tables, s.next = s.tables[1:], nil
}

func blobsHeldBy(table byte, value []byte) (blobs []wire.Blob) {
	var m rows.Message
	switch table {
	case rows.UnsentTable:
		return unsent.BlobsIn(value)
	case rows.OutboxTable:
		record.Read(value, &m)
		return m.Fields.Blobs()
	case rows.StandInTable:
		record.Read(value, &m.Fields)
	case rows.InboxTable:
		record.Read(value, &m)
	}
	for i, a := range m.Fields.Attachments() {
		if !m.Skips(i) {
			blobs = append(blobs, a.Blob)
		}
	}
	return blobs
}
