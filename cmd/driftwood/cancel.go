package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type cancelCommand struct {
	folder
	format
	Pos    uint64 `arg:"" optional:"" help:"The message's position, which 'driftwood outbox' prints after a #."`
	Post   string `placeholder:"ID" help:"Take back each message of this post that has not left, and print how many that was."`
	GiveUp bool   `help:"If it is a long text that has partly left, or restored mail that awaits word of a cancel, abandon it, so that later mail can go. It may still arrive."`
}

func (cancelCommand) Help() string {
	return cli.Example("driftwood outbox --undelivered", "driftwood cancel 12")
}

func (c *cancelCommand) Run(ctx context.Context) error {
	if (c.Pos == 0) == (c.Post == "") {
		return cli.Usagef("give a position, or --post")
	}
	if c.Post != "" && c.GiveUp {
		return cli.Usagef("--give-up takes a position")
	}
	if c.Post != "" {
		return c.cancelPost(ctx)
	}
	verb := "cancel"
	if c.GiveUp {
		verb = "give-up"
	}
	var cancelled localapi.Outgoing
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		cancelled, err = localapi.One[localapi.Outgoing](ctx, client, http.MethodPost, fmt.Sprintf("/v1/outbox/%d/%s", c.Pos, verb), nil)
		return err
	})
	if err != nil {
		return err
	}
	return c.printOutgoing(os.Stdout, cancelled)
}

func (c *cancelCommand) cancelPost(ctx context.Context) error {
	post, err := callOnce[localapi.Post](ctx, &c.folder, http.MethodPost, "/v1/posts/"+url.PathEscape(c.Post)+"/cancel", nil)
	if err != nil {
		return err
	}
	if c.JSON {
		cli.JSON(os.Stdout, post)
	} else {
		fmt.Printf("%d of %d cancelled\n", post.Cancelled, post.Recipients)
	}
	if post.Cancelled < post.Recipients {
		return fmt.Errorf("%d of its messages may have left this device, so they cannot be cancelled", post.Recipients-post.Cancelled)
	}
	return nil
}
