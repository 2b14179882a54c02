package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/pouch"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAStickCarriesMailThroughARunningDevice(t *testing.T) {
	t.Parallel()
	n, stick := dt.Start(t, 2), filepath.Join(t.TempDir(), "camp.pouches")
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	amina.run(0, "send", "bilal", "leaving now")
	bilal.start("run").await("running")
	bilal.run(0, "send", "amina", "what do you need?")
	inCamp := dt.Open(t, amina.dir, device.Options{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no uplink") }})
	dt.Must(inCamp.Send(dt.Context(t), "bilal", []byte("water"), ""))

	dt.Must(inCamp.SwapPouchFile(dt.Context(t), stick))
	contains(t, bilal.run(0, "pouches", "swap", stick).out, "With replies from two relays: 1.")
	if data := dt.Must(os.ReadFile(stick)); bytes.Contains(data, []byte("amina")) || bytes.Contains(data, []byte("bilal")) {
		t.Error("the stick shows a name")
	}
	if outcome := dt.Must(inCamp.SwapPouchFile(dt.Context(t), stick)); outcome != (device.Swap{Pouches: 1, Replies: 3}) {
		t.Errorf("back in the camp, the swap gave %+v", outcome)
	}
	expect(t, string(dt.Next(t, inCamp, 0).Body), "what do you need?")
	dt.Check(inCamp.Close())
	expect(t, bilal.run(0, "inbox", "--json").column("body"), "leaving now water")
	expect(t, amina.run(0, "outbox", "--json").column("state"), "delivered delivered")
}

func TestABadPouchFileIsRefusedAndLeftAlone(t *testing.T) {
	t.Parallel()
	amina, stranger := user{t, dt.Start(t, 1).Folder("amina")}, user{t, dt.Start(t, 1).Folder("zed")}
	written := func(by user) []byte {
		path := file(t, nil)
		by.run(0, "pouches", "swap", path)
		return dt.Must(os.ReadFile(path))
	}
	good := written(amina)
	damaged := slices.Clone(good)
	damaged[len(good)/2]++
	for cause, data := range map[string][]byte{
		"damaged": damaged, "cut short": good[:len(good)-1], "another network": written(stranger), "not a file of pouches": []byte("my notes"),
	} {
		path := file(t, data)
		contains(t, amina.run(1, "pouches", "swap", path).remarks, cause)
		if !bytes.Equal(dt.Must(os.ReadFile(path)), data) || len(dt.Must(os.ReadDir(filepath.Dir(path)))) != 1 {
			t.Errorf("a file that is %s was changed, or a draft was left", cause)
		}
	}
	huge := file(t, good)
	dt.Check(os.Truncate(huge, pouch.MaxStick+1))
	contains(t, amina.run(1, "pouches", "swap", huge).remarks, "1 GiB")
	contains(t, amina.run(1, "pouches", "swap", t.TempDir()).remarks, "not a file")
}

func TestASwapWhoseLastWriteFailsPutsNoMailWithACourier(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, _ := user{t, n.Folder("amina")}, n.Folder("bilal")
	amina.run(0, "send", "bilal", "leaving now")
	inCamp := dt.Open(t, amina.dir, device.Options{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no uplink") }})
	sent := dt.Must(inCamp.Send(dt.Context(t), "bilal", []byte("water"), ""))
	isCarried := func() bool { return dt.Must(inCamp.Outbox(sent.Pos-1, 1))[0].Where.Place == device.WithCourier }
	dt.Must(inCamp.SwapPouches(dt.Context(t), new(bytes.Buffer), new(bytes.Buffer))) // and no stick takes that
	if isCarried() {
		t.Error("no stick has the message, and it is said to be with a courier")
	}
	dt.Must(inCamp.SwapPouchFile(dt.Context(t), file(t, nil)))
	if !isCarried() {
		t.Error("a stick has the message, and nothing says so")
	}
}

func TestASwapSaysThatItFoundNoFile(t *testing.T) {
	t.Parallel()
	amina, stick := user{t, dt.Start(t, 1).Folder("amina")}, filepath.Join(t.TempDir(), "camp.pouches")
	contains(t, amina.run(0, "pouches", "swap", stick).remarks, "the stick is mounted")
	if said := amina.run(0, "pouches", "swap", stick).remarks; strings.Contains(said, "mounted") {
		t.Errorf("with the file there, it says %q", said)
	}
}

func TestALongTextThatIsOnAStickCanBeGivenUpAndNotCancelled(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, _ := user{t, n.Folder("amina")}, n.Folder("bilal")
	amina.run(0, "send", "bilal", "leaving now")
	inCamp := dt.Open(t, amina.dir, device.Options{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no uplink") }})
	sent := dt.Must(inCamp.Send(dt.Context(t), "bilal", bytes.Repeat([]byte("water "), 5000), ""))
	dt.Must(inCamp.SwapPouchFile(dt.Context(t), file(t, nil)))
	dt.Check(inCamp.Close())
	amina.run(1, "cancel", fmt.Sprint(sent.Pos))
	expect(t, amina.run(0, "cancel", "--give-up", "--json", fmt.Sprint(sent.Pos)).column("state"), "abandoned")
	amina.run(1, "cancel", "--give-up", "1")
}
