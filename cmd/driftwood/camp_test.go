package main

import (
	"bytes"
	"image/png"
	"os"
	"path/filepath"
	"strings"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestACampIsStartedShownJoinedAndLeft(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	contains(t, amina.run(1, "camp").remarks, "driftwood camp new")
	picture := filepath.Join(t.TempDir(), "camp.png")
	code := amina.run(0, "camp", "new", "--qr", picture).out
	dt.Must(png.Decode(bytes.NewReader(dt.Must(os.ReadFile(picture)))))
	contains(t, amina.run(1, "camp", "new", "--qr", picture).remarks, "not overwritten")
	expect(t, amina.run(0, "camp").out, code)
	contains(t, amina.run(0, "status").out, "camp       joined")

	bilal.start("run", "--gossip-listen", "127.0.0.1:0").await("running")
	contains(t, bilal.run(1, "camp", "join", code[:20]).remarks, "mistyped or missing")
	for _, join := range []func(){
		func() {
			bilal.run(0, append([]string{"camp", "join"}, strings.Split(strings.ToLower(code), "-")...)...)
		},
		func() { bilal.feed([]byte("The code:\r\n"+code), 0, "camp", "join") },
	} {
		join()
		expect(t, bilal.run(0, "camp", "--json").column("camp_code")+"\n", code)
		contains(t, bilal.run(0, "status").out, "other members nearby: 0")
		bilal.run(0, "camp", "leave")
		expect(t, bilal.run(0, "status", "--json").column("camp"), "<nil>")
	}
	bilal.run(0, "camp", "join", code)
	contains(t, bilal.run(1, "doctor", "--json", "--timeout", "100ms").column("code"), "camp_alone")
}
