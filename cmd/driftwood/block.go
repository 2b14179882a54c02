package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type blockCommand struct {
	folder
	format
	Name string `arg:"" optional:"" help:"The person. Without one, print those who are blocked."`
	Undo bool   `help:"Accept her mail, whether it is blocked or a request. What was blocked enters the inbox."`
}

func (blockCommand) Help() string {
	return "Her new mail stays out of the inbox, and is erased after 30 days. She is not told. It holds on all your devices.\n\n" +
		cli.Example("driftwood block mallory", "driftwood block mallory --undo")
}

func (c *blockCommand) Run(ctx context.Context) error {
	if c.Name == "" && c.Undo {
		return cli.Usagef("give the name")
	}
	var untold error
	if c.Name != "" {
		id, err := device.ConversationID(c.Name)
		if err != nil {
			return cli.Usagef("%v", err)
		}
		verb := map[bool]string{false: "/block", true: "/accept"}[c.Undo]
		found, err := callOnce[localapi.Conversation](ctx, &c.folder, http.MethodPost, conversationPath(id)+verb, nil)
		if err != nil {
			return err
		}
		if found.Order == 0 {
			cli.Remarkf("This device has no mail from %s, so check the spelling.", id)
		}
		untold = c.tellOwnDevices(ctx)
	}
	all, err := listAll[localapi.Blocked](ctx, &c.folder, "/v1/blocked")
	for _, one := range all {
		if c.JSON {
			cli.JSON(os.Stdout, one)
		} else {
			fmt.Println(one.Name)
		}
	}
	return cmp.Or(err, untold)
}

// tellOwnDevices waits until the word to the user's other devices is saved.
func (c *blockCommand) tellOwnDevices(ctx context.Context) error {
	const patience = 20 * time.Second
	status, err := callOnce[localapi.Status](ctx, &c.folder, http.MethodGet, "/v1/status", nil)
	if err != nil || len(status.Devices) < 2 || status.OnDuty {
		return err
	}
	isToHer := func(o localapi.Outgoing) bool {
		return slices.ContainsFunc(status.Devices, func(d localapi.PersonsDevice) bool { return d.Name == o.To })
	}
	var moving int
	var stuck []localapi.Outgoing
	err = c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		moving, stuck, err = awaitAutomatic(ctx, client, device.Saved.String(), time.Now().Add(patience), isToHer)
		return err
	})
	if err != nil {
		return unwaited("it holds on this device", err)
	}
	if moving+len(stuck) > 0 {
		return cli.WithStatus(cli.TimedOut, errors.New("it holds on this device, but the word to your others is not saved yet. "+goesOn))
	}
	return nil
}
