package trace

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/lab/history"
)

// Whatever a killed process left, reading stops after a whole line, and what is added then is read.
func FuzzRead(f *testing.F) {
	line := history.Append(nil, &history.Event{Kind: history.Accepted, At: 1, ID: 1})
	f.Add(append(line, `{"ev":"accepted","at":2,"i`...))
	f.Add([]byte(`{"ev":"step","at":3,"t":1,"op":"burn","relay":[0,1]}` + "\n"))
	path := filepath.Join(f.TempDir(), "trace")
	f.Fuzz(func(t *testing.T, data []byte) {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		events := 0
		offset, err := Read(path, 0, func(*history.Event) { events++ })
		if read := data[:offset]; events != bytes.Count(read, []byte("\n")) || offset > 0 && read[offset-1] != '\n' {
			t.Fatalf("%d events in %q", events, read)
		}
		if err != nil {
			return
		}
		if err := Add(path, history.Event{Kind: history.Accepted, ID: 7}); err != nil {
			t.Fatal(err)
		}
		var ids []int
		if _, err := Read(path, offset, func(e *history.Event) { ids = append(ids, e.ID) }); err != nil || len(ids) != 1 || ids[0] != 7 {
			t.Fatalf("then read %v, %v", ids, err)
		}
	})
}
