package chat_test

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAPictureWithTooManyPixelsIsOnlyOfferedAsAFile(t *testing.T) {
	_, _, bilal, p := pair(t)
	var huge bytes.Buffer
	dt.Check(png.Encode(&huge, image.NewPaletted(image.Rect(0, 0, 6000, 6000), color.Palette{color.Black})))
	sendFile(t, bilal, "amina", device.About{Name: "huge.png", Type: "image/png"}, huge.Bytes())
	sendFile(t, bilal, "amina", device.About{Name: "road.png", Type: "image/png"}, landscape(300, 200))
	p.shows("a.card[download]", "huge.png")
	p.until(`find(".picture img").naturalWidth === 300 && getComputedStyle(find(".picture img")).visibility === "visible"`)
}
