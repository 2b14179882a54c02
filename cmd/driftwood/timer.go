package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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

	Timeout time.Duration `default:"1m" help:"Stop waiting for the word to the others to be saved after this long, with exit status 4. It stays in the outbox."`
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
	if c.Set != nil || c.Off {
		return c.change(cli.UntilStopped(ctx), id)
	}
	found, err := callOnce[localapi.Conversation](ctx, &c.folder, http.MethodGet, conversationPath(id), nil)
	if err != nil {
		return err
	}
	return c.print(found)
}

// change waits until the others will hear of the timer, since it covers what they write only then.
func (c *timerCommand) change(ctx context.Context, id string) error {
	path, deadline := conversationPath(id)+"/timer", time.Now().Add(c.Timeout)
	if c.Set != nil {
		path += "?expires_in=" + c.Set.String()
	}
	defer remarkIfSlow("Waiting until the word of the timer is saved, for up to %v.", c.Timeout)()
	var found localapi.Conversation
	var stuck []localapi.Outgoing
	moving, set := 0, false
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if !set { // a repeat could undo a later change
			if err = refuseMistyped(ctx, client, id, deadline); err != nil {
				return err
			}
			if found, err = localapi.One[localapi.Conversation](ctx, client, http.MethodPut, path, nil); err != nil {
				return err
			}
			set = true
		}
		isNotice := func(o localapi.Outgoing) bool { return o.TeamID == "" && (o.To == id || found.Team != nil) }
		moving, stuck, err = awaitAutomatic(ctx, client, device.Saved.String(), deadline, isNotice)
		return err
	})
	if err != nil && set {
		return unwaited("the timer is set", err)
	} else if err != nil {
		return err
	}
	for _, o := range stuck {
		cli.Remarkf("The word to %s waits: %s", o.To, text.Safe(o.Reason))
	}
	if err := c.print(found); err != nil || moving == 0 {
		return err
	}
	return cli.WithStatus(cli.TimedOut, errors.New("the timer is set, but the word of it is not saved yet. It goes on whenever the device is connected, as with 'driftwood run'"))
}

// refuseMistyped fails if there is no conversation with a name, and the relays say that no device has it.
func refuseMistyped(ctx context.Context, client *localapi.Client, id string, deadline time.Time) error {
	found, err := localapi.One[localapi.Conversation](ctx, client, http.MethodGet, conversationPath(id), nil)
	if err != nil || found.Order != 0 || found.Team != nil || found.Timer != "" {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err = localapi.Each(ctx, client, http.MethodPost, "/v1/contacts/"+url.PathEscape(id)+"/lookup", nil, func(struct{}) error { return nil })
	if localapi.CodeOf(err) == localapi.CodeUnknownName {
		return fmt.Errorf("%s: %w. No timer is set; for a team's, give --team", id, err)
	}
	return nil
}

func (c *timerCommand) print(found localapi.Conversation) error {
	if c.JSON {
		return cli.JSON(os.Stdout, found)
	}
	_, err := fmt.Println(describeTimer(found))
	return err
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
