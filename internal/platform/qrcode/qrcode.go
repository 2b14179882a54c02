// Package qrcode draws QR codes.
package qrcode

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"strings"
	"sync"

	qr "github.com/piglig/go-qr"
)

const (
	modulePixels = 4 // about 300 pixels a side; the time to encode grows with the area
	quietModules = 4 // the margin that scanners need
)

// PNG draws a line as an image.
func PNG(line string) ([]byte, error) {
	code, err := qr.EncodeText(line, qr.Medium)
	if err != nil {
		return nil, err
	}
	// The library's own images have 32 bits a pixel, and take many times as long to compress.
	side := (code.Size() + 2*quietModules) * modulePixels
	picture := image.NewPaletted(image.Rect(0, 0, side, side), color.Palette{color.White, color.Black})
	for y := 0; y < side; y += modulePixels {
		row := picture.Pix[y*side:][:side]
		for x := range row {
			if code.Module(x/modulePixels-quietModules, y/modulePixels-quietModules) {
				row[x] = 1
			}
		}
		for repeat := 1; repeat < modulePixels; repeat++ {
			copy(picture.Pix[(y+repeat)*side:], row)
		}
	}
	var out bytes.Buffer
	err = (&png.Encoder{CompressionLevel: png.BestSpeed, BufferPool: &encoders}).Encode(&out, picture)
	return out.Bytes(), err
}

// Drew reports whether a file looks like one of PNG's: a square in two colours.
func Drew(file []byte) bool {
	config, err := png.DecodeConfig(bytes.NewReader(file))
	palette, _ := config.ColorModel.(color.Palette)
	return err == nil && config.Width == config.Height && len(palette) == 2
}

// encoders saves a megabyte of compressor for each image.
var encoders encoderPool

type encoderPool struct{ pool sync.Pool }

func (p *encoderPool) Get() *png.EncoderBuffer {
	buffer, _ := p.pool.Get().(*png.EncoderBuffer)
	return buffer
}

func (p *encoderPool) Put(buffer *png.EncoderBuffer) { p.pool.Put(buffer) }

// Terminal draws a line in text, two modules to a character. It is black on white whatever the terminal's colours.
func Terminal(line string) (string, error) {
	code, err := qr.EncodeText(line, qr.Medium)
	if err != nil {
		return "", err
	}
	blocks := map[[2]bool]string{{false, false}: " ", {true, false}: "▀", {false, true}: "▄", {true, true}: "█"}
	var out strings.Builder
	for y := -quietModules; y < code.Size()+quietModules; y += 2 {
		out.WriteString("\x1b[30;107m")
		for x := -quietModules; x < code.Size()+quietModules; x++ {
			out.WriteString(blocks[[2]bool{code.Module(x, y), code.Module(x, y+1)}])
		}
		out.WriteString("\x1b[0m\n")
	}
	return out.String(), nil
}
