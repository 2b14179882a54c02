package fetch

import (
	"testing"

	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
	"tideline.example/driftwood/roster"
)

func TestAFileThatIsHereIsTheTextOfOneMessageAtMost(t *testing.T) {
	rig := envtest.New(t, 1)
	blobs := shelf.Open(rig.Env)
	file, _ := blobs.Seal([]byte("a report"))
	f := New(rig.Env, nil, blobs, nil, Hooks{})
	for _, try := range []struct {
		message byte
		want    string
	}{{1, "a report"}, {2, ""}, {1, "a report"}} {
		if got := f.Body(roster.Key{1}, wire.ID{try.message}, file.Secret); string(got) != try.want {
			t.Errorf("message %d has the text %q", try.message, got)
		}
	}
}
