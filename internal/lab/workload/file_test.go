package workload

import (
	"bytes"
	"compress/flate"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

const header = `{"workload":"w","devices":10,"cells":2,"duration_ms":1000,"roster_ttl_ms":5000,"colour":"red"}` + "\n"

const everyForm = header + `{"t":0.5,"op":"send","from":1,"to":2,"size":16,"note":"ignored"}
{"t":1,"op":"cut","relay":[{"home":7},2],"from":"relays","as":"x"}
{"t":1,"op":"reach","devices":{"cell":{"home":3}},"relays":["x",[1,0]]}
{"t":2,"op":"reach","devices":[],"relays":[]}
{"t":2,"op":"reach","devices":[4],"mirror":false}
{"t":2,"op":"reach","devices":[4]}
{"t":3,"op":"add_cell","via":[]}
{"t":4,"op":"burn","relay":[2,0],"destroy":false}
`

func mustRead(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Read(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestReadKeepsWhatWasMeant(t *testing.T) {
	s := mustRead(t, everyForm).Steps
	for what, ok := range map[string]bool{
		"a send":                       s[0].At() == 500_000 && s[0].From == 1 && s[0].To == 2 && s[0].Size == 16,
		"a cut's from":                 s[1].CutFrom == "relays" && *s[1].Relay == HomeOf(7).Seat(2),
		"a cell's devices":             *s[2].Devices.Cell == HomeOf(3) && s[2].Relays[0].Name == "x",
		"no relays is not every relay": !s[3].ReachesAll() && !s[3].ReachesMirror(),
		"no mirror is not everything":  !s[4].ReachesAll(),
		"no limits is everything":      s[5].ReachesAll() && s[5].ReachesMirror(),
		"an empty via is not all":      s[6].Via != nil,
		"a burn that spares":           !s[7].Destroys() && s[6].Destroys(),
	} {
		if !ok {
			t.Errorf("misread: %s", what)
		}
	}
}

func TestFilesRoundTrip(t *testing.T) {
	w := mustRead(t, everyForm)
	for _, name := range []string{"w.jsonl", "w.jsonl.gz"} {
		path := filepath.Join(t.TempDir(), name)
		if err := w.WriteFile(path); err != nil {
			t.Fatal(err)
		}
		if read, err := ReadFile(path); err != nil || !reflect.DeepEqual(read, w) {
			t.Errorf("%s came back changed (%v)", name, err)
		}
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                               "empty",
		`{"t":1,"op":"renew"}`:           "line 1: the first line must be the header",
		`{"workload":"w","devices":1e9}`: "line 1",
		`{"workload":"w","devices":5}`:   `line 1: "cells"`,

		header + "\n" + `{"t":1,"op":"melt"}`: `line 3: unknown op "melt"`,
		header + `{"t":1}`:                    `line 2: the step has no "op"`,
		header + `{"op":"renew"}`:             `line 2: "t"`,
		header + `{"t":"1","op":"renew"}`:     `line 2: "t"`,
		header + `{"t":1,"op":"ren`:           "line 2",
		header + `{"t":1,"op":"burn"}`:        `line 2: burn needs "relay"`,

		header + `{"t":2,"op":"renew"}` + "\n" + `{"t":1,"op":"renew"}`:        "line 3",
		header + `{"t":1,"op":"send","to":1,"size":16}`:                        `line 2: "from"`,
		header + `{"t":1,"op":"send","from":"a","to":1,"size":16}`:             "line 2",
		header + `{"t":1,"op":"send","from":0,"to":10,"size":16}`:              `"to" must be a number from 0 to 9`,
		header + `{"t":1,"op":"send","from":0,"to":1,"size":15}`:               `"size"`,
		header + `{"t":1,"op":"burn","relay":[2,0]}`:                           `"cell"`,
		header + `{"t":1,"op":"burn","relay":[0,3]}`:                           `"seat"`,
		header + `{"t":1,"op":"burn","relay":[0]}`:                             "[CELL,SEAT]",
		header + `{"t":1,"op":"burn","relay":"x"}`:                             `no earlier step names a relay "x"`,
		header + `{"t":1,"op":"offline","devices":[10]}`:                       "device 10",
		header + `{"t":1,"op":"offline","devices":"all"}`:                      "a list of numbers",
		header + `{"t":1,"op":"hostile","relay":[0,0],"modes":["sulk"]}`:       "freeze, rollback",
		header + `{"t":1,"op":"restart","relay":[0,0],"disk":"new"}`:           "kept, empty, old",
		header + strings.Repeat(`{"t":1,"op":"retire_cell","cell":0}`+"\n", 2): "line 3: cell 0 has been retired",
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot %v, want %q", text, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(everyForm))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Read(bytes.NewReader(data))
		if err != nil {
			return
		}
		var again bytes.Buffer
		if err := w.Write(&again); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(&again); err != nil {
			t.Fatalf("a valid workload was written as an invalid one: %v", err)
		}
	})
}

func TestBodies(t *testing.T) {
	var all, packed bytes.Buffer
	for id := range 2000 {
		body := Body(id, MinSize+id%50)
		if got, ok := BodyID(body); !ok || got != id || len(body) != MinSize+id%50 {
			t.Fatalf("body %d has %d bytes and reads as %d, %v", id, len(body), got, ok)
		}
		all.Write(body)
		body[id%MinSize] ^= 1
		if _, ok := BodyID(body); ok {
			t.Fatalf("body %d still has an id with a bit flipped", id)
		}
	}
	z, _ := flate.NewWriter(&packed, flate.BestCompression)
	z.Write(all.Bytes())
	z.Close()
	if packed.Len() < all.Len() {
		t.Errorf("%d bytes of bodies compress to %d", all.Len(), packed.Len())
	}
	if _, ok := BodyID([]byte("short")); ok {
		t.Error("a short body has an id")
	}
}

func TestAStepKeepsItsZeroes(t *testing.T) {
	for _, line := range []string{
		`{"t":1,"op":"clock","devices":[0],"offset_ms":0}`,
		`{"t":1,"op":"crash_device","devices":[0],"down_ms":0}`,
		`{"t":1,"op":"hold_roster","devices":[0],"for_ms":0}`,
		`{"t":1,"op":"link","devices":[0],"kbit":30,"rtt_ms":0}`,
	} {
		var s Step
		if err := s.UnmarshalJSON([]byte(line)); err != nil {
			t.Fatal(err)
		}
		if again, err := s.MarshalJSON(); string(again) != line {
			t.Errorf("%s became %s, %v", line, again, err)
		}
	}
}
