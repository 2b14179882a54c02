package plan

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/internal/lab/workload"
)

func planOf(t *testing.T, hosts Hosts, perProcess int, steps ...string) (*Plan, error) {
	t.Helper()
	const header = `{"workload":"test","devices":12,"cells":2,"duration_ms":10000,"roster_ttl_ms":60000}`
	w, err := workload.Read(strings.NewReader(header + "\n" + strings.Join(steps, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return New(w, hosts, 1, perProcess)
}

func mustPlan(t *testing.T, perProcess int, steps ...string) *Plan {
	t.Helper()
	p, err := planOf(t, OneMachine(), perProcess, steps...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func equal(t *testing.T, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestASeatMeansItsHolderAndANameKeepsItsRelay(t *testing.T) {
	p := mustPlan(t, 1,
		`{"t":1,"op":"burn","relay":[1,2],"as":"old","destroy":false}`,
		`{"t":2,"op":"crash","relay":[1,2]}`,
		`{"t":3,"op":"pause","relay":"old"}`,
		`{"t":4,"op":"lose_root"}`,
		`{"t":5,"op":"replace_cell","cell":1}`,
		`{"t":6,"op":"add_cell"}`,
		`{"t":7,"op":"retire_cell","cell":0}`,
		`{"t":8,"op":"offline","devices":{"cell":2}}`,
	)
	equal(t, "the relays hit", []string{p.Steps[0].RelayName, p.Steps[1].RelayName, p.Steps[2].RelayName}, []string{"c01-c", "c01-c2", "c01-c"})
	var versions []uint64
	for _, r := range p.Rosters {
		versions = append(versions, r.Version)
	}
	equal(t, "versions", versions, []uint64{1, 2, 1e9 + 1, 1e9 + 2, 1e9 + 3, 1e9 + 4})
	equal(t, "the replaced cell", Names(p.Rosters[3].Retired()), []string{"c01-a", "c01-b", "c01-c2"})
	last := p.Rosters[5]
	equal(t, "its successors", Names(last.Cells[1]), []string{"c01-a2", "c01-b2", "c01-c3"})
	for device, home := range last.Homes {
		if home == 0 || (home == 2) != slices.Contains(p.Steps[7].DeviceList, device) {
			t.Errorf("device %d lives in cell %d, and cell 2 is said to hold %v", device, home, p.Steps[7].DeviceList)
		}
	}
}

func TestOnlyDevicesThatAreKilledTogetherShareAProcess(t *testing.T) {
	p := mustPlan(t, 4,
		`{"t":1000,"op":"crash_device","devices":[0,1,2],"down_ms":2000}`,
		`{"t":2000,"op":"crash_device","devices":[2,3],"down_ms":60000}`,
		`{"t":3000,"op":"destroy_device","devices":[4],"when":"saved"}`,
	)
	var packs [][]int
	for _, pack := range p.Packs {
		packs = append(packs, pack.Devices)
	}
	equal(t, "packs", packs, [][]int{{0, 1}, {2}, {3}, {4, 6, 8, 10}, {5, 7, 9, 11}})
	equal(t, "overlapping crashes, cut short by the end", p.Packs[1].Actions, []Action{{At: time.Second, Verb: Kill}, {At: 10 * time.Second, Verb: Start}})
}

func TestANeighbourIsReachedFromBothEnds(t *testing.T) {
	p := mustPlan(t, 1,
		`{"t":1,"op":"reach","devices":[0],"neighbours":[1]}`,
		`{"t":2,"op":"reach","devices":[1],"neighbours":[2]}`,
		`{"t":3,"op":"reach","devices":[0]}`,
	)
	var lists [][]string
	for _, cue := range p.Packs[1].Cues {
		if cue.Kind == Neighbours {
			lists = append(lists, cue.Addresses)
		}
	}
	first, third := p.Packs[0].Gossip[0], p.Packs[2].Gossip[2]
	equal(t, "device 1's neighbours", lists, [][]string{{first}, {first, third}, {third}})
}

func TestImpossibleStepsNameTheirLine(t *testing.T) {
	for _, steps := range [][]string{
		{`{"t":1,"op":"renew"}`, `{"t":2,"op":"restart","relay":[0,0],"disk":"old"}`},
		{`{"t":1,"op":"snapshot_device","devices":[1]}`, `{"t":2,"op":"restore_device","devices":[1,2]}`},
		{`{"t":1,"op":"burn","relay":[0,0],"as":"x"}`, `{"t":2,"op":"burn","relay":"x"}`},
		{`{"t":1,"op":"retire_cell","cell":{"home":0}}`, `{"t":2,"op":"retire_cell","cell":{"home":0}}`},
	} {
		if _, err := planOf(t, OneMachine(), 1, steps...); err == nil || !strings.HasPrefix(err.Error(), "line 3: ") {
			t.Errorf("%v gave %v", steps, err)
		}
	}
}

func TestNoMachineHoldsTwoRelaysOfACell(t *testing.T) {
	w, err := workload.Generate("fleet-burn-everything", workload.Options{Devices: 100, Rate: 1})
	if err != nil {
		t.Fatal(err)
	}
	for machines := 3; machines <= 13; machines++ {
		list := "s signer devices\n"
		for n := range machines {
			list += fmt.Sprintf("r%d relays\n", n)
		}
		hosts, err := ParseHosts([]byte(list))
		if err != nil {
			t.Fatal(err)
		}
		p, err := New(w, hosts, 1, 1)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range p.Rosters {
			for _, c := range r.Cells {
				if c[0].Host == c[1].Host || c[1].Host == c[2].Host || c[0].Host == c[2].Host {
					t.Fatalf("on %d machines, version %d puts two of %v together", machines, r.Version, Names(c))
				}
			}
		}
		if again, _ := New(w, hosts, 1, 1); !reflect.DeepEqual(p, again) {
			t.Fatal("the same input gave two plans")
		}
	}
}

func TestHostsFiles(t *testing.T) {
	const clean = "s signer devices\na relays\nb relays\nc relays spares\n"
	want, err := ParseHosts([]byte(clean))
	if err != nil {
		t.Fatal(err)
	}
	got, err := ParseHosts([]byte("\ufeff# the fleet\r\n s\tsigner  devices \r\n\r\na relays # east\r\nb relays\rc relays\u00a0spares"))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("an untidy file gave %v, %v", got, err)
	}
	for list, complaint := range map[string]string{
		clean + "d":                           "line 5: \"d\" needs a role",
		clean + "d relay":                     "unknown role",
		clean + "a devices":                   "listed twice",
		clean + "d relays devices":            "separate machines",
		clean + "d signer":                    "exactly one",
		clean + "d:7000 devices":              "without a port",
		"s signer devices\na relays":          "at least three",
		"a relays signer\nb relays\nc relays": "devices",
	} {
		if _, err := ParseHosts([]byte(list)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%q gave %v, want %q", list, err, complaint)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add([]byte("a.test signer devices # the first\r\nb.test relays spares\n10.0.0.3 relays\n::1 relays\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		hosts, err := ParseHosts(data)
		if err != nil {
			return
		}
		if _, err := planOf(t, hosts, 1); err != nil {
			t.Errorf("%v were accepted, and cannot run two cells: %v", hosts, err)
		}
	})
}

func TestAMachineGetsAShareOfDevicesForEachMention(t *testing.T) {
	hosts, err := ParseHosts([]byte("s signer devices\nbig devices devices devices\na relays\nb relays\nc relays\n"))
	if err != nil {
		t.Fatal(err)
	}
	equal(t, "the turns", hosts.hands(), []int{0, 1, 1, 1})
}
