package photo

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// JPEG, PNG and WebP are lists of parts, and are written afresh from those that show the picture. Whatever follows the
// picture is left out too: phones put a video there, or more pictures, each with a place of its own.

// Some of JPEG's markers.
const (
	endOfImage  = 0xd9
	startOfScan = 0xda
	firstApp    = 0xe0
	exifApp     = 0xe1
	picturesApp = 0xe2
)

// shownApps are the only parts for applications that are kept, by how each starts. They tell of density and of colours.
var shownApps = map[byte]string{0xe0: "JFIF\x00", 0xe2: "ICC_PROFILE\x00", 0xee: "Adobe"}

func stripJPEG(file, exif []byte) ([]byte, error) {
	c := cursor{rest: file}
	out := slices.Clone(c.take(2))
	var sequel sequel
	for scanned := false; !scanned || len(c.rest) > 0; { // a picture that is cut short can still be shown
		start, marker := c.number(1), byte(c.number(1))
		for marker == 0xff {
			marker = byte(c.number(1))
		}
		if start == 0xff && marker == endOfImage {
			if sequel.isMoreFrames(c.rest) {
				return nil, errFrames
			}
			return append(out, 0xff, marker), nil
		}
		body := c.take(c.number(2) - 2)
		if c.failed || start != 0xff {
			return nil, errDamaged
		}
		sequel.note(marker, body)
		magic, isShown := shownApps[marker]
		switch {
		case marker < firstApp, isShown && bytes.HasPrefix(body, []byte(magic)):
			out = appendSegment(out, marker, body)
		case marker == exifApp && exif != nil:
			out, exif = appendSegment(out, marker, append([]byte(exifMagic), exif...)), nil
		}
		if marker == startOfScan {
			out, scanned = append(out, c.take(scanSize(c.rest))...), true
		}
	}
	return out, nil
}

// A sequel is what a JPEG's parts tell of whatever follows it. A Motion JPEG video is only one picture after another. It is
// refused, since to cut it would lose the video, and to keep its frames could pass on the original behind an edited photo.
type sequel struct {
	header   []byte // the part that gives the picture's size
	isListed bool   // the photo says that further pictures belong to it
}

func (s *sequel) note(marker byte, body []byte) {
	switch {
	case marker&0xf0 == 0xc0 && !slices.Contains([]byte{0xc4, 0xc8, 0xcc}, marker): // each way of coding has a header of its own
		s.header = appendSegment(nil, marker, body)
	case marker == picturesApp && bytes.HasPrefix(body, []byte("MPF\x00")), marker == exifApp && bytes.Contains(body, []byte("Container:Directory")):
		s.isListed = true
	}
}

// isMoreFrames reports whether another picture follows at once, but for padding, and one of the same size is among the rest.
func (s *sequel) isMoreFrames(rest []byte) bool {
	between, _, found := bytes.Cut(rest, []byte("\xff\xd8\xff"))
	isText := func(b byte) bool { return b > ' ' && b != 0xff }
	return !s.isListed && found && !slices.ContainsFunc(between, isText) && bytes.Contains(rest, s.header)
}

func appendSegment(out []byte, marker byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(out, 0xff, marker), uint16(len(body)+2)), body...)
}

// scanSize is how many bytes come before the next marker that is not part of a scan.
func scanSize(rest []byte) uint64 {
	for i := 1; i < len(rest); i++ {
		if isRestart := rest[i]&0xf8 == 0xd0; rest[i-1] == 0xff && rest[i] != 0 && rest[i] != 0xff && !isRestart {
			return uint64(i - 1)
		}
	}
	return uint64(len(rest))
}

const pngMagic = "\x89PNG\r\n\x1a\n"

var shownChunks = []string{
	"IHDR", "PLTE", "IDAT", "IEND", "tRNS", "bKGD", "pHYs", "acTL", "fcTL", "fdAT",
	"cHRM", "gAMA", "iCCP", "sBIT", "sRGB", "cICP", "mDCV", "cLLI", "CgBI",
}

func stripPNG(file, exif []byte) ([]byte, error) {
	c := cursor{rest: file}
	out := slices.Clone(c.take(uint64(len(pngMagic))))
	for kind := ""; kind != "IEND"; {
		whole := c.rest
		size := c.number(4)
		kind = string(c.take(4))
		switch c.take(size + 4); {
		case c.failed:
			return nil, errDamaged
		case slices.Contains(shownChunks, kind):
			out = append(out, whole[:size+12]...)
		case kind == "eXIf" && exif != nil:
			chunk := append([]byte(kind), exif...)
			out = append(binary.BigEndian.AppendUint32(out, uint32(len(exif))), chunk...)
			out = binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(chunk))
		}
	}
	return out, nil
}

func stripWebP(file, exif []byte) ([]byte, error) {
	const hasExif, hasXMP = 0x08, 0x04
	c := cursor{rest: file[4:], little: true}
	c.rest = c.take(c.number(4))
	out := append([]byte("RIFF\x00\x00\x00\x00"), c.take(4)...)
	for len(c.rest) > 0 {
		kind, body := string(c.take(4)), c.take(c.number(4))
		c.take(min(uint64(len(body)%2), uint64(len(c.rest))))
		switch {
		case kind == "VP8X" && len(body) > 0:
			if body[0] &^= hasXMP; exif == nil {
				body[0] &^= hasExif
			}
		case kind == "EXIF" && exif != nil:
			body = exif
		case !slices.Contains([]string{"VP8 ", "VP8L", "ALPH", "ANIM", "ANMF", "ICCP"}, kind):
			continue
		}
		out = append(binary.LittleEndian.AppendUint32(append(out, kind...), uint32(len(body))), body...)
		out = append(out, make([]byte, len(body)%2)...)
	}
	if c.failed {
		return nil, errDamaged
	}
	binary.LittleEndian.PutUint32(out[4:], uint32(len(out)-8))
	return out, nil
}
