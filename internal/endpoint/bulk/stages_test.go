package bulk

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/wire"
)

func TestNoUploadBeginsThatWouldPushOutAnother(t *testing.T) {
	film, body := wire.Blob{Size: 90 << 20}, wire.Blob{Size: 5000}
	for _, c := range []struct {
		staged load
		next   wire.Blob
		begins bool
	}{
		{load{}, wire.Blob{Size: wire.MaxBlob}, true},
		{load{1, film.Size}, film, true},
		{load{2, 2 * film.Size}, film, false},
		{load{2, 2 * wire.MaxBlob}, body, true},
		{load{wire.MaxStages, 1 << 20}, body, false},
	} {
		if c.staged.takes(c.next) != c.begins {
			t.Errorf("%+v", c)
		}
	}
}
