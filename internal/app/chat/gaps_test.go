package chat_test

import (
	"os"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAGapShowsAmongItsSendersPostsAndInHisOwnConversation(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	dir, older, bilal := n.Folder("amina"), t.TempDir(), n.Device("bilal")
	postWhileRunning := func(folder, text string) *device.Device {
		amina := dt.Open(t, folder, device.Options{})
		sent := dt.Must(bilal.Teams().Post(ctx, "north", []byte(text), device.Terms{}))
		dt.Must(bilal.Wait(ctx, sent.Pos, device.Delivered))
		return amina
	}
	dt.Must(bilal.Teams().Set(ctx, "north", []device.Member{{Name: "amina"}}))
	dt.Check(postWhileRunning(dir, "Meet at the bridge").Close())
	dt.Check(os.CopyFS(older, os.DirFS(dir)))
	dt.Check(postWhileRunning(dir, "The bridge is mined").Close())
	p := open(t, postWhileRunning(older, "We leave at noon"), laptop)

	p.click("#conversations a", "north")
	p.shows("#messages .gap", "Posts may be missing here, from bilal")
	p.click(`#conversations a[href="#bilal"]`, "bilal")
	p.shows("#messages .gap", "Messages are missing here")
}
