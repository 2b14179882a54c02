package node

import (
	"bytes"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/record"
)

// StoreFormat is the version of the store's layout. Format 3 only adds tables to format 2, which releases 3.0.0 and 4.0.0
// wrote. Those releases must refuse it, since they would overlook young letters, and leave the summaries behind.
const StoreFormat = 3

// CanRead reports whether a store's format, if it has one yet, needs no conversion.
func CanRead(store host.Store) bool {
	found := store.Get(record.FormatKey)
	return found == nil || found[0] == 2 || found[0] == StoreFormat
}

// Claim gives a store today's format, and refuses one that it cannot read.
func Claim(store host.Store) error {
	if bytes.Equal(store.Get(record.FormatKey), []byte{2}) {
		store.Put(record.FormatKey, []byte{StoreFormat})
	}
	return record.Claim(store, StoreFormat)
}

// The store's tables. Each comment gives the part that owns the table, and what names a row.
const (
	AsideTable     = 'a' // mailbox: key id and name of a mailbox
	AdoptionTable  = 'A' // adoption: Device
	StartTable     = 'B' // stamps: one of this store's starts
	ArrivalTable   = 'F' // cards: name; the roster under which its first record came
	TagTable       = 'I' // mesh: key of another relay
	LossTable      = 'L' // stamps: its one row says since when the store is lost
	MendedTable    = 'M' // replicate: cell and version of a removal after which the cell settled
	NetworkTable   = 'N' // stamps: its one row is the network's fingerprint
	PeerStampTable = 'P' // stamps: key of another relay
	RollKeyTable   = 'Q' // roll: name of a cell, and a slot
	TakeoverTable  = 'T' // replicate: one row for letters, and one for files
	StageTable     = 't' // blobstore: sender's key, and blob
	FinishedTable  = 'f' // replicate: key of a removed relay that has said that it is settled
	CardTable      = 'k' // cards: name, and hash of the record
	FillingTable   = 'K' // cards: one row says whether it has every end, and one which first cards
	RosterTable    = 'R' // cards: version and hash of a roster that first listed an enroller
	SenderTable    = 's' // mailbox: key and name
	WakeTable      = 'W' // wakes: name
	CopiedTable    = 'w' // ingress: name of a device that runs twice
	SightingTable  = 'v' // ingress: Device
	ReaderTable    = 'm' // owner: start of the id of a key that reads letters to many
)

// The tables of package mailbox, whose rows.go gives their keys. It also has AsideTable and SenderTable.
const (
	IndexTable      = 0x80
	LetterBodyTable = 0x81
	AnswerTable     = 0x82
	SerialTable     = 0x83
	LedgerTable     = 0x84
	MergedTable     = 0x85 // its one row says that another store has been merged into this one
	PurgedTable     = 0x86 // key id and name of a lost phone whose mail has been deleted
	UndecidedTable  = 0x87 // the key of an answer that may yet come to count
	RefusedTable    = 0x88
	UnmatchedTable  = 0x89 // a pair that may have letters whose acks are here
	NoteTable       = 0x8a // a name, and a note of its lost phone's mail
	SummaryTable    = 0x8b
	YoungTable      = 0x8c
)

// Releases 3.0.0 and 4.0.0 kept the acks of earlier ones in tables 0xa0 and 0xa1. Nothing reads those rows now.

// ClaimTable is package claims'. A row is named by the claim's ref.
const ClaimTable = 0x90
