package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type outboxCommand struct {
	folder
	format
	After       uint64  `placeholder:"POS" help:"Start after this position."`
	Undelivered bool    `xor:"state" help:"Leave out what has been delivered or cancelled."`
	State       string  `xor:"state" placeholder:"STATE,..." help:"Print only what is queued, saved, delivered, cancelled or abandoned."`
	To          string  `placeholder:"NAME" help:"Print only what was sent to this name."`
	Post        string  `placeholder:"ID" help:"Print only this post to a team or a list, which shows who has it."`
	Body        *uint64 `placeholder:"POS" help:"Write just this message's body, byte for byte."`
}

func (outboxCommand) Help() string {
	return cli.Example("driftwood outbox --undelivered", "driftwood outbox --post 5c0f9e21d7b3a648 --state queued,saved")
}

func (c *outboxCommand) Run(ctx context.Context) error {
	if c.Body != nil && (c.After != 0 || c.Undelivered || c.State+c.To+c.Post != "") {
		return cli.Usagef("--body goes by a position alone, so leave out the flags that choose messages")
	}
	if c.Body != nil {
		return c.writeBody(ctx)
	}
	if c.Undelivered {
		c.State = "queued,saved"
	}
	if _, err := localapi.ParseFilter(c.State, c.To, c.Post); err != nil {
		return cli.Usagef("%v", err)
	}
	filter := idParameter("state", c.State) + idParameter("to", c.To) + idParameter("post", c.Post)
	out := bufio.NewWriter(os.Stdout)
	err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
		defer reportDamage(ctx, client, math.MaxUint64)
		return c.list(ctx, client, filter, out)
	})
	return errors.Join(err, out.Flush())
}

func (c *outboxCommand) list(ctx context.Context, client *localapi.Client, filter string, out io.Writer) error {
	return localapi.Each(ctx, client, http.MethodGet, fmt.Sprint("/v1/outbox?after=", c.After, filter), nil, func(o localapi.Outgoing) error {
		c.After = o.Pos
		if c.Undelivered && o.State != "queued" && o.State != "saved" && o.Copies == nil {
			return nil
		}
		return c.printOutgoing(out, o)
	})
}

func (c *outboxCommand) writeBody(ctx context.Context) error {
	var body bytes.Buffer
	err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
		body.Reset()
		return client.Download(ctx, http.MethodGet, fmt.Sprintf("/v1/outbox/%d/body", *c.Body), nil, &body)
	})
	if err != nil {
		return err
	}
	return writeRaw(body.Bytes())
}

func (f format) printOutgoing(w io.Writer, o localapi.Outgoing) error {
	if f.JSON {
		return cli.JSON(w, o)
	}
	line := fmt.Sprintf("%-9s  %s", o.State, o.To)
	if o.State != localapi.Refused {
		line = fmt.Sprintf("%-9s  %s  #%d  %s  %s", o.State, o.ID, o.Pos, localTime(o.Sent), o.To)
	}
	switch {
	case o.CopyOf != 0:
		line += fmt.Sprintf(", a copy of #%d", o.CopyOf)
	case o.Automatic && o.Team != "":
		line += ": automatic, about the list of " + o.TeamID
	case o.Automatic:
		line += ": automatic, a report to the program there"
	case o.Team != "":
		line += " in " + o.Team
	}
	if o.ExpiresIn != "" {
		line += " (disappears after " + plainLife(o.ExpiresIn) + ")"
	}
	if o.Where.Words != "" {
		line += ": " + o.Where.Words
	}
	if o.Reason != "" {
		line += ": " + o.Reason
	}
	line = text.Safe(line)
	if o.Post == "" { // a list of many has one line for each
		line += describeAttachments(o.Attachments)
		for _, c := range o.Copies {
			line += "\n    " + text.Safe(strings.TrimSuffix(fmt.Sprintf("%-9s  %s: %s", c.State, c.Device, c.Reason), ": "))
		}
	}
	_, err := fmt.Fprintln(w, line)
	return err
}
