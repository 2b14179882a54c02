package roster

import "time"

// Caps on untrusted input. A bundle with every list full still fits in MaxSize, so no burn can
// be refused for its size.
const (
	MaxSize             = 1<<20 - 4096 // bytes in a bundle
	MaxRecords          = 64
	MaxSuccessors       = 9
	MaxRecovery         = 8
	MaxCells            = 400
	MaxRemoved          = 300
	MaxMirrors          = 16
	MaxEnrollers        = 16
	MaxRetiredEnrollers = 64
	MaxFormerEnrollers  = 64
	MaxFormerRelays     = 128
	MaxFormerSpares     = 64
	MaxLineage          = 16
	MaxAddresses        = 8   // of one relay
	MaxAddressBytes     = 256 // in all the addresses of one relay, and in one URL

	maxRecordText = 4096
	maxRosterText = 664_000
	maxSignatures = 32 // on one note, known or not
)

// Window is the size of each root's share of the versions. The root of record g may sign from
// g*Window+1 to (g+1)*Window-1.
const Window = 1_000_000_000

// ClockSlack is how far an offline signer's clock may be off before it counts as wrong.
const ClockSlack = time.Hour
