package trace

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tideline.example/driftwood/internal/lab/history"
)

func TestHalfALineIsNeitherReadNorKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace")
	first := history.Append(nil, &history.Event{Kind: history.Accepted, At: 1, ID: 1})
	if err := os.WriteFile(path, append(first, `{"ev":"accepted","at":2,"i`...), 0o600); err != nil {
		t.Fatal(err)
	}
	var ids []int
	collect := func(e *history.Event) { ids = append(ids, e.ID) }
	offset, err := Read(path, 0, collect)
	if err != nil {
		t.Fatal(err)
	}
	if err := Add(path, history.Event{Kind: history.Accepted, ID: 3}); err != nil {
		t.Fatal(err)
	}
	if _, err := Read(path, offset, collect); err != nil || !slices.Equal(ids, []int{1, 3}) {
		t.Errorf("read %v, %v", ids, err)
	}
}
