package chat_test

import (
	"io"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/phototest"
)

func TestASavedTextIsDeletedAndShownAsGivenUpForANewPhone(t *testing.T) {
	n, amina, bilal, p := pair(t)
	dt.Check(bilal.Close())
	p.write("bilal", "The safe house is at the mill")
	p.shows("#messages .tick", "Saved")
	p.act("The safe house", "Delete")
	p.choose("Delete")
	p.shows("#messages", "No messages")

	next := replace(t, n, "bilal")
	dt.Must(amina.Conversations().Check(dt.Context(t), "bilal"))
	p.shows("#messages .stuck", "erased here before it arrived")
	p.lacks("body", "safe house")
	eventually(t, "the gap", func() bool { return len(dt.Must(next.Gaps())) > 0 })
}

func TestOnlyAFileThatIsChosenWithItsMetadataKeepsItsPlace(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.upload("files", "evidence.jpg", phototest.JPEG())
	p.shows("#extras", "evidence.jpg")
	p.run(`const clipboardData = new DataTransfer();
		clipboardData.items.add(new File([Uint8Array.from(atob(%s), (c) => c.charCodeAt(0))], "pasted.bin"));
		find("#text").dispatchEvent(new ClipboardEvent("paste", {clipboardData, bubbles: true}))`, phototest.JPEG())
	p.shows("#extras", "pasted.bin")
	p.click("#send", "")
	got := dt.Must(bilal.Attachments().Wait(dt.Context(t), dt.Next(t, bilal, 0).Pos))
	for index, wanted := range []bool{true, false} {
		if tells := phototest.Tells(dt.Must(io.ReadAll(dt.Must(bilal.Attachments().Open(got.Pos, index))))); tells != wanted {
			t.Errorf("%s tells its place: %v", got.Attachments[index].Name, tells)
		}
	}
}
