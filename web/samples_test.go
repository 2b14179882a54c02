//go:build linux

package web_test

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

// Package testkit/formats runs this for a release's set, and its tests expect this mail.
func TestWriteSamples(t *testing.T) {
	out := os.Getenv("WRITE_SAMPLES_TO")
	if out == "" {
		t.Skip("only for a release's set")
	}
	p := startPair(t)
	p.talk("Before the backup")
	file := dt.Must(p.bilal.Attachments().Store(dt.Context(t), device.About{Name: "map.txt"}, bytes.NewReader(bytes.Repeat([]byte("map.txt"), 500))))
	sent := dt.Must(p.bilal.SendWith(dt.Context(t), "farah", []byte("The map"), device.Terms{Attachments: []device.File{file.File}}))
	dt.Must(p.bilal.Wait(dt.Context(t), sent.Pos, device.Delivered))
	p.openSettings()
	p.phone.Tap("dialog button", "Make a backup")
	dt.Check(os.WriteFile(filepath.Join(out, "browser.backup"), p.download("dialog a", "Save the backup"), 0o600))
	p.tell("After the backup", device.Delivered)

	p.phone.Go(p.net.Site + "/icon.svg") // which ends the device, as closing the app does
	p.phone.Until(`location.pathname === "/icon.svg"`)
	_, encoded, _ := strings.Cut(webtest.Get[string](p.phone, `(async (reader) => {
		reader.readAsDataURL(await `+volume+`.getFile());
		await new Promise((read) => reader.onload = read);
		return reader.result;
	})(new FileReader())`), ",")
	dt.Check(os.WriteFile(filepath.Join(out, "browser.volume"), dt.Must(base64.StdEncoding.DecodeString(encoded)), 0o600))
}
