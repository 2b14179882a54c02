package volume

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"testing"
)

// The sample never changes, since phones hold volumes like it.
func TestAVolumeOfTheFirstFormatOpens(t *testing.T) {
	packed, err := os.ReadFile("testdata/format-1.gz")
	must(t, err)
	unpacking, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	data, err := io.ReadAll(unpacking)
	must(t, err)
	v := mount(t, &shakyMedium{data: data})
	must(t, v.Rename("/folder/long", "/long"))
	must(t, v.Remove("/folder", true))
	if found := contents(t, v); len(found) != 3 || !bytes.Equal(found["/long"], secret) || string(found["/short"]) != "short" || len(found["/empty"]) != 0 {
		t.Errorf("it holds %.20q", found)
	}
}
