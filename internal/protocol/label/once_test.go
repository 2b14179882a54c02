package label

import (
	"bytes"
	"crypto/sha256"
	"testing"
)

func TestADeclinedFileLeavesNoHashToTestAGuessAgainst(t *testing.T) {
	north, south := sha256.Sum256([]byte("north")), sha256.Sum256([]byte("south"))
	sent := Fields{Attach(make([]Attachment, 2)), SentOnce(SendTag{1}, [][32]byte{north, south})}
	left := sent.WithoutKey(0)
	if !sent.IsFile(0, north) || left.IsFile(0, north) || !left.IsFile(1, south) || left.IsFile(2, north) {
		t.Errorf("%v has become %v", sent, left)
	}
}

func TestAnotherTextUnderOneTagHasAnotherGist(t *testing.T) {
	fields := Fields{SentOnce(SendTag{1}, nil)}
	if bytes.Equal(Gist(fields, []byte("north")), Gist(fields, []byte("south"))) {
		t.Error("a thief's text would pass for the true one")
	}
}

func TestAGistLeavesOutWhatTheSendersSystemSaysOfAFile(t *testing.T) {
	gist := func(file Attachment) string {
		return string(Gist(Fields{Attach([]Attachment{file}), SentOnce(SendTag{1}, make([][32]byte, 1))}, nil))
	}
	first := gist(Attachment{Name: "route.kml", Type: "text/xml"})
	if first != gist(Attachment{Name: "route.kml", Type: "application/xml", Preview: []byte{1}}) || first == gist(Attachment{Name: "other.kml", Type: "text/xml"}) {
		t.Error("the gist must cover the name, and neither the type nor the preview")
	}
}
