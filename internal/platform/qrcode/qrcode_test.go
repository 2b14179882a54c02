package qrcode

import (
	"bytes"
	"image/png"
	"strings"
	"testing"
)

func TestATerminalShowsWhatTheImageDoes(t *testing.T) {
	const line = "CAMP-7K3M-QD2A-XW4F-5TNE-HB6R-ZCUV-LP2Y-G4JS"
	file, _ := PNG(line)
	picture, err := png.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	drawing, _ := Terminal(line)
	rows := strings.Split(strings.ReplaceAll(drawing, "\x1b[30;107m", ""), "\n")
	side := picture.Bounds().Dx() / modulePixels
	for y := range side {
		for x := range side {
			block := []rune(rows[y/2])[x]
			red, _, _, _ := picture.At(x*modulePixels, y*modulePixels).RGBA()
			if dark := block == '█' || block == []rune("▀▄")[y%2]; dark != (red == 0) {
				t.Fatalf("they differ at %d, %d", x, y)
			}
		}
	}
}
