//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

func at(s float64) time.Time { return time.Unix(1_800_000_000, 0).Add(seconds(s)) }

// A tale is a run that keeps every promise. Its records have labels, so that a test can spoil one.
type tale struct {
	labels  []string
	records map[string]*record
}

func (t *tale) add(label string, when float64, who, kind string, r record) {
	r.At, r.Began, r.Who, r.Kind = at(when), at(when), who, kind
	t.labels, t.records[label] = append(t.labels, label), &r
}

func (t *tale) drop(labels ...string) {
	for _, label := range labels {
		t.records[label].Kind = ""
	}
}

func (t *tale) judge() *verdict {
	var all []record
	for _, label := range t.labels {
		all = append(all, *t.records[label])
	}
	return judge(all)
}

// In the tale, ann and cy write to bo. Cy is destroyed, relay b is burned, and that roster lapses.
func newTale() *tale {
	t := &tale{records: map[string]*record{}}
	t.add("begun", 0, "host", begun, record{Devices: []string{"ann", "bo", "cy", "di", "di.heir", "ed", "ed.heir"},
		Seats: map[string]string{"bo": "c1"}})
	before := map[string]string{"a": "c1", "b": "c1", "c": "c1", "x": "c2"}
	after := map[string]string{"a": "c1", "d": "c1", "c": "c1", "x": "c2"}
	t.add("v2", 0, "", published, record{Version: 2, Sum: "v2", Expires: at(1000), Seats: before})
	t.add("v3", 20, "", published, record{Version: 3, Sum: "v3", Expires: at(100), Seats: after})
	t.add("v4", 120, "", published, record{Version: 4, Sum: "v4", Expires: at(1000), Seats: after})
	for _, who := range []string{"ann", "bo", "cy"} {
		t.add(who+" up", 0, who, up, record{})
		t.add(who+" at 1", 1, who, status, record{Version: 2, Cell: "c1", CanSend: true, Relays: []string{"b"}, Sockets: []string{"b"}})
	}
	for _, who := range []string{"ann", "bo"} {
		t.add(who+" at 21", 21, who, status, record{Version: 3, CanSend: true, Relays: []string{"d"}, Pos: 1})
		t.add(who+" at 90", 90, who, status, record{Version: 3, CanSend: true, Sockets: []string{"d"}, Pos: 1})
		t.add(who+" at 101", 101, who, status, record{Version: 3, Pos: 1})
		t.add(who+" at 121", 121, who, status, record{Version: 4, CanSend: true, Pos: 1})
		t.add(who+" finished", 200, who, finished, record{Version: 4})
	}
	t.add("exported", 21, "ann", exported, record{Sum: "v3"})
	t.add("old", 22, "ann", offered, record{Text: "old", Code: "roster_refused"})
	t.add("altered", 22, "ann", offered, record{Text: "altered", Code: "roster_refused"})
	for i, m := range []struct {
		from    string
		seq     int
		when    float64
		version uint64
	}{{"ann", 1, 2, 2}, {"ann", 2, 30, 3}, {"cy", 1, 3, 2}, {"cy", 2, 4, 2}} {
		id := fmt.Sprint(m.from, m.seq)
		t.add(id+" sending", m.when, m.from, sending, record{Peer: "bo", Seq: m.seq, Sum: id})
		t.add(id+" answered", m.when, m.from, answered, record{Peer: "bo", Seq: m.seq, ID: id, Pos: m.seq, Version: m.version})
		t.add(id+" saved", m.when, m.from, progress, record{Peer: "bo", ID: id, State: "saved", Relays: []string{"a", "c"}})
		t.add(id+" received", 50, "bo", received, record{Peer: m.from, Pos: i + 1, ID: id, Sum: id})
		t.add(id+" kept", 200, "bo", finalInbox, record{Peer: m.from, Pos: i + 1, ID: id, Sum: id})
		if m.from == "ann" {
			t.add(id+" final", 200, "ann", finalOutbox, record{Peer: "bo", ID: id, State: "delivered"})
		}
	}
	t.add("repeat", 31, "ann", repeated, record{Peer: "bo", Seq: 2, ID: "ann2", Pos: 2})
	t.add("misuse", 31, "ann", misused, record{Seq: 2, Code: "id_reused"})
	t.add("relisted", 40, "ann", relisted, record{Peer: "bo", ID: "ann2", State: "saved"})
	t.add("cy3 sending", 5, "cy", sending, record{Peer: "bo", Seq: 3, Sum: "cy3"})
	t.add("cy3 answered", 5, "cy", answered, record{Peer: "bo", Seq: 3, ID: "cy3", Version: 2})
	t.add("cy destroyed", 6, "cy", destroyed, record{})
	t.add("late sending", 105, "ann", sending, record{Peer: "bo", Seq: 3, Sum: "late"})
	t.add("late answered", 105, "ann", answered, record{Peer: "bo", Seq: 3, Code: "expired", Version: 3})
	t.addSuccessions()
	t.add("verdict", 10, "", verdicts, record{Relays: []string{"a"}})
	for _, relay := range []string{"a", "c"} {
		t.add(relay+" unmounted", 130, relay, volume, record{State: unmount})
		t.add(relay+" on a blank disk", 131, relay, up, record{})
		t.add(relay+" mounted", 150, relay, volume, record{State: mount})
	}
	t.add("verdict on blank disks", 140, "", verdicts, record{Relays: []string{"x"}})
	t.add("blunder", 30, "operator", blundered, record{Code: "1"})
	t.add("healthy", 200, "", healthy, record{})
	t.add("disk", 210, "a", searched, record{Size: 1})
	return t
}

