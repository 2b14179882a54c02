package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/phototest"
)

func TestAPhotoGoesWithItsPlaceOnlyAsTheOriginal(t *testing.T) {
	t.Parallel()
	n, dir := dt.Start(t, 1), t.TempDir()
	amina, bilal := user{t, n.Folder("amina")}, user{t, n.Folder("bilal")}
	write := func(name string, contents []byte) string {
		dt.Check(os.WriteFile(filepath.Join(dir, name), contents, 0o600))
		return filepath.Join(dir, name)
	}
	photo := phototest.JPEG()
	contains(t, amina.run(1, "send", "bilal", "--attach", write("cut.jpg", photo[:100])).remarks, "--original")
	contains(t, amina.feed(photo, 1, "send", "bilal").remarks, "attach it instead")
	for range 2 {
		amina.run(0, "send", "bilal", "--attach", write("misnamed.txt", photo), "--id", "once")
	}
	amina.run(0, "send", "bilal", "--attach", write("evidence.jpg", photo), "--original")

	bilal.receive(0)
	into := t.TempDir()
	bilal.run(0, "inbox", "--save", "1", "--into", into)
	bilal.run(0, "inbox", "--save", "2", "--into", into)
	if got := dt.Must(os.ReadFile(filepath.Join(into, "misnamed.txt"))); phototest.Tells(got) || !bytes.HasSuffix(got, phototest.PlainJPEG()[2:]) {
		t.Errorf("the photo is %q", got)
	}
	if got := dt.Must(os.ReadFile(filepath.Join(into, "evidence.jpg"))); !bytes.Equal(got, photo) {
		t.Errorf("the original is %q", got)
	}
}
