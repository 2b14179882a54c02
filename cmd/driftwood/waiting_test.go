package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// besideADaemon is for a command that runs in the test's own process.
func besideADaemon(t *testing.T) (amina user, kill func()) {
	n := dt.Start(t, 1)
	n.Absent("bilal")
	amina = user{t, n.Folder("amina")}
	t.Chdir(amina.dir)
	daemon := amina.start("run")
	daemon.await("running")
	return amina, func() { daemon.Process.Kill(); daemon.Wait() }
}

func TestATeamIsNotSetAgainWhenTheFolderChangesHands(t *testing.T) {
	amina, kill := besideADaemon(t)
	c, calls := teamChange{folder: folder{Dir: amina.dir}, Wait: "saved", Timeout: dt.Patience}, 0
	dt.Check(c.change(dt.Context(t), func(ctx context.Context, client *localapi.Client) ([]localapi.Team, error) {
		if calls++; calls == 1 {
			defer kill()
		}
		return callTeams(http.MethodPut, teamPath("north"), localapi.TeamChange{Members: []localapi.Member{{Name: "bilal"}}})(ctx, client)
	}))
	if calls != 1 {
		t.Errorf("the team was set %d times", calls)
	}
}

type failing struct{ err error }

func (f *failing) Run() error { return f.err }

func TestASendWhoseRepeatFailsSaysWhatIsKnownOfItsMessage(t *testing.T) {
	for stored, want := range map[bool]string{true: "4 the message is stored", false: "5 open "} {
		t.Run(fmt.Sprint(stored), func(t *testing.T) {
			amina, kill := besideADaemon(t)
			photo := file(t, []byte("a bridge"))
			c := sendCommand{folder: folder{Dir: amina.dir}, Wait: "delivered", Timeout: time.Hour, Attach: []string{photo}, key: "k"}
			err := c.attempt(dt.Context(t), func(ctx context.Context, client *localapi.Client) error {
				dt.Check(os.Remove(photo))
				if !stored {
					kill()
				}
				return client.Stream(localapi.OnStored(ctx, kill, nil), http.MethodPost, "/v1/send?to=bilal&"+c.query(), []byte("Two trucks"), nil)
			})
			contains(t, fmt.Sprint(cli.Run("test", "", &failing{err}, nil), " ", err), want)
			if !stored {
				contains(t, err.Error(), `--id "k"`)
			}
		})
	}
}

func TestTeamSetFetchesTheRenewalOfAnExpiredRoster(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal")
	amina := user{t, n.Folder("amina")}
	amina.run(0, "roster", "import", file(t, n.Renew(-time.Minute).Bytes()))
	n.Renew(time.Hour)
	n.Publish()
	amina.run(0, "team", "set", "north", "bilal")
}