// Ann also writes to di, who is restored and lacks her second message, and to ed, who is revoked and wiped.
func (t *tale) addSuccessions() {
	send := func(from, to, id string, seq int, when float64, call record, state string) {
		call.Peer, call.Seq, call.Sum = to, seq, id
		t.add(id+" sending", when, from, sending, call)
		t.add(id+" answered", when, from, answered, record{Peer: to, Seq: seq, ID: id, Version: 2})
		t.add(id+" shown", when+1, from, relisted, record{Peer: to, ID: id, State: state})
		t.add(id+" final", 200, from, finalOutbox, record{Peer: to, ID: id, State: state})
	}
	get := func(who, id string, pos int, when float64, r record) {
		r.Peer, r.Pos, r.ID, r.Sum = cmp.Or(r.Peer, "ann"), pos, id, id
		t.add(id+" at "+who, when, who, received, r)
		t.add(id+" kept at "+who, 200, who, finalInbox, r)
	}
	send("ann", "di", "first", 11, 2, record{}, "delivered")
	send("ann", "di", "second", 12, 4, record{}, "delivered")
	send("ann", "di", "post", 13, 12, record{Team: "crew", Files: []string{"photo"}}, "delivered")
	send("ann", "di", "recalled", 14, 13, record{}, "cancelled")
	t.add("cancel", 13, "ann", cancelled, record{Seq: 14, State: "cancelled"})
	t.add("di up", 0, "di", up, record{})
	get("di", "first", 1, 2, record{})
	get("di", "second", 2, 4, record{})
	t.add("di destroyed", 8, "di", destroyed, record{})
	t.add("heir up", 10, "di.heir", up, record{})
	get("di.heir", "first", 1, 10, record{})
	t.drop("first kept at di.heir")
	t.add("delete", 11, "di.heir", deleted, record{Pos: 1, State: "done"})
	get("di.heir", "post", 40, 12, record{Team: "crew", Size: 1})
	t.add("file", 200, "di.heir", finalFile, record{Pos: 40, State: "complete", Sum: "photo"})
	t.add("reread", 11, "di.heir", reread, record{Pos: 1})
	t.add("gap", 200, "di.heir", gap, record{Peer: "ann"})
	t.add("heir finished", 200, "di.heir", finished, record{Version: 4})

	t.add("ed up", 0, "ed", up, record{})
	send("ann", "ed", "before", 15, 2, record{}, "delivered")
	get("ed", "before", 1, 2, record{})
	t.add("revoking", 5, "ed", revoking, record{Text: wiped})
	t.add("revoked", 6, "ed", revoked, record{})
	send("ed", "bo", "thief's", 1, 7, record{}, "queued")
	t.add("erased", 9, "ed", erased, record{Code: "1"})
	t.add("ed destroyed", 9, "ed", destroyed, record{})

	// Both of ed's phones write to di's heir.
	t.add("ed's heir up", 10, "ed.heir", up, record{})
	t.add("ed's heir finished", 200, "ed.heir", finished, record{Version: 4})
	send("ed", "di", "old key", 2, 3, record{}, "delivered")
	send("ed.heir", "di", "new key", 1, 14, record{}, "delivered")
	t.records["old key shown"].State = "saved"
	t.drop("old key final")
	get("di.heir", "old key", 41, 13, record{Peer: "ed"})
	get("di.heir", "new key", 42, 15, record{Peer: "ed", NewKey: true})
}

