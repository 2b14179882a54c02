package photo

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// No phone's camera writes GIF, JPEG 2000 or Photoshop's format. But an editor that saves a photo as one copies its place too.

// shownInGIF are the only extensions for applications that are kept. They tell of looping and of colours.
var shownInGIF = []string{"\x0bNETSCAPE2.0", "\x0bANIMEXTS1.0", "\x0bICCRGBG1012"}

func stripGIF(file, _ []byte) ([]byte, error) {
	const image, extension, trailer = 0x2c, 0x21, 0x3b
	const plainText, control, application = 0x01, 0xf9, 0xff
	c := cursor{rest: file}
	since := func(whole []byte) []byte { return whole[:len(whole)-len(c.rest)] }
	takeColours := func(flags uint64) { c.take(flags >> 7 * 3 << (flags&7 + 1)) }
	c.take(10)
	flags := c.number(1)
	c.take(2)
	takeColours(flags)
	out := slices.Clone(since(file))
	for shown := false; !shown || len(c.rest) > 0; { // many programs leave the trailer out
		whole, keep := c.rest, true
		switch c.number(1) {
		case trailer:
			return append(out, trailer), nil
		case image:
			c.take(8)
			takeColours(c.number(1))
			c.take(1)
			shown = true
		case extension:
			kind := c.number(1)
			isNamed := func(name string) bool { return bytes.HasPrefix(c.rest, []byte(name)) }
			keep = kind == control || kind == plainText || kind == application && slices.ContainsFunc(shownInGIF, isNamed)
		default:
			return nil, errDamaged
		}
		for len(c.take(c.number(1))) > 0 {
		}
		if c.failed {
			return nil, errDamaged
		}
		if keep {
			out = append(out, since(whole)...)
		}
	}
	return out, nil
}

// stripJPEG2000 frees boxes where they lie, since some files name their parts by offsets.
func stripJPEG2000(file, _ []byte) ([]byte, error) {
	t := tree{file: file}
	for _, b := range t.boxesIn(file) {
		switch {
		case b.is("moov"):
			t.clearMovie(b.body)
		case b.is("jp2h", "jpch", "jplh"):
			for _, inner := range t.boxesIn(b.body) {
				if !inner.is("ihdr", "bpcc", "colr", "pclr", "cmap", "cdef", "res ", "cgrp", "opct", "creg") {
					inner.free()
				}
			}
		case !b.is("jP  ", "ftyp", "rreq", "jp2c", "ftbl", "comp", "mdat"):
			b.free()
		}
	}
	return file, t.err
}

// shownResources are those of a Photoshop file that tell of density, colours, channels and the state of its layers.
var shownResources = []uint64{1005, 1006, 1007, 1024, 1026, 1037, 1039, 1041, 1045, 1046, 1047, 1049, 1053, 1057, 1064, 1067, 1077}

// stripPhotoshop writes the file's resources afresh. A layer may hold a whole photo, whose fields are overwritten where they lie.
func stripPhotoshop(file, _ []byte) ([]byte, error) {
	const header = 26
	c := cursor{rest: file}
	c.take(header)
	c.take(c.number(4))
	head := file[:len(file)-len(c.rest)]
	resources := cursor{rest: c.take(c.number(4))}
	var kept []byte
	for len(resources.rest) > 0 {
		whole := resources.rest
		resources.take(4)
		id := resources.number(2)
		resources.take(resources.number(1) | 1) // its name, padded
		size := resources.number(4)
		resources.take(size + size%2)
		if slices.Contains(shownResources, id) {
			kept = append(kept, whole[:len(whole)-len(resources.rest)]...)
		}
	}
	if c.failed || resources.failed {
		return nil, errDamaged
	}
	if err := clearEmbedded(c.rest); err != nil {
		return nil, err
	}
	return slices.Concat(head, binary.BigEndian.AppendUint32(nil, uint32(len(kept))), kept, c.rest), nil
}
