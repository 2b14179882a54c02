package photo

import (
	"encoding/binary"
	"math/bits"
)

// Matroska and WebM are trees of elements (RFC 9559). Programs that convert a phone's video copy its place into their tags.
// An element that goes becomes a void of the same size, since others are found by their offsets.

// Some of Matroska's ids.
const (
	segmentID     = 0x18538067
	clusterID     = 0x1f43b675
	tracksID      = 0x1654ae6b
	trackID       = 0xae
	trackTypeID   = 0x83
	tagsID        = 0x1254c367
	attachmentsID = 0x1941a469
	voidID        = 0xec
)

// stripMatroska steps into the elements that hold others, so it need not know their sizes. A live recording leaves those open.
func stripMatroska(file, _ []byte) ([]byte, error) {
	const video, audio = 1, 2
	c := cursor{rest: file}
	for len(c.rest) > 0 {
		whole := c.rest
		id, _ := c.variable()
		size, marker := c.variable()
		if c.failed {
			return nil, errDamaged
		}
		if id == segmentID || id == clusterID || id == tracksID || id == trackID {
			continue
		}
		body := cursor{rest: c.take(size - marker)}
		switch {
		case c.failed:
			return nil, errDamaged
		case id == tagsID, id == attachmentsID:
			makeVoid(whole[:len(whole)-len(c.rest)])
		case id == trackTypeID:
			if kind := body.number(uint64(len(body.rest))); kind != video && kind != audio {
				return nil, errDataTrack
			}
		}
	}
	return file, nil
}

// variable reads a number whose first bit that is set, its marker, tells its length.
func (c *cursor) variable() (n, marker uint64) {
	if len(c.rest) == 0 || c.rest[0] == 0 {
		c.failed = true
		return 0, 0
	}
	length := uint64(bits.LeadingZeros8(c.rest[0]) + 1)
	return c.number(length), 1 << (7 * length)
}

func makeVoid(element []byte) {
	const longHeader = 9
	clear(element)
	element[0] = voidID
	if len(element) < longHeader {
		element[1] = 0x80 | byte(len(element)-2)
	} else {
		binary.BigEndian.PutUint64(element[1:], 1<<56|uint64(len(element)-longHeader))
	}
}
