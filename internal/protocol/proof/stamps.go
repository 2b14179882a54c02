package proof

import (
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/wire"
)

// Stamps say which lives of its cellmates an owner knew when it gave a receipt: first for the
// next seat, then for the one after. Two receipts count together only if their stamps for each
// other agree. Otherwise one may be from a disk that has since been lost, and refilled by the
// other before that had the letter.
type Stamps [2]uint32

// Stamp is the same at both cellmates until one of them restarts. It is zero at a relay that has not met the other
// since it started. That agrees with none, since a receipt may be counted long after it was given.
func Stamp(incarnation, mateIncarnation int) uint32 {
	if mateIncarnation == 0 {
		return 0
	}
	return 1 + (uint32(incarnation)+uint32(mateIncarnation))%wire.MaxIncarnation
}

// Agree compares an owner's stamps with those of the owner in the next seat.
func (s Stamps) Agree(next Stamps) bool { return s[0] == next[1] && s[0] != 0 }

const stampsSize = 8

func (s Stamps) append(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, s[0]), s[1])
}

func readStamps(data []byte) Stamps {
	return Stamps{binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])}
}
