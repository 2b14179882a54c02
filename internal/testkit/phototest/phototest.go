// Package phototest makes pictures that tell where they were taken.
package phototest

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/jpeg"
	"slices"
)

// Degrees is how Exif holds the pictures' place, and Town is how their other fields name it.
const (
	Degrees = "\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00\x00\x28\x00\x00\x00\x01\x00\x00\x00\x0c\x00\x00\x00\x01"
	Town    = "Goma"
)

// XMP names the town.
const XMP = `<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">` +
	`<rdf:Description xmlns:photoshop="http://ns.adobe.com/photoshop/1.0/" photoshop:City="` + Town + `"/></rdf:RDF></x:xmpmeta>`

// Turned is the entry of Exif that says that a picture lies on its side.
const Turned = "\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00"

// Exif has that entry, and a latitude.
const Exif = "MM\x00*\x00\x00\x00\x08" +
	"\x00\x02" + Turned + "\x88\x25\x00\x04\x00\x00\x00\x01\x00\x00\x00\x26" + "\x00\x00\x00\x00" +
	"\x00\x01" + "\x00\x02\x00\x05\x00\x00\x00\x03\x00\x00\x00\x38" + "\x00\x00\x00\x00" + Degrees

// Tells reports whether a file has anything of the place.
func Tells(file []byte) bool {
	return bytes.Contains(file, []byte(Degrees)) || bytes.Contains(file, []byte(Town))
}

// Picture is small, and no two of its pixels are alike.
func Picture() image.Image {
	picture := image.NewGray(image.Rect(0, 0, 16, 8))
	for i := range picture.Pix {
		picture.Pix[i] = byte(2 * i)
	}
	return picture
}

// PlainJPEG has only the picture.
func PlainJPEG() []byte {
	var file bytes.Buffer
	jpeg.Encode(&file, Picture(), nil)
	return file.Bytes()
}

// JPEG has the place in its Exif, its XMP and a comment, and in a video that follows the picture.
func JPEG() []byte {
	segment := func(marker byte, body string) []byte {
		return append(binary.BigEndian.AppendUint16([]byte{0xff, marker}, uint16(len(body)+2)), body...)
	}
	plain := PlainJPEG()
	return slices.Concat(plain[:2], segment(0xe1, "Exif\x00\x00"+Exif), segment(0xe1, "http://ns.adobe.com/xap/1.0/\x00"+XMP), segment(0xfe, Town),
		plain[2:], []byte("\x00\x00\x00\x0cftypmp42"+Town))
}
