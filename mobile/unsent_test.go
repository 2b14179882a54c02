package mobile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestARefusedMessageWaitsUntilItsUserSendsOrDeletesIt(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	phone, bilal := openPhone(t, n, "amina"), n.Device("bilal")
	dt.Check(phone.device.ImportRoster(ctx, n.Renew(-time.Minute).Bytes()))
	path, files, unsent := filepath.Join(t.TempDir(), "map.txt"), phone.NewFiles(), phone.Unsent()
	dt.Check(os.WriteFile(path, []byte("the route"), 0o600))
	dt.Check(files.Add(path, "", "", nil))
	dt.Check(unsent.Keep("bilal", &Composition{Key: "a", Body: []byte("See the map"), Files: files}))
	files.Close()
	dt.Check(unsent.Keep("bilal", &Composition{Key: "b", Body: []byte("Never mind")}))
	if _, err := unsent.Send("bilal", "a"); ErrorCode(err) != "expired" {
		t.Fatalf("a send under an expired roster gave %v", err)
	}
	kept := dt.Must(unsent.List("bilal"))
	if first := kept.At(0); kept.Len() != 2 || first.Text != "See the map" || first.Files != 1 || !strings.Contains(first.Reason, "expired") {
		t.Fatalf("of %d messages, the first is %+v", kept.Len(), first)
	}

	dt.Check(phone.device.ImportRoster(ctx, n.Renew(time.Hour).Bytes()))
	n.Publish()
	dt.Check(unsent.Delete("bilal", "b"))
	if got := dt.Must(phone.Conversations().Find("bilal")).Unsent; got != 1 {
		t.Errorf("the conversation counts %d", got)
	}
	dt.Must(unsent.Send("bilal", "a"))
	got := dt.Must(bilal.Attachments().Wait(ctx, dt.Next(t, bilal, 0).Pos))
	if string(got.Body) != "See the map" || len(got.Attachments) != 1 || dt.Must(unsent.List("bilal")).Len() != 0 {
		t.Errorf("bilal has %+v, or it is still listed", got)
	}
}
