package photo

import (
	"bytes"
	"regexp"
)

// TIFF and cameras' raw formats are full of offsets that only their makers understand. So they keep their layout, and
// their makers' notes, and the fields that hold a place are overwritten where they lie.

// Some of TIFF's tags.
const (
	subIFDsTag   = 0x014a
	xmpTag       = 0x02bc
	iptcTag      = 0x83bb
	photoshopTag = 0x8649
	exifTag      = 0x8769
	gpsTag       = 0x8825
)

var typeSizes = map[uint64]uint64{1: 1, 2: 1, 3: 2, 4: 4, 5: 8, 6: 1, 7: 1, 8: 2, 9: 4, 10: 8, 11: 4, 12: 8, 13: 4, 16: 8, 17: 8, 18: 8}

func stripTIFF(file, _ []byte) ([]byte, error) {
	if !clearPlaces(file) {
		return nil, errDamaged
	}
	return file, clearEmbedded(file)
}

var embedded = regexp.MustCompile(`Exif\x00\x00(II\*\x00|MM\x00\*)|<x:xmpmeta`)

// clearEmbedded is for the previews in a raw file, which have fields of their own.
func clearEmbedded(file []byte) error {
	const xmpEnd, mostBlocks = "</x:xmpmeta>", 64
	blocks := embedded.FindAllIndex(file, mostBlocks)
	for _, at := range blocks {
		block, isExif := bytes.CutPrefix(file[at[0]:], []byte(exifMagic))
		if isExif && !clearPlaces(block) || len(blocks) == mostBlocks {
			return errDamaged
		}
		if !isExif {
			size := bytes.Index(block, []byte(xmpEnd))
			if size < 0 {
				return errDamaged
			}
			blank(block[:size+len(xmpEnd)])
		}
	}
	return nil
}

// blank overwrites some XMP with spaces, as which its packets are padded anyway.
func blank(text []byte) {
	for i := range text {
		text[i] = ' '
	}
}

// A tiff is a structure whose directories are being gone through.
type tiff struct {
	data    []byte
	word    uint64 // the size of an offset, which is 8 in BigTIFF
	tally   uint64 // and of a directory's count
	seen    map[uint64]bool
	entries int
	failed  bool
}

// clearPlaces reports whether it could read all of a TIFF structure's directories.
func clearPlaces(data []byte) bool {
	const bigTIFF = 43
	t := tiff{data: data, word: 4, tally: 2, seen: make(map[uint64]bool)}
	if t.at(2).number(2) == bigTIFF {
		t.word, t.tally = 8, 8
	}
	header := t.at(t.word)
	t.walk(header.number(t.word), false)
	return !t.failed && !header.failed
}

func (t *tiff) at(offset uint64) *cursor {
	c := &cursor{rest: t.data, little: t.data[0] == 'I'}
	c.take(offset)
	return c
}

// walk goes through a directory, and all that it leads to.
func (t *tiff) walk(offset uint64, isGPS bool) {
	const mostEntries = 1 << 16
	if offset == 0 || t.seen[offset] || t.failed {
		return
	}
	t.seen[offset] = true
	c := t.at(offset)
	whole := c.rest
	count := c.number(t.tally)
	t.entries += 1 + int(min(count, mostEntries))
	if t.failed = t.entries > mostEntries; t.failed {
		return
	}
	for range count {
		t.clearEntry(c, isGPS)
	}
	if t.failed = t.failed || c.failed; t.failed {
		return
	}
	if isGPS {
		clear(whole[:len(whole)-len(c.rest)])
	} else {
		t.walk(c.number(t.word), false)
	}
}

func (t *tiff) clearEntry(c *cursor, isGPS bool) {
	tag, each := c.number(2), typeSizes[c.number(2)]
	size := each * min(c.number(t.word), 1<<32)
	value := cursor{rest: c.take(t.word), little: c.little}
	if size > t.word {
		far := t.at(value.number(t.word))
		value.rest, value.failed = far.take(size), far.failed
	}
	switch {
	case isGPS, tag == iptcTag, tag == photoshopTag:
		clear(value.rest)
	case tag == xmpTag:
		blank(value.rest)
	case tag == gpsTag, tag == exifTag, tag == subIFDsTag:
		for len(value.rest) > 0 {
			t.walk(value.number(max(each, 4)), tag == gpsTag)
		}
	default:
		return
	}
	t.failed = t.failed || value.failed
}