func TestASoundRunTriesAndKeepsEveryPromise(t *testing.T) {
	v := newTale().judge()
	for _, p := range promises {
		if v.cases[p] == 0 || v.breaches[p] != nil {
			t.Errorf("%s: %d cases, and these breaches: %q", p, v.cases[p], v.breaches[p])
		}
	}
}

func TestNoChangeOfOwnersExcusesAnAttachmentSavedByNobody(t *testing.T) {
	for _, home := range []string{"c1", "c2"} { // the burn is in c1
		tale := newTale()
		tale.records["begun"].Seats["bo"] = home
		tale.records["ann1 sending"].Files, tale.records["ann1 saved"].Relays = []string{"photo"}, nil
		tale.add("restart", 1.5, "ann", up, record{})
		tale.records["ann1 sending"].At = at(1.2)
		excused := !slices.ContainsFunc(tale.judge().breaches[savedProven], func(b string) bool { return strings.Contains(b, "nobody's word") })
		if excused {
			t.Errorf("for a recipient in %s, it is excused", home)
		}
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	type labelled = map[string]*record
	arrives := func(t *tale, from, id string) {
		t.add("extra", 200, "bo", finalInbox, record{Peer: from, Pos: 5, ID: id, Sum: id})
	}
	for _, c := range []struct {
		name   string
		breaks promise
		plant  func(*tale, labelled)
	}{
		{"an unknown roster", onlySigned, func(_ *tale, r labelled) { r["exported"].Sum = "forged" }},
		{"an unknown version", onlySigned, func(_ *tale, r labelled) { r["ann at 121"].Version = 9 }},
		{"an altered roster is taken", onlySigned, func(_ *tale, r labelled) { r["altered"].Code = "" }},
		{"an old roster is taken", onlyUp, func(_ *tale, r labelled) { r["old"].Code = "" }},
		{"a rollback", onlyUp, func(_ *tale, r labelled) { r["ann at 101"].Version = 2 }},
		{"saved mail dies with its sender", savedArrives, func(t *tale, _ labelled) { t.drop("cy2 received", "cy2 kept") }},
		{"a duplicate", onceIntact, func(t *tale, _ labelled) { arrives(t, "cy", "cy2") }},
		{"an invention", onceIntact, func(t *tale, _ labelled) { arrives(t, "cy", "junk") }},
		{"a false sender", onceIntact, func(t *tale, _ labelled) { arrives(t, "ann", "cy3") }},
		{"a wrong recipient", onceIntact, func(_ *tale, r labelled) { r["cy2 sending"].Peer = "ann" }},
		{"a changed id", onceIntact, func(_ *tale, r labelled) { r["cy2 received"].ID = "other" }},
		{"a swap", inOrder, func(_ *tale, r labelled) { r["cy1 received"].Sum, r["cy2 received"].Sum = "cy2", "cy1" }},
		{"a hole in unsaved mail", inOrder, func(t *tale, _ labelled) { t.drop("cy1 saved", "cy1 received", "cy1 kept") }},
		{"a false gap", gapsTold, func(t *tale, _ labelled) { t.add("extra", 200, "bo", gap, record{Peer: "ann"}) }},
		{"a silent gap", gapsTold, func(t *tale, _ labelled) { t.drop("gap") }},
		{"a position used twice", positionsRise, func(_ *tale, r labelled) { r["post at di.heir"].Pos = 2 }},
		{"delivered mail comes again", onceByName, func(t *tale, _ labelled) {
			t.add("extra", 200, "di.heir", finalInbox, record{Peer: "ann", Pos: 43, ID: "second", Sum: "second"})
		}},
		{"it comes again from a restored sender", onceByName, func(t *tale, _ labelled) {
			t.add("restore", 9, "ann.heir", up, record{})
			t.add("extra", 200, "di.heir", finalInbox, record{Peer: "ann", Pos: 43, ID: "second", Sum: "second"})
		}},
		{"a silent gap between two restored ends", gapsTold, func(t *tale, _ labelled) {
			t.add("restore", 9, "ann.heir", up, record{})
			t.drop("gap")
		}},
		{"late without cause", inOrder, func(_ *tale, r labelled) { r["cy2 received"].Late = true }},
		{"cancelled mail is saved", cancelHolds, func(_ *tale, r labelled) { r["recalled final"].State = "saved" }},
		{"a changed attachment", filesWhole, func(_ *tale, r labelled) { r["file"].Sum = "other" }},
		{"a saved attachment is lost", filesWhole, func(_ *tale, r labelled) { r["file"].State = "lost" }},
		{"a post leaves its team", postsReach, func(_ *tale, r labelled) { r["post answered"].Peer = "cy" }},
		{"a post loses its team", postsReach, func(_ *tale, r labelled) { r["post at di.heir"].Team = "" }},
		{"deleted mail stays", staysErased, func(_ *tale, r labelled) { r["first kept at di.heir"].Kind = finalInbox }},
		{"expired mail stays", staysErased, func(_ *tale, r labelled) { r["cy1 sending"].Brief = true }},
		{"a revoked phone sends", staysOut, func(t *tale, _ labelled) { arrives(t, "ed", "thief's") }},
		{"a revoked phone receives", staysOut, func(_ *tale, r labelled) { r["before sending"].At = at(7) }},
		{"a wipe is ignored", wipes, func(t *tale, _ labelled) { t.drop("erased") }},
		{"a wiped folder opens", wipes, func(_ *tale, r labelled) { r["erased"].Code = "0" }},
		{"a false alarm", noFalseAlarm, func(_ *tale, r labelled) { r["bo at 90"].State = "copied" }},
		{"a false verdict", trueVerdicts, func(t *tale, _ labelled) { t.add("extra", 9, "a", down, record{Text: kill}) }},
		{"two blank disks are called safe", lossHoldsUp, func(_ *tale, r labelled) { r["verdict on blank disks"].Relays = []string{"a", "c"} }},
		{"a disk is not merged", diskMerged, func(_ *tale, r labelled) { r["disk"].State = "unmerged" }},
		{"a new key is not marked", newKeysTold, func(_ *tale, r labelled) { r["new key at di.heir"].NewKey = false }},
		{"an old key is marked", newKeysTold, func(_ *tale, r labelled) { r["cy2 received"].NewKey = true }},
		{"a deleted body is served", staysErased, func(_ *tale, r labelled) { r["reread"].Text = "inbox/1/body" }},
		{"a blunder is taken", blunderStops, func(_ *tale, r labelled) { r["blunder"].Code = "0" }},
		{"one receipt twice", savedProven, func(_ *tale, r labelled) { r["ann1 saved"].Relays = []string{"a", "a"} }},
		{"no receipt", savedProven, func(_ *tale, r labelled) { r["ann1 saved"].Relays = nil }},
		{"another cell's receipt", savedProven, func(_ *tale, r labelled) { r["ann1 saved"].Relays = []string{"a", "x"} }},
		{"a burned relay's receipt", savedProven, func(_ *tale, r labelled) { r["ann2 saved"].Relays = []string{"a", "b"} }},
		{"a late roster", rosterInTime, func(_ *tale, r labelled) { r["bo at 21"].Version = 2 }},
		{"a roster that never comes", rosterInTime, func(t *tale, _ labelled) { t.add("frozen", 81, "cy", status, record{Version: 2}) }},
		{"behind at the end", rosterInTime, func(_ *tale, r labelled) { r["bo finished"].Version = 3 }},
		{"a link to a burned relay", burnedLeft, func(_ *tale, r labelled) { r["bo at 21"].Relays = []string{"b"} }},
		{"a hidden socket to it", burnedLeft, func(_ *tale, r labelled) { r["bo at 90"].Sockets = []string{"b"} }},
		{"a send after expiry", stopsExpired, func(_ *tale, r labelled) { r["late answered"].Code = "" }},
		{"can_send after expiry", stopsExpired, func(_ *tale, r labelled) { r["bo at 101"].CanSend = true }},
		{"a refusal without cause", refusalClean, func(_ *tale, r labelled) { r["cy3 answered"].Code = "expired" }},
		{"refused mail arrives", refusalClean, func(t *tale, _ labelled) { arrives(t, "ann", "late") }},
		{"refused mail is stored", refusalClean, func(t *tale, _ labelled) { t.add("extra", 200, "ann", finalOutbox, record{ID: "late"}) }},
		{"mail stays queued", allDelivered, func(_ *tale, r labelled) { r["ann2 final"].State = "queued" }},
		{"a send hangs", allDelivered, func(t *tale, _ labelled) { t.drop("late answered") }},
		{"a false delivery", trueStates, func(t *tale, _ labelled) {
			t.add("extra", 5, "cy", progress, record{Peer: "bo", ID: "cy3", State: "delivered"})
		}},
		{"read mail vanishes", durable, func(t *tale, _ labelled) { t.drop("cy2 kept") }},
		{"an inbox shrinks", durable, func(_ *tale, r labelled) { r["bo at 90"].Pos = 0 }},
		{"a repeat sends again", repeatable, func(_ *tale, r labelled) { r["repeat"].Pos = 3 }},
		{"an id serves two bodies", repeatable, func(_ *tale, r labelled) { r["misuse"].Code = "" }},
		{"saved mail is queued again", statesStay, func(_ *tale, r labelled) { r["relisted"].State = "queued" }},
		{"so is mail for a new phone", statesStay, func(t *tale, _ labelled) {
			t.add("sent", 30, "ann", sending, record{Peer: "ed", Seq: 20, Sum: "next"})
			t.add("taken", 30, "ann", answered, record{Peer: "ed", Seq: 20, ID: "next", Version: 3})
			t.add("saved", 31, "ann", relisted, record{Peer: "ed", ID: "next", State: "saved"})
			t.add("queued", 32, "ann", relisted, record{Peer: "ed", ID: "next", State: "queued"})
		}},
		{"mail is saved anew on nobody's word", savedProven, func(t *tale, _ labelled) {
			t.add("queued", 3, "ann", progress, record{Peer: "bo", ID: "ann1", State: "queued"})
			t.add("saved", 4, "ann", progress, record{Peer: "bo", ID: "ann1", State: "saved"})
		}},
		{"a lost cell's replacements lose mail", savedArrives, func(t *tale, r labelled) {
			t.add("given up", 20, "", givenUp, record{Cell: "c1", Version: 3})
			r["cy2 saved"].Relays = []string{"c", "d"}
			t.drop("cy2 received", "cy2 kept")
		}},
		{"a store is set aside", undamaged, func(_ *tale, r labelled) { r["disk"].Code = "store" }},
		{"a body in the clear", secret, func(_ *tale, r labelled) { r["disk"].Text = "data/store" }},
		{"a crash", wholeRun, func(t *tale, _ labelled) { t.add("extra", 9, "a", trouble, record{}) }},
		{"a missing machine", wholeRun, func(t *tale, _ labelled) { t.drop("bo finished") }},
		{"a cell that never settles", wholeRun, func(t *tale, _ labelled) { t.drop("healthy") }},
	} {
		tale := newTale()
		c.plant(tale, tale.records)
		if v := tale.judge(); v.breaches[c.breaks] == nil {
			t.Errorf("%s: %q is called kept; broken are %q", c.name, c.breaks, slices.Collect(maps.Keys(v.breaches)))
		}
	}
	if len(judge(nil).breaches) == 0 {
		t.Error("an empty record passes")
	}
}
