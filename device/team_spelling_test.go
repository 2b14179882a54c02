package device_test

import (
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/team"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A capital J with a caron has no letter of its own, and the small one has.
func TestATeamsIDNamesItsConversationInAnyScript(t *testing.T) {
	t.Parallel()
	d, ctx := offlineOn(t, nil, dt.New(t, 1).Folder("amina")), dt.Context(t)
	made := dt.Must(d.Teams().Set(ctx, "J\u030calal", []team.Member{{Name: "bilal"}}))
	if id := dt.Must(device.ConversationID(made.ID)); id != made.ID || dt.Must(d.Conversations().Find(made.ID)).Order == 0 {
		t.Errorf("%+q is looked for as %+q", made.ID, id)
	}
}
