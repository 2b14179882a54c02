package photo

import (
	"bytes"
	"slices"
)

// HEIC, AVIF, MP4 and QuickTime are trees of boxes (ISO/IEC 14496-12), which name each other's bytes by their offsets.
// So a box that goes becomes free space of the same size. Which way is up is said outside their Exif.

type box struct {
	kind, body, whole []byte
}

func (b box) is(kinds ...string) bool { return slices.Contains(kinds, string(b.kind)) }

func (b box) free() {
	copy(b.kind, "free")
	clear(b.body)
}

// A tree is a file of boxes that is being gone through.
type tree struct {
	file []byte
	err  error
}

func (t *tree) check(sound bool) {
	if !sound && t.err == nil {
		t.err = errDamaged
	}
}

func (t *tree) boxesIn(data []byte) (boxes []box) {
	const header, mostBoxes = 8, 1 << 16
	c := cursor{rest: data}
	for len(c.rest) >= header && len(boxes) < mostBoxes {
		whole := c.rest
		size, kind := c.number(4), c.take(4)
		switch size {
		case 0: // to the end
			size = header + uint64(len(c.rest))
		case 1:
			size = c.number(8) - 8
		}
		body := c.take(size - header)
		boxes = append(boxes, box{kind, body, whole[:len(whole)-len(c.rest)]})
	}
	t.check(!c.failed && len(c.rest) < header)
	return boxes
}

// find returns the body of the first box at the end of a path, or nil.
func (t *tree) find(data []byte, path ...string) []byte {
	for _, kind := range path {
		boxes := t.boxesIn(data)
		at := slices.IndexFunc(boxes, func(b box) bool { return b.is(kind) })
		if at < 0 {
			return nil
		}
		data = boxes[at].body
	}
	return data
}

func stripBoxes(file, _ []byte) ([]byte, error) {
	t := tree{file: file}
	for _, b := range t.boxesIn(file) {
		switch {
		case b.is("ftyp"):
			t.check(!bytes.HasPrefix(b.body, []byte("crx "))) // Canon's CR3 cannot be shown without its maker's boxes
		case b.is("meta") && len(b.body) > 4:
			t.clearItems(b.body[4:])
		case b.is("moov"):
			t.clearMovie(b.body)
		case !b.is("mdat", "moof", "mfra", "sidx", "styp", "wide"):
			b.free()
		}
	}
	return file, t.err
}

// stripJXL can leave boxes out, since JPEG XL has no offsets between them.
func stripJXL(file, _ []byte) (out []byte, err error) {
	t := tree{file: file}
	for _, b := range t.boxesIn(file) {
		if b.is("JXL ", "ftyp", "jxll", "jxli", "jxlc", "jxlp") {
			out = append(out, b.whole...)
		}
	}
	return out, t.err
}

func (t *tree) clearMovie(movie []byte) {
	for _, b := range t.boxesIn(movie) {
		if b.is("trak") {
			t.clearTrack(b.body)
		} else if !b.is("mvhd", "mvex", "iods") {
			b.free()
		}
	}
}

// clearTrack refuses a track of data that may be a route, as those of drones and action cameras are.
func (t *tree) clearTrack(track []byte) {
	for _, b := range t.boxesIn(track) {
		if !b.is("tkhd", "tref", "tapt", "edts", "mdia") {
			b.free()
		}
	}
	handler, _ := part(t.find(track, "mdia", "hdlr"), 8, 4)
	samples := t.find(track, "mdia", "minf", "stbl", "stsd")
	coding, _ := part(samples, 12, 4)
	isPhonesOwn := (box{kind: coding}).is("mebx", "mett") && !bytes.Contains(samples, []byte("location")) // of focus, light and motion
	if !(box{kind: handler}).is("vide", "soun", "pict", "auxv", "tmcd") && !isPhonesOwn && t.err == nil {
		t.err = errDataTrack
	}
}

// emptyExif is an Exif item with no fields.
const emptyExif = "\x00\x00\x00\x06" + exifMagic + "MM\x00*\x00\x00\x00\x08\x00\x00\x00\x00\x00\x00"

// clearItems overwrites the items of a still picture that describe it.
func (t *tree) clearItems(meta []byte) {
	kinds := t.itemKinds(t.find(meta, "iinf"))
	if len(kinds) == 0 {
		clear(t.find(meta, "ilst")) // it is a video's list of tags
		return
	}
	c := cursor{rest: t.find(meta, "iloc")}
	version, sizes := c.number(4)>>24, c.number(2)
	idSize, hasMethod := 2+2*(version/2), min(version, 1)
	offsetSize, lengthSize, baseSize, indexSize := sizes>>12, sizes>>8&15, sizes>>4&15, sizes&15*hasMethod
	for items := c.number(idSize); items > 0 && !c.failed; items-- {
		kind, method := kinds[c.number(idSize)], c.number(2*hasMethod)&15
		c.take(2)
		base, source := c.number(baseSize), t.file
		for extent := range c.number(2) {
			c.take(indexSize)
			at, size := base+c.number(offsetSize), c.number(lengthSize)
			if t.check(!c.failed && lengthSize > 0); t.err != nil {
				return
			}
			if kind != "Exif" && kind != "mime" && kind != "uri " {
				continue
			}
			if method == 1 {
				source = t.find(meta, "idat")
			}
			data, found := part(source, at, size)
			t.check(found && size > 0 && method <= 1)
			if clear(data); kind == "mime" {
				blank(data)
			} else if kind == "Exif" && extent == 0 {
				copy(data, emptyExif)
			}
		}
	}
	t.check(!c.failed)
}

// itemKinds reads a list of items, by their ids.
func (t *tree) itemKinds(list []byte) map[uint64]string {
	kinds, c := make(map[uint64]string), cursor{rest: list}
	c.take(2 + 2*min(c.number(4)>>24, 1))
	for _, b := range t.boxesIn(c.rest) {
		item := cursor{rest: b.body}
		version := item.number(4) >> 24
		id := item.number(2 + 2*(version/3))
		item.take(2)
		kinds[id] = string(item.take(4))
		t.check(!item.failed && version >= 2)
	}
	return kinds
}
