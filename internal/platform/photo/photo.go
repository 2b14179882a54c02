// Package photo takes out of a photo or a video what tells where it was made. It never touches the picture itself.
//
// Where a format allows, only what is needed to show the picture is kept, so a place cannot hide in a field that nobody
// has thought of. A file that cannot be taken apart is refused.
package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bep/imagemeta"
)

// ErrPlace reports a file that may say where it was made, and of which that cannot be taken out.
var ErrPlace = errors.New("this photo or video may tell where it was taken")

var (
	errDamaged   = fmt.Errorf("%w, which cannot be removed from a file that is damaged or of an unknown kind", ErrPlace)
	errFrames    = fmt.Errorf("%w, which cannot be removed from a Motion JPEG video", ErrPlace)
	errDataTrack = fmt.Errorf("%w, in a track of data that cannot be removed", ErrPlace)
)

// Head is how many of a file's first bytes Is needs.
const Head = 16

type format struct {
	read  imagemeta.ImageFormat
	strip func(file []byte, exif []byte) ([]byte, error) // exif is all that should be left of an Exif block, or nil
}

func formatOf(file []byte) (f format, known bool) {
	has := func(at int, magics ...string) bool {
		return slices.ContainsFunc(magics, func(magic string) bool { return bytes.HasPrefix(file[min(at, len(file)):], []byte(magic)) })
	}
	switch {
	case has(0, "\xff\xd8\xff"):
		return format{imagemeta.JPEG, stripJPEG}, true
	case has(0, pngMagic):
		return format{imagemeta.PNG, stripPNG}, true
	case has(0, "RIFF") && has(8, "WEBP"):
		return format{imagemeta.WebP, stripWebP}, true
	case has(0, "\x00\x00\x00\x0cJXL "):
		return format{imagemeta.JXL, stripJXL}, true
	case has(0, "\x00\x00\x00\x0cjP  "):
		return format{strip: stripJPEG2000}, true
	case has(0, "GIF87a", "GIF89a"):
		return format{strip: stripGIF}, true
	case has(0, "8BPS\x00\x01", "8BPS\x00\x02"):
		return format{strip: stripPhotoshop}, true
	case has(0, "\x00\x00") && has(4, "ftyp", "wide", "free", "skip"), has(4, "moov", "mdat") && file[0] < '\t': // older videos have no ftyp
		return format{imagemeta.HEIF, stripBoxes}, true
	case has(0, "\x1a\x45\xdf\xa3"):
		return format{strip: stripMatroska}, true
	case has(0, "II*\x00", "MM\x00*", "II+\x00\x08\x00", "MM\x00+\x00\x08", "IIRO\x08\x00", "IIRS\x08\x00", "MMOR\x00\x00", "IIU\x00"): // the last four are Olympus's and Panasonic's
		return format{imagemeta.TIFF, stripTIFF}, true
	case has(0, "FUJIFILMCCD-RAW"):
		return format{imagemeta.TIFF, func(file, _ []byte) ([]byte, error) { return file, clearEmbedded(file) }}, true
	}
	return format{}, false
}

// Is reports whether a file that starts so is one for Strip.
func Is(head []byte) bool {
	_, known := formatOf(head)
	return known
}

// Strip returns a file without its place, and may overwrite the one that it is given. It keeps which way is up.
// The same file always gives the same result. Any other kind of file is returned as it is.
func Strip(file []byte) ([]byte, error) {
	f, known := formatOf(file)
	if !known {
		return file, nil
	}
	orientation, _ := f.inspect(file)
	stripped, err := f.strip(file, exifWith(orientation))
	if err != nil {
		return nil, err
	}
	if _, placed := f.inspect(stripped); placed {
		return nil, errDamaged
	}
	return stripped, nil
}

// HasPlace reports whether a file is a photo or a video in which a place can be read.
func HasPlace(file []byte) bool {
	f, known := formatOf(file)
	if !known {
		return false
	}
	if _, placed := f.inspect(file); placed {
		return true
	}
	// The second reader knows no video and few raw files. A field's name counts only outside the picture, where it is no chance.
	stripped, _ := f.strip(slices.Clone(file), nil)
	isTakenOut := func(name string) bool { return bytes.Count(file, []byte(name)) > bytes.Count(stripped, []byte(name)) }
	return slices.ContainsFunc(placeFields, isTakenOut)
}

// placeFields are how videos and XMP name a place, and how a latitude's entry starts in each kind of TIFF.
var placeFields = []string{
	"\xa9xyz", "loci\x00\x00\x00\x00", "quicktime.location", "mdtalocation", "LOCATION", "GPSLatitude", "photoshop:City", "Iptc4xmpCore:Location",
	"\x02\x00\x05\x00\x03\x00\x00\x00", "\x00\x02\x00\x05\x00\x00\x00\x03", "\x00\x02\x00\x05\x00\x00\x00\x00\x00\x00\x00\x03",
}

var placeTag = regexp.MustCompile(`(?i)GPS.*(Latitude|Longitude)|^(City|Sub-?location)$`)

// inspect is a second reader's view of a file. What that cannot read counts for nothing.
func (f format) inspect(file []byte) (orientation uint16, placed bool) {
	imagemeta.Decode(imagemeta.Options{
		R: bytes.NewReader(file), ImageFormat: f.read,
		ShouldHandleTag: func(imagemeta.TagInfo) bool { return true },
		HandleTag: func(tag imagemeta.TagInfo) error {
			if turn, isShort := tag.Value.(uint16); isShort && tag.Tag == "Orientation" && strings.HasPrefix(tag.Namespace, "IFD0") {
				orientation = turn
			}
			// The reader gives the fields of another directory the names that their numbers have among those of GPS.
			placed = placed || placeTag.MatchString(tag.Tag) && !strings.Contains(tag.Namespace, "Interoperability")
			return nil
		},
	})
	return orientation, placed
}

const exifMagic = "Exif\x00\x00"

// exifWith returns an Exif block that says only which way is up, or nil if the picture is upright.
func exifWith(orientation uint16) []byte {
	if orientation < 2 || orientation > 8 {
		return nil
	}
	const header, oneEntry, tagOfOneShort = "MM\x00*\x00\x00\x00\x08", "\x00\x01", "\x01\x12\x00\x03\x00\x00\x00\x01"
	return append(binary.BigEndian.AppendUint16([]byte(header+oneEntry+tagOfOneShort), orientation), make([]byte, 6)...)
}

// A cursor reads a file's numbers. Once it has run past the end, it has failed and gives only zeros.
type cursor struct {
	rest   []byte
	little bool
	failed bool
}

func (c *cursor) take(size uint64) (taken []byte) {
	if c.failed = c.failed || size > uint64(len(c.rest)); c.failed {
		c.rest = nil
		return nil
	}
	taken, c.rest = c.rest[:size:size], c.rest[size:]
	return taken
}

func (c *cursor) number(size uint64) (n uint64) {
	for i, b := range c.take(size) {
		if c.little {
			n |= uint64(b) << (8 * i)
		} else {
			n = n<<8 | uint64(b)
		}
	}
	return n
}

// part returns some bytes of a file, or reports that it lacks them.
func part(file []byte, at, size uint64) (_ []byte, found bool) {
	c := cursor{rest: file}
	c.take(at)
	found = !c.failed && size <= uint64(len(c.rest))
	return c.take(size), found
}
