package roster

import "time"

// Caps on untrusted input. Removed relays have whatever room the rest of a roster leaves, which is enough for 300
// with every other list full. The signer drops the oldest beyond that, so no burn can be refused for its size.
const (
	MaxSize             = 1<<20 - 4096 // bytes in a bundle
	MaxRecords          = 64
	MaxSuccessors       = 9
	MaxRecovery         = 8
	MaxCells            = 400
	MaxRemoved          = 3600
	MaxMirrors          = 16
	MaxPushServices     = 8
	MaxEnrollers        = 16
	MaxRetiredEnrollers = 64
	MaxFormerEnrollers  = 64
	MaxFormerRelays     = 128
	MaxFormerSpares     = 64
	MaxLineage          = 16
	MaxAddresses        = 8   // of one relay
	MaxAddressBytes     = 256 // in all the addresses of one relay, in all the push services, and in one URL

	maxRecordText = 4096
	maxRosterText = 664_000
	maxSignatures = 32 // on one note, known or not
)

// Window is the size of each root's share of the versions. The root of record g may sign from
// g*Window+1 to (g+1)*Window-1.
const Window = 1_000_000_000

// ClockSlack is how far an offline signer's clock may be off before it counts as wrong.
const ClockSlack = time.Hour

// Crowded reports whether the list of removed relays is about full. Only then may one have been dropped before its time.
func (r *Roster) Crowded() bool {
	return len(r.Removed) >= MaxRemoved || r.relayText() > maxRelayText-2*longestRemovedLine
}

// Overfull reports whether a removed relay must make room.
func (r *Roster) Overfull() bool {
	return len(r.Removed) > MaxRemoved || (len(r.Removed) > assuredRemoved && r.relayText() > maxRelayText)
}

const (
	assuredRemoved     = 300
	longestRemovedLine = 512
	maxRelayText       = maxRosterText - 24_000 // the rest is for all other lines
)

// relayText is at least the length of the lines of cells and relays.
func (r *Roster) relayText() (size int) {
	const cellLine, relayLine, removal = 27, 60, 54 // without their names and addresses
	line := func(relay *Relay) int {
		length := relayLine + len(relay.Name)
		for _, address := range relay.Addresses {
			length += 1 + len(address)
		}
		return length
	}
	for i := range r.Cells {
		cell := &r.Cells[i]
		size += cellLine + len(cell.Name) + line(&cell.Relays[0]) + line(&cell.Relays[1]) + line(&cell.Relays[2])
	}
	for i := range r.Removed {
		size += removal + len(r.Removed[i].Cell) + line(&r.Removed[i].Relay)
	}
	return size
}
