// Package wire defines the frames that devices, relays and operators exchange.
//
// A frame is a varint length, a type byte and the fields that its Code method lists. Readers
// skip types that they do not know and ignore trailing fields, so a newer peer can add both.
// On a link, a [Shorthand] may put one more byte before the type.
package wire

import (
	"bytes"
	"encoding/binary"
	"reflect"
)

// Caps on untrusted input.
const (
	MaxFrame = 1 << 20 // a roster with its key records is the largest
	MaxPart  = 4096    // bytes of a body in one letter
	MaxBatch = 512     // items in one frame's list
	maxName  = 64      // bytes in a name

	mostPadding = 512 // bytes after its last known field that a frame may keep in memory
)

// A Frame is a pointer to one of the types in the table below.
type Frame interface{ Layout }

// A frame's type byte is its place here, below 128. Zero is never used, and no number is ever reused.
var frameTypes = [...]func() Frame{
	1:  blank[Version],
	2:  blank[Roster],
	3:  blank[Hello],
	4:  blank[Prefer],
	5:  blank[Ping],
	6:  blank[FreshnessRequest],
	7:  blank[FreshnessProofs],
	8:  blank[Tunnel],
	9:  blank[Spliced],
	10: blank[Lookup],
	11: blank[Cards],
	12: blank[Unknown],
	21: blank[Forward],
	22: blank[Return],
	23: blank[Compare],
	24: blank[Compared],
	28: blank[Finished],
	29: blank[StatusRequest],
	30: blank[Status],
	31: blank[DevicesRequest],
	32: blank[Devices],
	33: blank[Desk],
	34: blank[Welcome],
	36: blank[Incarnation],
	37: blank[OwnStamp],
	38: blank[KeptStamp],
	43: blank[RecordsRequest],
	44: blank[Records],
	45: blank[PastRoster],
	46: blank[RecordsOffered],
	47: blank[Outages],
	48: blank[Passing],
	49: blank[RollRequest],
	50: blank[Roll],
	51: blank[RollQuery],
	52: blank[RollAnswer],
	53: blank[Alarm],
	54: blank[Bundle],
	55: blank[BundleAnswers],
	56: blank[ReadersRequest],
	57: blank[SlowDown],
	58: blank[Echo],
	59: blank[Readers],
	60: blank[SlotsRequest],
	61: blank[Slots],
	62: blank[WantCover],
	63: blank[Wake],
	64: blank[Syncing],
	67: blank[MailboxesRequest],
	68: blank[Mailboxes],
	69: blank[Adoptions],
	77: blank[HandedWake],
	78: blank[Stage],
	79: blank[Staged],
	80: blank[Unstage],
	81: blank[Fetch],
	82: blank[Chunks],
	83: blank[Manifest],
	84: blank[Holdings],
	85: blank[Parcel],
	86: blank[AnswerDigests],
	87: blank[AnswersRequest],
	88: blank[AnswersPage],
	89: blank[AnswersCopied],
	91: blank[ClaimManifest],
	92: blank[ClaimHoldings],
	93: blank[CardList],
	94: blank[CardsLacking],
	95: blank[FirstCardsOffered],
	96: blank[WantCards],
	97: blank[CensusRequest],
	98: blank[Census],
	71: blank[Leftovers],

	100: blank[Upload],
	101: blank[Receipts],
	102: blank[Rejected],
	103: blank[Delivered],
	104: blank[Offer],
	105: blank[Want],
	106: blank[Deliver],
	107: blank[Acknowledge],
	108: blank[Shown],
	109: blank[Twin],
	110: blank[Senders],
	111: blank[Ask],
	112: blank[Reply],
	113: blank[Dispute],
	114: blank[OfferClaim],
	115: blank[ClaimStatus],
	116: blank[ClaimNotice],
	117: blank[Postpone],
	118: blank[Knock],
	119: blank[Owing],
	66:  blank[SignedHandOvers],
	65:  blank[StrandedNotes],

	120: blank[LegacyAcks],
	121: blank[WantLegacyAcks],
	122: blank[Introduction],
	123: blank[Clock],
	126: blank[Loan],

	124: blank[PouchPiece],
	125: blank[Courier],
}

func blank[T any, P interface {
	*T
	Frame
}]() Frame {
	return P(new(T))
}

var typeBytes = func() map[reflect.Type]byte {
	numbers := make(map[reflect.Type]byte)
	for number, blank := range frameTypes {
		if blank != nil {
			numbers[reflect.TypeOf(blank())] = byte(number)
		}
	}
	return numbers
}()

// Append appends a frame, its length first.
func Append(dst []byte, f Frame) []byte { return appendFrame(dst, noPrefix, f) }

func appendFrame(dst []byte, p prefix, f Frame) []byte {
	// Most frames are short, so write for a one-byte length and shift if it is longer.
	start := len(dst)
	dst = append(dst, 0)
	if p != noPrefix {
		dst = append(dst, byte(p))
	}
	dst, _ = Coder{buf: append(dst, typeBytes[reflect.TypeOf(f)]), omits: p.omits()}.run(f)
	size := len(dst) - start - 1
	var length [binary.MaxVarintLen32]byte
	n := binary.PutUvarint(length[:], uint64(size))
	if n > 1 {
		dst = append(dst, length[1:n]...)
		copy(dst[start+n:], dst[start+1:start+1+size])
	}
	copy(dst[start:], length[:n])
	return dst
}

// Decode reads what follows a frame's length. The frame shares memory with data. It is nil,
// with no error, for a type that this version does not know.
func Decode(data []byte) (Frame, error) { return decode(data, omitsNothing, subject{}) }

func decode(data []byte, omits omission, about subject) (Frame, error) {
	if len(data) == 0 || data[0] == 0 || prefix(data[0]) >= firstPrefix {
		return nil, ErrMalformed
	}
	if int(data[0]) >= len(frameTypes) || frameTypes[data[0]] == nil {
		return nil, nil
	}
	f := frameTypes[data[0]]()
	unread, failed := Coder{buf: data[1:], reading: true, omits: omits, about: about}.run(f)
	switch {
	case failed:
		return nil, ErrMalformed
	case len(unread) > mostPadding:
		// The frame's fields point into data, so they would keep all that follows them, in nobody's account.
		return decode(bytes.Clone(data[:len(data)-len(unread)]), omits, about)
	}
	return f, nil
}

// enclosed codes a frame inside a Forward or a Return, which may not nest.
func (c *Coder) enclosed(f *Frame) {
	if !c.reading {
		c.buf = Append(c.buf, *f)
		return
	}
	var data []byte
	c.Bytes(&data)
	c.Require(len(data) > 0 && data[0] != forwardType && data[0] != returnType)
	if !c.failed {
		inner, err := Decode(data)
		c.Require(err == nil)
		*f = inner
	}
}

const forwardType, returnType = 21, 22
