package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"runtime/debug"
	"slices"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
)

// alert sends one body to a list, and prints each recipient's state as soon as it is final.
func (c *sendCommand) alert(ctx context.Context) error {
	debug.SetGCPercent(40) // each recipient stays in memory, and by default as much garbage would too
	unreported, err := readRecipients(c.ToFile)
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	body, err := c.body(c.Words)
	if err != nil {
		return err
	}
	defer remarkIfSlow("Waiting until all %d messages are %s, for up to %v.", len(unreported), c.Wait, c.Timeout)()
	codes, start := make(map[string]int), startAlert(body, unreported)
	err = c.attempt(ctx, func(ctx context.Context, client *localapi.Client) error {
		names, err := json.Marshal(slices.Collect(maps.Keys(unreported)))
		if err != nil || len(unreported) == 0 {
			return err
		}
		request := append(append(start, names...), '}')
		start = slices.Clip(start) // a broken call may still be reading the request
		return localapi.Each(ctx, client, http.MethodPost, "/v1/alert?"+c.query(), request, func(o localapi.Outgoing) error {
			delete(unreported, o.To)
			return c.report(o, codes)
		})
	})
	if err != nil {
		return cutShort(err, codes)
	}
	return c.sumUp(codes)
}

// startAlert returns a localapi.Alert up to its list, with room for that. json.Marshal would keep two more
// copies of a large body in memory.
func startAlert(body []byte, names map[string]bool) []byte {
	const before, after = `{"body_base64":"`, `","to":`
	size := len(before) + base64.StdEncoding.EncodedLen(len(body)) + len(after) + len("[]}")
	for name := range names {
		size += len(name) + len(`"",`)
	}
	return append(base64.StdEncoding.AppendEncode(append(make([]byte, 0, size), before...), body), after...)
}

// post is alert for a team.
func (c *sendCommand) post(ctx context.Context) error {
	body, err := c.body(c.Words)
	if err != nil {
		return err
	}
	defer remarkIfSlow("Waiting until every member's message is %s, for up to %v.", c.Wait, c.Timeout)()
	codes, reported := make(map[string]int), make(map[string]bool)
	err = c.attempt(ctx, func(ctx context.Context, client *localapi.Client) error {
		defer warnOfDoubts(ctx, client, c.Team)
		return localapi.Each(ctx, client, http.MethodPost, "/v1/send?"+c.query(), body, func(o localapi.Outgoing) error {
			if reported[o.To] {
				return nil
			}
			reported[o.To] = true
			return c.report(o, codes)
		})
	})
	if localapi.CodeOf(err) == localapi.CodeExpired {
		return cli.WithStatus(cli.Expired, err)
	} else if err != nil {
		return cutShort(err, codes)
	}
	return c.sumUp(codes)
}

func (c *sendCommand) report(o localapi.Outgoing, codes map[string]int) error {
	codes[o.Code]++
	if o.NoDevice && o.Code == localapi.CodeTimeout {
		c.noDevice++
	}
	c.postID = cmp.Or(c.postID, o.Post)
	warnOfNewKey(o)
	return c.printOutgoing(os.Stdout, o)
}

// cutShort keeps the status of an error from hiding the refusals that came before it.
func cutShort(err error, codes map[string]int) error {
	refused := 0
	for code, count := range codes {
		if code != "" && code != localapi.CodeTimeout {
			refused += count
		}
	}
	if refused == 0 {
		return err
	}
	return cli.WithStatus(cli.Failed, fmt.Errorf("%d refused, cancelled or abandoned. For the others: %v", refused, err))
}

// sumUp takes how many recipients had each code.
func (c *sendCommand) sumUp(codes map[string]int) error {
	total := 0
	for _, count := range codes {
		total += count
	}
	done, late, cancelled, abandoned := codes[""], codes[localapi.CodeTimeout], codes[localapi.CodeCancelled], codes[localapi.CodeAbandoned]
	summary := fmt.Errorf("%d of %d %s, %d still waiting in the outbox, %d refused", done, total, c.Wait, late, total-done-late-cancelled-abandoned)
	if cancelled > 0 {
		summary = fmt.Errorf("%w, %d cancelled", summary, cancelled)
	}
	if abandoned > 0 {
		summary = fmt.Errorf("%w, %d abandoned", summary, abandoned)
	}
	if c.noDevice > 0 {
		summary = fmt.Errorf("%w; %d of those waiting will go when a device is enrolled under their names", summary, c.noDevice)
	}
	// A member cannot take a leaver off the team's list, so that must not fail every post.
	excused := c.Team != "" && done > 0 && late == c.noDevice
	if c.ToFile != "" && c.postID != "" {
		summary = fmt.Errorf("%w; 'driftwood outbox --post %s' lists them", summary, c.postID)
	}
	switch {
	case codes[localapi.CodeExpired] > 0:
		return cli.WithStatus(cli.Expired, summary)
	case done+late < total:
		return summary
	case late > 0 && !excused:
		return cli.WithStatus(cli.TimedOut, summary)
	}
	cli.Remarkf("%v", summary)
	return nil
}
