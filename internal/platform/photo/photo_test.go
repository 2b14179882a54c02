package photo_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/png"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/photo"
	pt "tideline.example/driftwood/internal/testkit/phototest"
)

const pixels = "the coded picture"

func big(n int) string    { return string(binary.BigEndian.AppendUint32(nil, uint32(n))) }
func little(n int) string { return string(binary.LittleEndian.AppendUint32(nil, uint32(n))) }

func box(kind string, parts ...string) string {
	body := strings.Join(parts, "")
	return big(8+len(body)) + kind + body
}

func placedPNG() string {
	chunk := func(kind, body string) string {
		return big(len(body)) + kind + body + big(int(crc32.ChecksumIEEE([]byte(kind+body))))
	}
	const afterHeader = 33
	var plain strings.Builder
	png.Encode(&plain, pt.Picture())
	return plain.String()[:afterHeader] + chunk("eXIf", pt.Exif) + chunk("iTXt", "XML:com.adobe.xmp\x00\x00\x00\x00\x00"+pt.XMP) + plain.String()[afterHeader:]
}

func placedWebP() string {
	chunk := func(kind, body string) string { return kind + little(len(body)) + body + "\x00"[:len(body)%2] }
	return chunk("RIFF", "WEBP"+chunk("VP8X", "\x0c\x00\x00\x00\x0f\x00\x00\x07\x00\x00")+chunk("VP8 ", pixels)+chunk("EXIF", pt.Exif)+chunk("XMP ", pt.XMP))
}

func placedHEIC() string {
	items := []struct{ kind, data string }{{"hvc1", pixels}, {"Exif", big(6) + "Exif\x00\x00" + pt.Exif}, {"mime", pt.XMP}}
	head := box("ftyp", "heic\x00\x00\x00\x00mif1")
	var kinds, places, data string
	for i, item := range items {
		id := big(i + 1)[2:]
		kinds += box("infe", "\x02\x00\x00\x00", id, "\x00\x00", item.kind, "\x00")
		places += id + "\x00\x00\x00\x00\x00\x01" + big(len(head)+8+len(data)) + big(len(item.data))
		data += item.data
	}
	meta := box("meta", big(0), box("iinf", big(0), "\x00\x03", kinds), box("iloc", "\x01\x00\x00\x00\x44\x00\x00\x03", places))
	return head + box("mdat", data) + meta + box("mpvd", pt.Town)
}

func video(handler, coding string) string {
	media := box("mdia", box("hdlr", big(0), big(0), handler), box("minf", box("stbl", box("stsd", big(0), big(1), box(coding)))))
	place := box("udta", box("\xa9xyz", pt.Town))
	return box("ftyp", "qt  ") + box("moov", box("trak", media, place), place, box("meta", pt.Town)) + box("mdat", pixels) + box("uuid", pt.XMP)
}

var placed = map[string]string{
	"JPEG":                    string(pt.JPEG()),
	"PNG":                     placedPNG(),
	"WebP":                    placedWebP(),
	"HEIC":                    placedHEIC(),
	"JPEG XL":                 box("JXL ", "\r\n\x87\n") + box("ftyp", "jxl ") + box("Exif", big(0), pt.Exif) + box("jxlc", pixels),
	"a video":                 video("vide", "avc1"),
	"a raw file with preview": pt.Exif + pixels + "Exif\x00\x00" + pt.Exif + pt.XMP,
	"Fujifilm's raw file":     "FUJIFILMCCD-RAW " + "Exif\x00\x00" + pt.Exif + pixels,
}

func TestEachFormatLosesItsPlaceAndKeepsItsPicture(t *testing.T) {
	for name, file := range placed {
		stripped, err := photo.Strip([]byte(file))
		if err != nil || pt.Tells(stripped) || !photo.Is([]byte(file[:photo.Head])) {
			t.Errorf("%s gives %v, and %q", name, err, stripped)
			continue
		}
		before, _, undecoded := image.Decode(strings.NewReader(file))
		after, _, _ := image.Decode(bytes.NewReader(stripped))
		if undecoded == nil && !reflect.DeepEqual(before, after) || undecoded != nil && !bytes.Contains(stripped, []byte(pixels)) {
			t.Errorf("%s has lost its picture", name)
		}
		if saysItElsewhere := strings.Contains(file[:20], "ftyp"); !saysItElsewhere && !bytes.Contains(stripped, []byte(pt.Turned)) {
			t.Errorf("%s no longer says which way is up", name)
		}
	}
}

func TestAFileWithNothingToTellStaysAsItIs(t *testing.T) {
	plain := pt.PlainJPEG()
	for _, file := range [][]byte{nil, []byte("We are in " + pt.Town), plain, plain[:len(plain)-9]} {
		if stripped, err := photo.Strip(slices.Clone(file)); err != nil || !bytes.Equal(stripped, file) {
			t.Errorf("%q gives %v, and %q", file, err, stripped)
		}
	}
}

func TestWhatCannotBeTakenApartIsRefused(t *testing.T) {
	refused := map[string]string{"a video with a route": video("meta", "gpmd"), "Canon's CR3": box("ftyp", "crx ")}
	for name, file := range placed {
		refused[name+", cut short"] = file[:min(len(file)/3, 50)]
	}
	for name, file := range refused {
		if _, err := photo.Strip([]byte(file)); !errors.Is(err, photo.ErrPlace) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func FuzzStrip(f *testing.F) {
	for _, file := range placed {
		f.Add([]byte(file))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		if stripped, err := photo.Strip(slices.Clone(file)); err == nil && photo.HasPlace(stripped) {
			t.Errorf("%q has a place", stripped)
		}
	})
}
