package chat_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// landscape draws a sky, hills and a road.
func landscape(width, height int) []byte {
	img := image.NewRGBA(image.Rect(0, 0, width, height))
	for i := range width * height {
		x, y := float64(i%width)/float64(width), float64(i/width)/float64(height)
		shade := color.RGBA{uint8(120 + 200*min(y, .6)), uint8(180 + 90*min(y, .6)), 240, 255}
		switch horizon := .6 + .03*math.Sin(5*x); {
		case y > horizon && math.Abs(x-.55+.3*(y-.6)) < .01+.4*(y-horizon):
			shade = color.RGBA{190, 165, 125, 255}
		case y > horizon:
			shade = color.RGBA{105, uint8(200 - 70*y), 80, 255}
		case y > .38+.09*math.Sin(9*x)+.03*math.Sin(23*x):
			shade = color.RGBA{105, 125, 145, 255}
		}
		img.SetRGBA(i%width, i/width, shade)
	}
	var file bytes.Buffer
	dt.Check(png.Encode(&file, img))
	return file.Bytes()
}

// attachment waits for a file of the message after a position.
func attachment(t *testing.T, d *device.Device, after uint64, index int) (device.Attachment, []byte) {
	pos := dt.Next(t, d, after).Pos
	var about device.Attachment
	eventually(t, "the whole file", func() bool {
		about = dt.Must(d.Incoming(pos)).Attachments[index]
		return about.State.String() == "complete"
	})
	return about, dt.Must(io.ReadAll(dt.Must(d.Attachments().Open(pos, index))))
}

func sendFile(t *testing.T, from *device.Device, to string, about device.About, contents []byte) {
	file := dt.Must(from.Attachments().Store(dt.Context(t), about, bytes.NewReader(contents)))
	defer file.Close()
	dt.Must(from.SendWith(dt.Context(t), to, nil, device.Terms{Attachments: []device.File{file.File}}))
}

func TestPhotosAndFiles(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		n := dt.Start(t, 1)
		amina, bilal := n.Device("amina"), n.Device("bilal")
		p := open(t, amina, width)
		p.talkTo("bilal")

		p.upload("photos", "bridge.png", landscape(2400, 1200))
		p.until(`find("#extras img").naturalWidth === 1600`)
		p.press("#text", "The road north")
		p.look("photo-preview")
		if sent := dt.Must(amina.Outbox(0, 1)); len(sent) > 0 {
			t.Errorf("the photo left before Send: %+v", sent)
		}
		p.click("#send", "")
		photo, contents := attachment(t, bilal, 0, 0)
		if got := dt.Must(jpeg.DecodeConfig(bytes.NewReader(contents))); got.Width != 1600 || photo.Name != "bridge.jpg" {
			t.Errorf("the photo arrived as %s, %d pixels wide", photo.Name, got.Width)
		}
		p.until(`find(".mine .picture img").naturalWidth === 1600`)

		// A JPEG that needs no reducing loses its metadata too, unless it goes as a file.
		const place = "Exif\x00\x00taken at the safe house"
		var plain bytes.Buffer
		dt.Check(jpeg.Encode(&plain, image.NewGray(image.Rect(0, 0, 64, 48)), nil))
		tagged := append(append([]byte{0xff, 0xd8, 0xff, 0xe1, 0, byte(2 + len(place))}, place...), plain.Bytes()[2:]...)
		p.upload("photos", "notes.png", []byte("not a picture"))
		p.shows("#toast", "not a picture")
		p.upload("photos", "house.jpg", tagged)
		p.upload("files", "منزل.jpg", tagged)
		p.shows("#extras", "منزل.jpg")
		p.talkTo("chen")
		p.talkTo("bilal")
		p.click("#send", "")
		if _, got := attachment(t, bilal, 1, 0); dt.Must(jpeg.DecodeConfig(bytes.NewReader(got))).Width != 64 || bytes.Contains(got, []byte("safe house")) {
			t.Errorf("the small photo arrived as %.100q", got)
		}
		if file, got := attachment(t, bilal, 1, 1); file.Name != "منزل.jpg" || !bytes.Equal(got, tagged) {
			t.Errorf("the file arrived as %s, with %.100q", file.Name, got)
		}

		// A photo that is not fetched shows its preview.
		amina.Attachments().SetFetchLimit(1)
		sendFile(t, bilal, "amina", device.About{Name: photo.Name, Type: photo.Type, Preview: photo.Preview}, contents)
		p.until(`find("li:not(.mine) canvas").getContext("2d").getImageData(0, 0, 1, 1).data[2] > 200`) // the sky
		p.look("photo-not-fetched")
		p.click(".transfer button", "Download")
		p.until(`find("li:not(.mine) img").naturalWidth === 1600 && find("li:not(.mine) .picture").onclick`)
		p.click("li:not(.mine) .picture", "")
		p.shows(".viewer a[download]", "Save")
		p.look("viewer")
		p.click("dialog button", "Close")

		// A script may send a picture as the body.
		dt.Must(bilal.Send(dt.Context(t), "amina", landscape(40, 20), ""))
		p.until(`find(".fetched img").naturalWidth === 40`)
	})
}

// A valve stalls a device's links, with no error, once so many bytes have come in or gone out.
type valve struct{ allowed atomic.Int64 }

type valved struct {
	net.Conn
	valve  *valve
	closed atomic.Bool
}

func (v *valve) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &valved{Conn: conn, valve: v}, nil
}

func (c *valved) pass(n int) {
	for c.valve.allowed.Load() <= 0 && !c.closed.Load() {
		time.Sleep(5 * time.Millisecond)
	}
	c.valve.allowed.Add(-int64(n))
}

func (c *valved) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.pass(n)
	return n, err
}

func (c *valved) Write(p []byte) (int, error) {
	c.pass(len(p))
	return c.Conn.Write(p)
}

func (c *valved) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func TestAStalledLinkShowsProgressAndLosesNothingInARestart(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		const size, partway = 4 << 20, `(({value, max}) => value > 0 && value < max)(find("progress"))`
		n, link := dt.Start(t, 1), new(valve)
		dir, bilal := n.Folder("amina"), n.Device("bilal")
		link.allowed.Store(size / 2)
		amina := dt.Open(t, dir, device.Options{Dial: link.dial})
		p := open(t, amina, width)
		p.talkTo("bilal")
		survey := make([]byte, size)
		rand.Read(survey)

		sendFile(t, bilal, "amina", device.About{Name: "survey.zip"}, survey)
		p.until(partway)
		p.shows(".transfer", "of 4.2 MB")
		link.allowed.Store(math.MaxInt64)
		p.shows("a.card", "survey.zip")
		p.lacks("progress", "")

		link.allowed.Store(size * 3 / 4)
		p.upload("files", "answer.zip", survey)
		p.shows("#extras", "answer.zip")
		p.click("#send", "")
		p.until(partway)
		eventually(t, "the link stall", func() bool { return link.allowed.Load() <= 0 })
		p.press("#text", "Written on a dead link\r")
		p.until(`/Queued/.test(find(".mine", "dead link").textContent)`)
		p.look("stalled")

		p.stop()
		dt.Check(amina.Close())
		p.serve(dt.Open(t, dir, device.Options{}))
		p.talkTo("bilal")
		p.until(`document.querySelectorAll("#messages .tick.delivered").length === 2 && !find("progress")`)
		if _, got := attachment(t, bilal, 0, 0); !bytes.Equal(got, survey) {
			t.Error("the file arrived changed")
		}
	})
}
