package history

import (
	"reflect"
	"strings"
	"testing"
)

// One line of every kind, as the format gives it.
const sample = `{"ev":"published","at":1,"version":1000000001,"sum":"a\"b","expires":9,"burned":["r1"],"cells":[["r2","r3","r4"],[]],"homes":[0,0]}
{"ev":"start","at":2,"header":{"workload":"w","devices":2,"cells":1,"duration_ms":5,"roster_ttl_ms":6}}
{"ev":"up","at":3,"device":0}
{"ev":"roster","at":3,"device":0,"version":7,"sum":"ab"}
{"ev":"status","at":3,"device":0,"can_send":true,"cut_off":false,"connected":3}
{"ev":"send","at":4,"id":0,"from":0,"to":1,"sum":"00ff","due":3,"size":16}
{"ev":"accepted","at":5,"id":0}
{"ev":"accepted","at":5,"id":1,"pos":2}
{"ev":"refused","at":5,"id":2,"why":"expired\n"}
{"ev":"saved","at":6,"id":0,"relays":["r2","r3"]}
{"ev":"saved","at":6,"id":1,"relays":[]}
{"ev":"received","at":7,"id":0,"from":0,"to":1,"sum":"00ff","pos":1}
{"ev":"delivered","at":8,"id":0}
{"ev":"step","at":9,"t":1,"op":"cut","relay":[0,1],"from":"relays","relay_name":"r3"}
{"ev":"step","at":9,"t":1,"op":"reach","devices":{"cell":0},"relays":[[0,1]],"device_list":[0,1],"relay_names":["r3"]}
{"ev":"step","at":9,"t":2,"op":"renew"}
{"ev":"wrote","at":10,"device":1,"relay":"r1"}
{"ev":"gap","at":10,"device":1,"from":0}
{"ev":"destroyed","at":10,"device":1}
{"ev":"settled","at":11,"version":7}
{"ev":"gone","at":11,"relay":"r1"}
{"ev":"skew","at":11,"host":"h","offset":-4}
{"ev":"machine","at":11,"host":"h","hardware":{"roles":"relays","cores":2,"relays":["r1"]}}
{"ev":"used","at":11,"host":"h","usage":{"user":1,"kernel":2,"disk_wait":3,"stolen":4,"idle":5,"disk_busy":6,"packets":7,"bytes":8}}
{"ev":"settling","at":12}
{"ev":"end","at":13}
`

func TestEveryKindRoundTrips(t *testing.T) {
	events, err := Read(strings.NewReader(sample))
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	w := NewWriter(&out)
	for i := range events {
		w.Write(&events[i])
	}
	if err := w.Close(); err != nil || out.String() != sample {
		t.Errorf("wrote (%v):\n%s", err, &out)
	}
}

func TestUnknownFieldsAreIgnored(t *testing.T) {
	var got Event
	err := Parse([]byte(`{"at": 5, "mood": [1], "id": 3, "ev": "accepted"}`), &got)
	if want := (Event{Kind: Accepted, At: 5, ID: 3, From: -1, To: -1, Device: -1}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBadLinesAreNamed(t *testing.T) {
	for _, line := range []string{`{"ev":"end"}`, `{"at":1}`, `{"ev":"accepted","at":1,"id":"x"}`, `{"ev":"end","at":1`, `[]`, `{"ev":"step","at":1,"op":"burn","relay":4}`} {
		if _, err := Read(strings.NewReader(sample + line)); err == nil || !strings.HasPrefix(err.Error(), "line 27:") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}
