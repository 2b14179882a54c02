package main

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func statusOf(err error) string { return fmt.Sprint(cli.Run("test", "", &failing{err}, nil), " ", err) }

func TestAListSendWhoseRepeatFailsSaysThatItIsStored(t *testing.T) {
	amina, kill := besideADaemon(t)
	photo := file(t, []byte("a bridge"))
	c := sendCommand{folder: folder{Dir: amina.dir}, ToFile: file(t, []byte("bilal\n")), Words: []string{"Two trucks"},
		Attach: []string{photo}, Wait: "delivered", Timeout: time.Hour}
	err := c.Run(localapi.OnStored(dt.Context(t), func() { dt.Check(os.Remove(photo)); kill() }, nil))
	contains(t, statusOf(err), "4 the message is stored")
	expect(t, amina.run(0, "outbox", "--json").column("to"), "bilal")
}

func TestAnInterruptedSendThatIsStoredExitsWith4(t *testing.T) {
	amina, _ := besideADaemon(t)
	ctx, interrupt := context.WithCancel(dt.Context(t))
	c := sendCommand{folder: folder{Dir: amina.dir}, Words: []string{"bilal", "Two trucks"}, Wait: "delivered", Timeout: time.Hour}
	contains(t, statusOf(c.Run(localapi.OnStored(ctx, interrupt, nil))), "4 to bilal: the message is stored")
}

func TestAListThatIsCutShortStillReportsItsRefusals(t *testing.T) {
	t.Parallel()
	stored := unwaited(doNotRepeat, os.ErrNotExist)
	contains(t, statusOf(cutShort(stored, map[string]int{"": 2})), "4 the message is stored")
	contains(t, statusOf(cutShort(stored, map[string]int{"": 2, "unknown_name": 1})), "1 1 refused")
}
