package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type timerCommand struct {
	folder
	format
	conversant
	Name []string       `arg:"" optional:"" help:"The other person's name."`
	Set  *time.Duration `xor:"change" placeholder:"DURATION" help:"Have every device erase new messages this long after their delivery, such as 24h or 7d."`
	Off  bool           `xor:"change" help:"Have new messages stay."`
}

func (timerCommand) Help() string {
	return cli.Example("driftwood timer bilal --set 24h", "driftwood timer --team north --off", "driftwood timer bilal")
}

func (c *timerCommand) Run(ctx context.Context) error {
	if c.Set != nil && (*c.Set < time.Second || *c.Set > device.LongestLife) {
		return cli.Usagef("--set: %v", device.ErrBadLife)
	}
	id, rest, err := c.id(ctx, &c.folder, c.Name)
	if err != nil {
		return err
	} else if len(rest) > 0 {
		return cli.Usagef("give one name or --team, and the time in --set")
	}
	need, method, path := share.Disk, http.MethodGet, conversationPath(id)
	if c.Set != nil || c.Off {
		need, method, path = share.Network, http.MethodPut, path+"/timer"
	}
	if c.Set != nil {
		path += "?expires_in=" + c.Set.String()
	}
	return c.use(ctx, need, func(client *localapi.Client) error {
		found, err := localapi.One[localapi.Conversation](ctx, client, method, path, nil)
		if err != nil {
			return err
		} else if c.JSON {
			return cli.JSON(os.Stdout, found)
		}
		_, err = fmt.Println(describeTimer(found))
		return err
	})
}

func describeTimer(c localapi.Conversation) string {
	said := "New messages stay"
	if c.SharedTimer != "" {
		said = "New messages disappear " + plainLife(c.SharedTimer) + " after they arrive"
	}
	if c.TimerBy != "" {
		said += ", as " + text.Safe(c.TimerBy) + " has set"
	}
	if c.Timer != c.SharedTimer {
		said += ". Only your own disappear after " + plainLife(c.Timer) + ", since only a manager sets the whole team's timer"
	}
	return said + "."
}

// plainLife turns the API's seconds into hours, minutes and seconds.
func plainLife(seconds string) string {
	life, _ := time.ParseDuration(seconds)
	return life.String()
}
