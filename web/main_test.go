//go:build linux

package web_test

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestMain(m *testing.M) { webtest.Main(m) }

// A pair is Farah, who has joined in Chromium, and Bilal, who has the native program.
type pair struct {
	*testing.T
	net   *webtest.Network
	phone *webtest.Tab
	bilal *device.Device
}

func startPair(t *testing.T) *pair { return startPairIn(t, webtest.Chromium) }

func startPairIn(t *testing.T, browser func(testing.TB) *webtest.Browser) *pair {
	t.Parallel()
	net := webtest.Start(t)
	return &pair{t, net, browser(t).Tab().Join(net.Link("farah")), net.Colleague("bilal")}
}

// tell returns once Bilal's text is in a state.
func (p *pair) tell(text string, state device.State) device.Outgoing {
	sent := dt.Must(p.bilal.Send(dt.Context(p), "farah", []byte(text), ""))
	return dt.Must(p.bilal.Wait(dt.Context(p), sent.Pos, state))
}

// talk shows that mail passes both ways, once.
func (p *pair) talk(subject string) {
	p.Helper()
	p.tell(subject+"?", device.Delivered)
	p.phone.TalkTo("bilal")
	p.phone.Shows("#messages", subject+"?")
	p.phone.Write(subject + ".")
	p.eventually("the answer", func() bool { return slices.Contains(p.heard(), subject+".") })
	for _, inbox := range [][]string{p.heard(), p.phone.Inbox()} {
		if len(slices.Compact(slices.Sorted(slices.Values(inbox)))) != len(inbox) {
			p.Fatalf("a text came twice: %.2000q", inbox)
		}
	}
}

// heard returns Bilal's texts.
func (p *pair) heard() (texts []string) {
	for message, err := range p.bilal.Messages(0) {
		texts = append(texts, string(dt.Must(message, err).Body))
	}
	return texts
}

func (p *pair) eventually(what string, met func() bool) {
	p.Helper()
	for deadline := time.Now().Add(dt.Patience); !met(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("never saw %s", what)
		}
	}
}

func (p *pair) openSettings() {
	p.Helper()
	p.phone.Run(`location.hash = ""`)
	p.phone.Tap("nav header button", "Settings")
}

// restart kills the browser, and opens the app again.
func (p *pair) restart() {
	p.Helper()
	p.phone.Kill()
	p.phone = p.phone.Open(p.net.Site)
}

func numbered(prefix string, count int) (texts []string) {
	for i := range count {
		texts = append(texts, fmt.Sprint(prefix, i))
	}
	return texts
}

func landscape() []byte {
	picture := image.NewRGBA(image.Rect(0, 0, 640, 400))
	for y := range 400 {
		for x := range 640 {
			shade := color.RGBA{130, 180, uint8(255 - y/4), 255}
			if y > 230+(x-300)*(x-300)/900 {
				shade = color.RGBA{190, uint8(200 - y/8), 100, 255}
			}
			picture.Set(x, y, shade)
		}
	}
	var file bytes.Buffer
	dt.Check(png.Encode(&file, picture))
	return file.Bytes()
}
