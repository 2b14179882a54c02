package plot

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/lab/check"
	"tideline.example/driftwood/internal/lab/history"
)

const burn = `{"ev":"start","at":1000000,"header":{"workload":"<b>&\u0001","devices":2}}
{"ev":"published","at":1,"version":1}
{"ev":"send","at":2000000,"id":0,"from":0,"to":1,"due":2000000}
{"ev":"received","at":2004000,"id":0,"from":0,"to":1,"pos":1}
{"ev":"step","at":6000000,"t":5000,"op":"burn","relay":[0,0]}
{"ev":"published","at":6000000,"version":2}
{"ev":"roster","at":6500000,"device":0,"version":2}
{"ev":"send","at":11000000,"id":1,"from":0,"to":1,"due":11000000}
`

type image struct {
	Texts []string `xml:"text"`
	Paths []struct {
		D      string `xml:"d,attr"`
		Stroke string `xml:"stroke,attr"`
	} `xml:"path"`
}

func draw(t *testing.T, events string) (img image) {
	t.Helper()
	r := check.NewRun()
	var out bytes.Buffer
	if err := history.Scan(strings.NewReader(events), r.Add); err != nil {
		t.Fatal(err)
	}
	if err := SVG(&out, r); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal(out.Bytes(), &img); err != nil || strings.Contains(out.String(), "NaN") || strings.Contains(out.String(), "Inf") {
		t.Fatalf("not a sound image (%v):\n%s", err, &out)
	}
	return img
}

func TestBurn(t *testing.T) {
	img := draw(t, burn)
	for _, want := range []string{`<b>&\x01: waits and roster adoption`, "burn", "v2", "never", "10 ms"} {
		if !slices.Contains(img.Texts, want) {
			t.Errorf("no label %q among %q", want, img.Texts)
		}
	}
	// Published halfway along; one device of two holds it half a second later.
	if last := img.Paths[len(img.Paths)-1]; last.Stroke != green || last.D != "M470.0 505.0H510.0V442.5H870" {
		t.Errorf("the roster's curve is %+v", last)
	}
}

func TestEmptyHistoryStillHasAxes(t *testing.T) {
	if img := draw(t, ""); !slices.Contains(img.Texts, "100%") {
		t.Errorf("got %q", img.Texts)
	}
}
