package rows

import (
	"tideline.example/driftwood/internal/protocol/record"
)

// Format is the version of the store's layout.
const Format = 3

// The store's tables, each with what names a row.
const (
	ConversationTable = 'C' // id
	DraftTable        = 'D' // id of a conversation
	OldOrderTable     = 'E' // table and position of a message that has no Order
	FateTable         = 'F' // hash of the recipient and id of a message that it could not read
	RecipientTable    = 'G' // recipient, and position in the outbox
	HistoryTable      = 'H' // one row
	DeletedTable      = 'I' // position of a deleted message
	VoidTable         = 'K' // the position that follows a void range
	TimelineTable     = 'L' // conversation, and order downwards
	CancelledTable    = 'M' // position
	WantTable         = 'N' // name of a member, and id of a team whose newer list it holds
	PostTable         = 'P' // id
	RankTable         = 'R' // rank downwards, and id of a conversation
	SeenTable         = 'S' // see package legacy
	TeamTable         = 'T' // id
	KeptTable         = 'U' // sender's name, and position of a message that waits for an upgrade
	TimerTable        = 'V' // id of a conversation
	RewindTable       = 'W' // a Rewind
	ExpiryTable       = 'X' // time, table and position of a message
	SendKeysTable     = 'Y' // hash of the key given to Send; see Trace
	SentSumTable      = 'Z' // position of a message that was sent under a key
	BlobTable         = 'a' // see package shelf
	CopyTable         = 'b' // id of a sent message, or of its post
	PageTable         = 'd' // place of a blob, and the page
	FetchTable        = 'f' // blob
	GapTable          = 'g' // count
	InboxTable        = 'i' // position
	CardTable         = 'k' // name
	CountsTable       = 'm' // one row
	NamedTable        = 'n' // hash of a sender's key and a blob that it has named; see Trace
	OutboxTable       = 'o' // position
	PartTable         = 'q' // see package legacy
	SurveyTable       = 'v' // name and key of a sender whose stranded mail was reported, and one row for a restore
	LifeClockTable    = 'x' // one row

	LegacyTables = 0xa0 // and those up to 0xa7; package legacy also lists the tables that earlier releases used
	VersionTable = 0xa8
	DealTable    = 0xa9 // one row; see package ways
	SearchTable  = 0xaf // see package fresh
)

// The outbox's tables of how far its mail has come. Package outbox declares their rows.
const (
	WaitingTable   = 0x80 // position of a message that is not delivered
	SealedTable    = 0x81 // the same; it holds the message's letter
	AddresseeTable = 0x82 // name of a recipient
	DeliveredTable = 0x83 // last position of a span of delivered messages whose own rows do not say so
)

// The inbox's tables of what it has decided. Package inbox declares their rows.
const (
	GistTable          = 0x84 // hash of a sender's name and the gist of a message; see Trace
	StandInTable       = 0x85 // position of a message whose files have been sent again
	KnownTable         = 0x90 // keyed hash of a sender's name and the id of a message that has been taken
	PassedOverTable    = 0x91 // name of a sender, and id of a message that later mail has ceased to wait for
	RefusedTable       = 0x92 // name of a sender, and ref of a letter that does not open
	ClaimAnswerTable   = 0x93 // name of a sender, and id of a claim that another store has answered, or of a message that a former phone had
	CorrespondentTable = 0x94 // name of a sender
	StuckTable         = 0x95 // name of a sender whose letters wait for earlier mail
	OwnerTable         = 0x96 // key of an owner that has been overdue
	SerialTable        = 0x97 // one row
	PastTable          = 0x98 // one row
	LostSurveyTable    = 0x99 // one row
	TrailTable         = 0x9a // position of a deleted message, and one row for the inbox's end
	FileWaiterTable    = 0x9b // blob that is wanted, and position of a message that has it; see package fetch
	GivenUpTable       = 0x9c // name of a sender, and hash of its key and of the id of a text that it has given up
)

// LentTable has one row, with what the members of a camp have used of the device's uplink today.
const LentTable = 0xf0

// The tables of a device in a camp.
const (
	CampTable       = 0xe0 // one row, which holds the code
	NearbyTable     = 0xe1 // recipient and position of a message that is delivered, and whose acks the owners may lack
	UnreportedTable = 0xe2 // sender and ref of what was answered without the owners
	ConfirmedTable  = 0xe3 // name whose card two relays have confirmed
	SettingsTable   = 0xe7 // one row: whether it carries and lends, and what it fetches unasked
)

// The tables of package unsent. A row of each is named by the id of a conversation and a message's key.
const (
	UnsentTable     = 0xb0
	UnsentTextTable = 0xb1
)

// The tables of package app/rollcall.
const (
	RollCallTable     = 0xc0 // id
	RollCallPeerTable = 0xc1 // id, and name
	RollCallDutyTable = 0xc2 // the same
	FeedTable         = 0xcc // id, and name of another seat
	MirrorTable       = 0xcd // id of another seat's call
	MirrorRowTable    = 0xce // that id, and name
	ReportedTable     = 0xcf // id, and name of one who is reported safe
)

// TimerBidTable has the settings of teams' timers that have yet to be judged, by their sender's name and the team's id.
const TimerBidTable = 0xe5

// The directory's tables of display names.
const (
	ProfileTable   = 0xca // one row
	NameplateTable = 0xd0 // name
	ShowingTable   = 0xd1 // name of one who has been sent this device's nameplate
)

// The tables of package pouches.
const (
	PouchLogTable  = 0xe8 // one row
	PouchStubTable = 0xe9 // number of one of the device's own pouches
	BagTable       = 0xea // slot of a member whose pouch it carries
	CarriedTable   = 0xeb // kind, slot and relay of a sealed pouch or reply
)

// PositionKey names a row of a table that is ordered by position.
func PositionKey(table byte, pos uint64) []byte {
	return record.Numbered(record.Key(table, ""), pos)
}

// NamePrefix starts the keys of one name's rows. It ends in a byte that no name contains.
func NamePrefix(table byte, name string) []byte { return append(record.Key(table, name), 0) }
