package devicedir_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/team"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// saltIn reports whether any bytes of a folder would let a guess at a post's text be tested against its id.
func saltIn(found []byte, sent device.Outgoing, fields label.Fields, body string) bool {
	for at := range len(found) - len(letter.Salt{}) {
		if at > 0 && [8]byte(found[at:]) == [8]byte(found[at-1:]) { // most of a folder is zeros, which need only one try
			continue
		}
		if id := label.NamePost("amina", [8]byte(found[at:]), fields, []byte(body)); hex.EncodeToString(id[:]) == sent.ID {
			return true
		}
	}
	return false
}

func TestASeizedFolderGivesAwayNothingThatWasErasedOnItsWay(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	folder, bilalsDir := devicedir.Folder{Dir: n.Folder("amina")}, n.Folder("bilal")
	n.Device("chen")
	amina := dt.Open(t, folder.Dir, device.Options{})
	north := dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
	id, _ := team.ParseID(north.ID)
	fields := label.Fields{label.TeamField(label.Post, team.Ref{ID: id, Version: north.Version})}
	place := device.Location{Latitude: -1.67, Longitude: 29.2278}
	bodies := []string{"Family 1 shelters behind the old mill.", strings.Repeat("Family 2 shelters behind the old mill. ", 1500), "Family 3 shelters behind the old mill."}
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "the-mill.txt"}, strings.NewReader(fileOf(0))))
	var sent []device.Outgoing
	for i, terms := range []device.Terms{{}, {Key: "long", Location: &place}, {Key: "timed", Attachments: []device.File{file.File}, ExpiresIn: time.Second}} {
		if i == 2 { // the examination can find all that the first two have
			found := examine(t, folder)
			if !givesAway(found, bodies[0]) || !givesAway(found, bodies[1]) || !saltIn(found, sent[0], fields, bodies[0]) {
				t.Fatal("the examination misses mail that is there")
			}
		}
		sent = append(sent, dt.Must(amina.Teams().Post(ctx, "north", []byte(bodies[i]), terms)))
		for _, err := range amina.Posts().Wait(ctx, sent[i].Post, device.Saved) {
			dt.Check(err)
		}
	}
	file.Close()
	for len(dt.Must(amina.Conversations().Find("north@amina")).Last.Body) != len(bodies[1]) {
		time.Sleep(10 * time.Millisecond)
		dt.Check(ctx.Err())
	}
	dt.Check(amina.Conversations().Delete(ctx, "north@amina"))

	found := examine(t, folder)
	for i, body := range bodies {
		if givesAway(found, body) {
			t.Errorf("text %d is left", i+1)
		}
	}
	for what, left := range map[string]bool{
		"the file": givesAwayBlob(found, fileOf(0)), "its name": bytes.Contains(found, []byte("the-mill")), "the place": bytes.Contains(found, place.Field().Value),
		"the salt": saltIn(found, sent[0], fields, bodies[0]),
	} {
		if left {
			t.Errorf("%s is left", what)
		}
	}

	bilal := dt.Open(t, bilalsDir, device.Options{})
	for i, body := range bodies[:2] {
		if got := dt.Next(t, bilal, uint64(i)); string(got.Body) != body {
			t.Errorf("bilal has %.30q", got.Body)
		}
	}
	for len(dt.Must(amina.Outbox(0, 9))) > 0 {
		time.Sleep(10 * time.Millisecond)
		dt.Check(ctx.Err())
	}
}
