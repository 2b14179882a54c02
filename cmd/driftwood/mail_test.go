package main

import (
	"fmt"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestCancelTakesBackOnlyWhatHasNotLeft(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	amina, bilalDir := user{t, n.Folder("amina")}, n.Folder("bilal")
	for _, text := range []string{"take the bridge", "go north"} {
		amina.run(0, "send", "bilal", text, "--wait", "queued", "--timeout", "100ms", "--id", text)
	}
	contains(t, amina.run(0, "outbox").out, "#2")
	for range 2 {
		expect(t, amina.run(0, "cancel", "1", "--json").column("state"), "cancelled")
	}
	contains(t, amina.run(1, "send", "bilal", "take the bridge", "--id", "take the bridge", "--timeout", "100ms").remarks, "cancelled")
	contains(t, amina.run(1, "cancel", "3").remarks, "no message")

	n.StartRelays()
	bilal := user{t, bilalDir}
	follower := bilal.start("inbox", "--follow")
	amina.run(0, "send", "bilal", "go north", "--id", "go north", "--wait", "delivered", "--timeout", "5m")
	follower.await("go north")
	contains(t, amina.run(1, "cancel", "2").remarks, "may have left")
	expect(t, bilal.run(0, "inbox", "--json").column("body"), "go north")
}

func TestAPositionIsCheckedAgainstItsID(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	bilal.start("inbox", "--follow")
	first := amina.run(0, "send", "bilal", "one", "--wait", "delivered", "--json").column("id")
	second := amina.run(0, "send", "bilal", "two", "--wait", "delivered", "--json").column("id")
	for _, wrong := range [][]string{
		{"inbox", "--after", "3"}, {"inbox", "--after", "1", "--after-id", second},
		{"delete", "--through", "3"}, {"delete", "--through", "2", "--through-id", first},
	} {
		contains(t, bilal.run(1, wrong...).remarks, "not from this inbox")
	}
	bilal.run(0, "delete", "--through", "1", "--through-id", first)
	bilal.run(1, "inbox", "--after", "1", "--after-id", second)
	expect(t, bilal.run(0, "inbox", "--after", "1", "--after-id", first, "--json").column("body"), "two")
}

func TestSendSaysWhenItsInputIsNotUTF8Text(t *testing.T) {
	t.Parallel()
	amina := user{t, dt.New(t, 1).Folder("amina")}
	for input, told := range map[string]bool{
		"\xef\xbb\xbf\u00c9vacuez\r\n": false,
		"\xff\xd8\xff\xe0 a photo":     false,
		"\xff\xfeG\x00o\x00":           true,
		"G\x00o\x00":                   true,
		"\xc9vacuez\r\n":               true,
	} {
		remarks := amina.feed([]byte(input), 0, "send", "bilal", "--wait", "queued", "--timeout", "100ms").remarks
		expect(t, fmt.Sprintf("%q %v", input, strings.Contains(remarks, "not UTF-8")), fmt.Sprintf("%q %v", input, told))
	}
}

func TestAScriptReadsAndDeletesByCursor(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	bilal.start("inbox", "--follow")
	amina.run(0, "send", "bilal", "one", "--wait", "delivered")
	first := bilal.run(0, "inbox", "--json").column("cursor")
	amina.run(0, "send", "bilal", "two", "--wait", "delivered")
	other := first[:16] + strings.Repeat("0", 16)
	for _, command := range []string{"inbox", "delete"} {
		contains(t, bilal.run(1, command, "--cursor", other).remarks, "not from this inbox")
	}
	contains(t, bilal.run(2, "inbox", "--cursor", first, "--after", "1").remarks, "not both")
	expect(t, bilal.run(0, "inbox", "--json").column("body"), "one two")
	bilal.run(0, "delete", "--cursor", first)
	expect(t, bilal.run(0, "inbox", "--json").column("body"), "two")
	expect(t, bilal.run(0, "inbox", "--cursor", first, "--json").column("body"), "two")
}
