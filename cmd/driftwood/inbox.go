package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type inboxCommand struct {
	folder
	format
	After   uint64  `placeholder:"POS" help:"Start after this position."`
	AfterID string  `placeholder:"ID" help:"Fail unless the message at --after had this id, and no earlier one is left. Use --cursor instead."`
	Cursor  string  `placeholder:"CURSOR" help:"Start after the message with this cursor, which --json shows. It fails if that could skip mail."`
	Follow  bool    `xor:"mode" help:"Connect, and go on printing messages as they arrive."`
	Body    *uint64 `xor:"mode" placeholder:"POS" help:"Write just this message's body, byte for byte."`

	Save    *uint64       `xor:"mode" placeholder:"POS" help:"Write this message's attachments under their own names, made safe. It fetches those that have not come."`
	Into    string        `default:"." needs:"save" placeholder:"DIR" help:"The folder for --save. No file in it is replaced."`
	Timeout time.Duration `default:"1m" help:"With --save, stop with exit status 4 once nothing has come for this long."`
	Decline *uint64       `xor:"mode" placeholder:"POS" help:"Give up those of this message's attachments that have not come."`

	reported sync.Map // of gaps
}

func (*inboxCommand) Help() string {
	return cli.Example("driftwood inbox --after 120 --follow", "driftwood inbox --save 121 --into photos")
}

func (c *inboxCommand) Run(ctx context.Context) error {
	if cmp.Or(c.Body, c.Save, c.Decline) != nil && (c.After != 0 || c.AfterID != "" || c.Cursor != "") {
		return cli.Usagef("--body, --save and --decline go by a position alone, so leave out --after, --after-id and --cursor")
	}
	if c.Body != nil {
		return c.writeBody(ctx, *c.Body)
	}
	if c.Save != nil {
		return c.save(cli.UntilStopped(ctx), *c.Save) // so that half a file is removed
	}
	if c.Decline != nil {
		return c.decline(ctx, *c.Decline)
	}
	if c.AfterID != "" && c.After == 0 {
		return cli.Usagef("--after-id needs the message's position in --after")
	}
	if c.Cursor != "" && c.After != 0 {
		return cli.Usagef("give --cursor or --after, not both")
	}
	need, options, first := share.Disk, "", max(c.After, positionIn(c.Cursor))
	if c.Follow {
		ctx, need, options = cli.UntilStopped(ctx), share.Network, "&follow"
	}
	out := bufio.NewWriter(os.Stdout)
	err := c.use(ctx, need, func(client *localapi.Client) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if c.Follow {
			go c.followGaps(ctx, client, first)
		} else if err := c.listGaps(ctx, client, first); err != nil {
			return err
		}
		path := fmt.Sprint("/v1/inbox?after=", c.After, idParameter("after_id", c.AfterID), options)
		if c.Cursor != "" {
			path = "/v1/inbox?cursor=" + url.QueryEscape(c.Cursor) + options
		}
		defer reportDamage(ctx, client, first) // reading is what finds it
		return localapi.Each(ctx, client, http.MethodGet, path, nil, func(m localapi.Incoming) error {
			c.Cursor = m.Cursor
			if err := c.printIncoming(out, m); err != nil || !c.Follow {
				return err
			}
			return out.Flush()
		})
	})
	if ctx.Err() != nil {
		err = nil // a signal is how following ends
	}
	return errors.Join(err, out.Flush())
}

func reportDamage(ctx context.Context, client *localapi.Client, after uint64) {
	status, _ := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
	if lost := slices.DeleteFunc(status.Damage.Inbox, func(pos uint64) bool { return pos <= after }); len(lost) > 0 {
		cli.Remarkf("This device's disk has damaged the messages at these positions, which are lost: %v", lost)
	}
	if status.Damage.Other {
		cli.Remarkf("This device's disk has damaged its store, so mail may be missing here.")
	}
}

// positionIn is the position with which a cursor starts. The device checks the rest.
func positionIn(cursor string) uint64 {
	pos, err := strconv.ParseUint(cursor[:min(len(cursor), 16)], 16, 64)
	if err != nil {
		return 0
	}
	return pos
}

func idParameter(name, id string) string {
	if id == "" {
		return ""
	}
	return "&" + name + "=" + url.QueryEscape(id)
}

var unreadableNotes = map[string]string{
	device.Kept.String():       "(a message that this version cannot read: it is kept, and comes again after an upgrade)",
	device.Dropped.String():    "(a message that this version cannot read, and had no room to keep: upgrade, and ask for it again)",
	device.Incomplete.String(): "(the start of a long message, whose rest has not come: ask for it again)",
	device.Garbled.String():    "(a message that was damaged on its sender's device: ask for it again)",
}

func (c *inboxCommand) printIncoming(w io.Writer, m localapi.Incoming) error {
	if c.JSON {
		return cli.JSON(w, m)
	}
	_, err := fmt.Fprintf(w, "%d  %s  %s: %s\n", m.Pos, localTime(m.Sent), shownSender(m), shownIncoming(m))
	return err
}

func localTime(t time.Time) string { return t.Local().Format("2006-01-02 15:04") }

func (c *inboxCommand) listGaps(ctx context.Context, client *localapi.Client, after uint64) error {
	return localapi.Each(ctx, client, http.MethodGet, "/v1/gaps", nil, func(gap localapi.Gap) error {
		if gap.After >= after {
			c.reportGap(gap)
		}
		return nil
	})
}

// followGaps ignores errors, because what breaks it breaks the stream of messages too.
func (c *inboxCommand) followGaps(ctx context.Context, client *localapi.Client, after uint64) {
	listed := false
	localapi.Each(ctx, client, http.MethodGet, "/v1/events?max_body=0", nil, func(e localapi.Event) error {
		if e.Gap != nil {
			c.reportGap(*e.Gap)
		}
		if listed {
			return nil
		}
		listed = true
		return c.listGaps(ctx, client, after)
	})
}

func (c *inboxCommand) reportGap(gap localapi.Gap) {
	remark := "Messages from %s are missing after position %d: they arrived before this device was restored from a backup. Ask for them again."
	if gap.Unsure {
		remark = "Messages from %s may be missing after position %d: this device was restored or replaced, or a message of theirs did not open. Ask them."
	}
	if _, again := c.reported.LoadOrStore(fmt.Sprint(gap.From, " ", gap.After), true); !again {
		cli.Remarkf(remark, text.Safe(gap.From), gap.After)
	}
}

func (c *inboxCommand) writeBody(ctx context.Context, pos uint64) error {
	var m localapi.Incoming
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		m, err = localapi.One[localapi.Incoming](ctx, client, http.MethodGet, fmt.Sprint("/v1/inbox?limit=1&after=", max(pos, 1)-1), nil)
		return err
	})
	if err != nil && localapi.CodeOf(err) != localapi.CodeVoidPosition {
		return err
	}
	if m.Pos != pos || pos == 0 {
		return fmt.Errorf("the inbox has no message at position %d", pos)
	}
	if m.Unreadable != "" {
		return fmt.Errorf("position %d holds %s", pos, strings.Trim(unreadableNotes[m.Unreadable], "()"))
	}
	return writeRaw(m.Bytes())
}

func writeRaw(body []byte) error {
	if cli.IsTerminal(os.Stdout) {
		return cli.Usagef("a body could take control of this terminal: send the output to a file, with > FILE")
	}
	_, err := os.Stdout.Write(body)
	return err
}
