package mobile

import (
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/phototest"
)

func TestAPhoneSendsAPhotosPlaceOnlyInTheOriginal(t *testing.T) {
	amina, path := dt.Must(Open(dt.Start(t, 1).Folder("amina"), "")), filepath.Join(t.TempDir(), "bridge.jpg")
	defer amina.Close()
	dt.Check(os.WriteFile(path, phototest.JPEG(), 0o600))
	message := NewComposition("")
	message.Files = amina.NewFiles()
	dt.Check(message.Files.Add(path, "", "", nil))
	dt.Check(message.Files.AddOriginal(path, "", "", nil))
	sent := dt.Must(amina.SendTo("amina", message))
	for index, wanted := range []bool{false, true} {
		if tells := phototest.Tells(dt.Must(amina.ReadAttachment(true, sent.Pos, int64(index), 0, 1<<16))); tells != wanted {
			t.Errorf("file %d tells its place: %v", index, tells)
		}
	}
}
