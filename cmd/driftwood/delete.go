package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

type deleteCommand struct {
	folder
	Positions []uint64 `arg:"" optional:"" name:"pos" help:"Positions in the inbox, or the outbox. Other messages keep theirs."`
	Through   uint64   `placeholder:"POS" help:"Delete every message up to this position, that one included."`
	ThroughID string   `placeholder:"ID" help:"Fail unless the message at --through has or had this id, and no earlier one is left. Use --cursor instead."`
	Cursor    string   `placeholder:"CURSOR" help:"Delete every message up to the one with this cursor. It fails if the inbox has had other mail before that."`
	Outbox    bool     `help:"Delete from the outbox. A message that has left still arrives, but cannot be sent again to a new phone."`
	With      string   `placeholder:"NAME" help:"Delete the conversation with this name, or of this team's NAME@FOUNDER."`
	Post      string   `placeholder:"ID" help:"Delete what this device has sent as this post."`
}

func (deleteCommand) Help() string {
	return cli.Example("driftwood delete 12 13", "driftwood delete --through 5000", "driftwood delete --outbox --through 100", "driftwood delete --with bilal")
}

func (c *deleteCommand) Run(ctx context.Context) error {
	if c.ThroughID != "" && c.Through == 0 {
		return cli.Usagef("--through-id needs the message's position in --through")
	}
	if c.Outbox && (c.ThroughID != "" || c.Cursor != "" || c.With != "") {
		return cli.Usagef("--outbox goes only with positions or --through")
	}
	if c.Cursor != "" && c.Through != 0 {
		return cli.Usagef("give --cursor or --through, not both")
	}
	box := "/v1/inbox"
	if c.Outbox {
		box = "/v1/outbox"
	}
	var calls []string
	if c.With != "" {
		calls = append(calls, "/v1/conversations/"+url.PathEscape(c.With))
	}
	if c.Post != "" {
		calls = append(calls, "/v1/posts/"+url.PathEscape(c.Post))
	}
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(c.Positions))), 1000) {
		calls = append(calls, box+"/"+strings.NewReplacer(" ", ",", "[", "", "]", "").Replace(fmt.Sprint(some)))
	}
	if c.Through > 0 {
		calls = append(calls, fmt.Sprint(box, "?through=", c.Through, idParameter("through_id", c.ThroughID)))
	}
	if c.Cursor != "" {
		calls = append(calls, box+"?cursor="+url.QueryEscape(c.Cursor))
	}
	if len(calls) == 0 {
		return cli.Usagef("give positions, --through, --with or --post")
	}
	var absent error
	repeated := false // a call that broke may have deleted its messages
	err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
		for ; len(calls) > 0; calls, repeated = calls[1:], false {
			switch err := client.Stream(ctx, http.MethodDelete, calls[0], nil, nil); {
			case err != nil && localapi.CodeOf(err) == localapi.CodeUndelivered:
				absent = errors.Join(absent, err)
			case err != nil && localapi.CodeOf(err) != localapi.CodeNoMessage:
				repeated = true
				return err
			case !repeated:
				absent = errors.Join(absent, err)
			}
		}
		return nil
	})
	return errors.Join(absent, err)
}
