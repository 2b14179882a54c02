package rows

// The inbox's tables of what it has decided. Package inbox declares their rows.
const (
	KnownTable         = 0x90 // keyed hash of a sender's name and the id of a message that has been taken
	PassedOverTable    = 0x91 // name of a sender, and id of a message that later mail has ceased to wait for
	RefusedTable       = 0x92 // name of a sender, and ref of a letter that does not open
	ClaimAnswerTable   = 0x93 // name of a sender, and id of a claim that another store has answered
	CorrespondentTable = 0x94 // name of a sender
	StuckTable         = 0x95 // name of a sender whose letters wait for earlier mail
	OwnerTable         = 0x96 // key of an owner that has been overdue
	SerialTable        = 0x97 // one row
	PastTable          = 0x98 // one row
	LostSurveyTable    = 0x99 // one row
	TrailTable         = 0x9a // position of a deleted message, and one row for the inbox's end
)
