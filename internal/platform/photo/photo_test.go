package photo_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/gif"
	"image/jpeg"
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

// bigTIFF has a directory of GPS with a latitude.
func bigTIFF() string {
	wide := func(n int) string { return big(0) + big(n) }
	return "MM\x00+\x00\x08\x00\x00" + wide(16) +
		wide(1) + "\x88\x25\x00\x12" + wide(1) + wide(52) + wide(0) +
		wide(1) + "\x00\x02\x00\x05" + wide(3) + wide(88) + wide(0) + pt.Degrees + pixels
}

// matroska is a live recording, whose segment and cluster have no size.
func matroska(trackType string) string {
	element := func(id, body string) string { return id + string([]byte{0x80 | byte(len(body))}) + body }
	tag := element("\x73\x73", element("\x67\xc8", element("\x45\xa3", "LOCATION")+element("\x44\x87", pt.Town)))
	return element("\x1a\x45\xdf\xa3", element("\x42\x82", "webm")) + "\x18\x53\x80\x67\xff" + element("\x16\x54\xae\x6b", element("\xae", element("\x83", trackType))) +
		element("\x12\x54\xc3\x67", tag) + "\x1f\x43\xb6\x75\xff" + element("\xa3", pixels) + element("\x12\x54\xc3\x67", tag)
}

func placedGIF() string {
	var plain strings.Builder
	gif.Encode(&plain, pt.Picture(), nil)
	ramp := []byte{1} // it leads a reader that takes the XMP for blocks to the end
	for i := range 256 {
		ramp = append(ramp, byte(255-i))
	}
	comment := "\x21\xfe" + string([]byte{byte(len(pt.Town))}) + pt.Town + "\x00"
	return strings.TrimSuffix(plain.String(), ";") + comment + "\x21\xff\x0bXMP DataXMP" + pt.XMP + string(ramp) + "\x00;"
}

// placedPhotoshop also has a photo in a layer.
func placedPhotoshop() string {
	resource := func(id int, body string) string {
		return "8BIM" + big(id)[2:] + "\x00\x00" + big(len(body)) + body + "\x00"[:len(body)%2]
	}
	resources, layers := resource(1005, "its density")+resource(1028, pt.Town)+resource(1058, pt.Exif)+resource(1060, pt.XMP), "Exif\x00\x00"+pt.Exif
	return "8BPS\x00\x01" + strings.Repeat("\x00", 20) + big(0) + big(len(resources)) + resources + big(len(layers)) + layers + pixels
}

var placed = map[string]string{
	"JPEG":                    string(pt.JPEG()),
	"PNG":                     placedPNG(),
	"WebP":                    placedWebP(),
	"HEIC":                    placedHEIC(),
	"JPEG XL":                 box("JXL ", "\r\n\x87\n") + box("ftyp", "jxl ") + box("Exif", big(0), pt.Exif) + box("jxlc", pixels),
	"JPEG 2000":               box("jP  ", "\r\n\x87\n") + box("ftyp", "jp2 ") + box("uuid", "JpgTiffExif->JP2", pt.Exif) + box("xml ", pt.XMP) + box("jp2c", pixels),
	"GIF":                     placedGIF(),
	"Photoshop":               placedPhotoshop(),
	"a video":                 video("vide", "avc1"),
	"an old QuickTime video":  strings.Replace(video("vide", "avc1"), "ftyp", "wide", 1),
	"WebM":                    matroska("\x01"),
	"BigTIFF":                 bigTIFF(),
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
		if saysItElsewhere := strings.Contains(file[:20], "ftyp") || !strings.Contains(file, pt.Turned); !saysItElsewhere && !bytes.Contains(stripped, []byte(pt.Turned)) {
			t.Errorf("%s no longer says which way is up", name)
		}
	}
}

func TestAFileWithNothingToTellStaysAsItIs(t *testing.T) {
	plain := pt.PlainJPEG()
	for _, file := range [][]byte{nil, []byte("We are in " + pt.Town), []byte("The free road is wide"), plain, plain[:len(plain)-9]} {
		if stripped, err := photo.Strip(slices.Clone(file)); err != nil || !bytes.Equal(stripped, file) {
			t.Errorf("%q gives %v, and %q", file, err, stripped)
		}
	}
}

func TestWhatCannotBeTakenApartIsRefused(t *testing.T) {
	refused := map[string]string{"a video with a route": video("meta", "gpmd"), "a video with subtitles": matroska("\x11"), "Canon's CR3": box("ftyp", "crx ")}
	for name, file := range placed {
		refused[name+", cut short"] = file[:min(len(file)/3, 50)]
	}
	for name, file := range refused {
		if _, err := photo.Strip([]byte(file)); !errors.Is(err, photo.ErrPlace) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestAMotionJPEGIsNotCutToItsFirstFrame(t *testing.T) {
	frame := string(pt.PlainJPEG())
	for name, file := range map[string]string{
		"two frames":          frame + frame,
		"padded frames":       strings.Repeat(frame+"\x00\x00\xff", 250),
		"frames with a place": strings.Repeat(withApp(frame, "\xe1", "Exif\x00\x00"+pt.Exif), 3),
	} {
		if stripped, err := photo.Strip([]byte(file)); !errors.Is(err, photo.ErrPlace) || !strings.Contains(err.Error(), "Motion JPEG") {
			t.Errorf("%s gives %v, and %d of %d bytes", name, err, len(stripped), len(file))
		}
	}
}

func TestThePicturesBehindAPhotoAreLeftOut(t *testing.T) {
	plain := string(pt.PlainJPEG())
	var preview strings.Builder
	jpeg.Encode(&preview, image.NewGray(image.Rect(0, 0, 1, 1)), nil)
	for name, file := range map[string]string{
		"a preview":           plain + preview.String(),
		"a listed picture":    withApp(plain, "\xe2", "MPF\x00") + plain,
		"a container's":       withApp(plain, "\xe1", "http://ns.adobe.com/xap/1.0/\x00<Container:Directory/>") + plain,
		"a maker's own block": plain + "DualShot_1" + plain,
	} {
		if stripped, err := photo.Strip([]byte(file)); err != nil || string(stripped) != plain {
			t.Errorf("%s gives %v, and %q", name, err, stripped)
		}
	}
}

func withApp(picture, marker, body string) string {
	return picture[:2] + "\xff" + marker + big(len(body) + 2)[2:] + body + picture[2:]
}

func TestAPlaceIsFoundInEachFormat(t *testing.T) {
	for name, file := range placed {
		stripped, _ := photo.Strip([]byte(file))
		if before, after := photo.HasPlace([]byte(file)), photo.HasPlace(stripped); !before || after {
			t.Errorf("%s has a place: %v before, and %v after", name, before, after)
		}
	}
	if sound := box("ftyp", "M4A ") + box("moov", box("udta", "its encoder")) + box("mdat", "location"); photo.HasPlace([]byte(sound)) {
		t.Error("a sound has a place")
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
