package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

type sendCommand struct {
	folder
	format
	Words   []string      `arg:"" optional:"" name:"name-and-text" help:"The recipient's name, then the text in quotes (after --, if it starts with a dash). With --team or --to-file, only the text. Without a text, a file or a location, the body is standard input."`
	Team    string        `xor:"to" placeholder:"TEAM" help:"Post to every other member of this team, and print each one's state."`
	ToFile  string        `xor:"to" type:"path" placeholder:"FILE" help:"Send to every name in this file, one a line or in a staff list, and print each one's state. A heading, case, blank lines, # comments, quotes and repeated names are ignored. A line with anything else stops the command before it sends."`
	Wait    string        `enum:"queued,saved,delivered" default:"saved" help:"Return once the message is queued, saved or delivered."`
	Timeout time.Duration `default:"1m" help:"Stop waiting after this long, with exit status 4. The message stays in the outbox."`
	ID      string        `placeholder:"KEY" help:"Makes a repeated call send nothing new."`

	ExpiresIn *time.Duration `placeholder:"DURATION" help:"Have both devices erase the message this long after its delivery, such as 24h or 7d."`

	Attach   []string `type:"path" sep:"none" placeholder:"FILE" help:"Attach a file of up to 100 MiB. Repeatable. The text may then be left out. A photo or a video loses the place where it was taken."`
	Original bool     `help:"Send photos and videos byte for byte, with the place where each was taken."`
	ReplyTo  string   `placeholder:"ID" help:"The id of the message that this one answers, as 'driftwood read' prints it."`
	Location string   `placeholder:"LAT,LON" help:"A place, in degrees north and east, and perhaps ,METRES of accuracy. The text may then be left out."`

	key      string
	drafts   []string // of the attachments, as the device names them
	deadline time.Time
	postID   string
	noDevice int // recipients whose messages wait for a device to hold their names
}

func (sendCommand) Help() string {
	return cli.Example(`driftwood send bilal "Road north is open"`, `driftwood send bilal "The bridge" --attach bridge.jpg --wait delivered`,
		`driftwood send --team north "Meet here" --location 33.5138,36.2765`, `driftwood send --to-file team.txt --id flood-3 "Leave the valley now"`)
}

func (c *sendCommand) Run(ctx context.Context) error {
	if len(c.ID) > localapi.MaxKey {
		return cli.Usagef("--id may have at most %d bytes", localapi.MaxKey)
	}
	if c.ExpiresIn != nil && (*c.ExpiresIn < time.Second || *c.ExpiresIn > device.LongestLife) {
		return cli.Usagef("--expires-in: %v", device.ErrBadLife)
	}
	if _, err := localapi.ParseLocation(c.Location); err != nil && c.Location != "" {
		return cli.Usagef("--location: %v", err)
	}
	if c.ReplyTo != "" && c.ToFile != "" {
		return cli.Usagef("--reply-to goes with one name or a team")
	}
	if err := checkAttachments(c.Attach); err != nil {
		return err
	}
	// Every send has a key, because a change of the folder's holder repeats the call.
	c.key = cmp.Or(c.ID, rand.Text())
	if c.Team != "" {
		return c.post(ctx)
	}
	if c.ToFile != "" {
		return c.alert(ctx)
	}
	if len(c.Words) == 0 {
		return cli.Usagef("give the recipient's name, --team or --to-file")
	}
	to := text.Name(c.Words[0])
	if err := roster.CheckName(to); err != nil {
		return cli.Usagef("%v", err)
	}
	body, err := c.body(c.Words[1:])
	if err != nil {
		return err
	}
	stopRemark := remarkIfSlow("Waiting until the message is %s, for up to %v.", c.Wait, c.Timeout)
	var sent localapi.Outgoing
	var unprinted error
	err = c.attempt(ctx, func(ctx context.Context, client *localapi.Client) (err error) {
		sent, err = localapi.One[localapi.Outgoing](ctx, client, http.MethodPost, "/v1/send?to="+to+"&"+c.query(), body)
		if err == nil { // the device may now stay for seconds to look for a roster, and the answer need not wait for that
			stopRemark()
			warnOfNewKey(sent)
			unprinted = c.printOutgoing(os.Stdout, sent)
		}
		return err
	})
	stopRemark()
	if localapi.CodeOf(err) == localapi.CodeExpired {
		return cli.WithStatus(cli.Expired, fmt.Errorf("%w: 'driftwood doctor' looks for one", err))
	} else if err != nil {
		return fmt.Errorf("to %s: %w", to, err)
	}
	if unprinted != nil {
		return unwaited(doNotRepeat, unprinted)
	} else if sent.Code == "" {
		return nil
	} else if sent.Unsaved {
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("one device of %s has the message, but it is not saved for all yet. %s", to, stillQueued))
	}
	return cli.WithStatus(cli.TimedOut, fmt.Errorf("the message is not %s yet. %s", c.Wait, stillQueued))
}

// attempt does the sending. People take Ctrl-C for a recall, and would then send the message twice.
func (c *sendCommand) attempt(ctx context.Context, send func(context.Context, *localapi.Client) error) error {
	ctx, c.deadline = cli.UntilStopped(ctx), time.Now().Add(c.Timeout)
	var stored atomic.Bool
	mayBeStored := false
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		key := c.key
		if c.ToFile != "" {
			key = "" // a repeat may have new names, who need the files
		}
		c.drafts, err = attachAll(ctx, client, key, c.Attach, c.Original)
		defer client.Detach(context.WithoutCancel(ctx), c.drafts)
		if err != nil {
			return err
		}
		err = send(localapi.OnStored(ctx, func() { stored.Store(true) }, c.remarkOnTwoRelays), client)
		mayBeStored = mayBeStored || !isRefusal(err)
		return err
	})
	if err != nil && ctx.Err() != nil {
		err = errors.New("it was stopped, which recalls nothing")
	}
	// An error may be a repeat's, or come after the message was stored. It then says nothing of the message.
	switch code := localapi.CodeOf(err); {
	case err == nil, code == localapi.CodeCancelled, code == localapi.CodeAbandoned, isWiped(err):
		return err
	case stored.Load() && code != localapi.CodeNoMessage:
		return unwaited(doNotRepeat, err)
	case stored.Load(), mayBeStored:
		return cli.WithStatus(cli.Unknown, fmt.Errorf("%v\nThe message may be stored and go. Repeat the command with --id %q, which sends nothing twice", err, c.key))
	}
	return err
}

func (c *sendCommand) remarkOnTwoRelays() {
	if c.Team != "" {
		cli.Remarkf("Two relays have it for each member who has a device. It counts as saved once this device has made sure that none of them is burned.")
		return
	}
	cli.Remarkf("Two relays have it. It counts as saved once the device has made sure that neither is burned.")
}

// isRefusal reports whether the device has answered that a call stored nothing.
func isRefusal(err error) bool {
	return !slices.Contains([]string{"", localapi.CodeStopped, localapi.CodeUnwritten}, localapi.CodeOf(err))
}

func isWiped(err error) bool {
	return errors.Is(err, device.ErrNotJoined) || localapi.CodeFor(err) == "wiped"
}

// unwaited reports what was stored, and could then not be waited for. It still goes, unless the device is wiped.
func unwaited(done string, err error) error {
	if isWiped(err) {
		return err
	}
	return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s. It goes on whenever the device is connected, but waiting for it has failed: %v", done, err))
}

const doNotRepeat = "the message is stored, so do not send it again"

const stillQueued = "It stays in the outbox and goes on whenever the device is connected, as with 'driftwood run'. 'driftwood doctor' can say what holds it up, and 'driftwood cancel' takes it back if it has not left."

func (c *sendCommand) query() string {
	query := url.Values{"id": {c.key}, "wait": {c.Wait}, "timeout": {time.Until(c.deadline).String()}}
	if c.ExpiresIn != nil {
		query.Set("expires_in", c.ExpiresIn.String())
	}
	for name, value := range map[string]string{"team": c.Team, "reply_to": c.ReplyTo, "location": c.Location, "attach": strings.Join(c.drafts, ",")} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return query.Encode()
}

// body may be left out beside a file or a location. Input is then either a text or some other reader's, such as a
// loop's list of names, so it is neither sent nor dropped.
func (c *sendCommand) body(words []string) ([]byte, error) {
	if len(words) > 0 || c.Location == "" && len(c.Attach) == 0 {
		return readBody(words)
	}
	if readAlready, _ := os.Stdin.Seek(0, io.SeekCurrent); readAlready > 0 || cli.IsTerminal(os.Stdin) {
		return nil, nil
	}
	defer remarkIfSlow(`Waiting for standard input to end. To send no text, give "" as the text.`)()
	if size, _ := io.CopyN(io.Discard, os.Stdin, device.MaxBody); size > 0 {
		return nil, cli.Usagef(`standard input is not the text beside --attach or --location, so nothing was sent: give the text as an argument, or "" for none`)
	}
	return nil, nil
}

func readBody(words []string) ([]byte, error) {
	switch {
	case len(words) > 1:
		return nil, cli.Usagef("put the text in quotes, so that it is one argument")
	case len(words) == 1 && !utf8.ValidString(words[0]):
		return nil, cli.Usagef("the text is not UTF-8: set the terminal to UTF-8, or give the body on standard input")
	case len(words) == 1:
		return []byte(words[0]), nil
	case cli.IsTerminal(os.Stdin):
		cli.Remarkf("Type the message, and end it with Ctrl-D (on Windows, Ctrl-Z and Enter).")
	}
	body, err := io.ReadAll(io.LimitReader(os.Stdin, device.MaxBody+1))
	switch {
	case err != nil:
		return nil, err
	case len(body) > device.MaxBody:
		return nil, device.ErrTooLarge
	case len(body) == 0:
		return nil, errors.New("standard input was empty, so nothing was sent")
	case mayBeOtherText(body):
		cli.Remarkf("Standard input is not UTF-8 text, so it goes as a file, which the recipient's inbox cannot show. If it is a text, save it as UTF-8 and send it again.")
	}
	return body, nil
}

// mayBeOtherText reports whether a body is neither UTF-8 text nor a known kind of file. UTF-16 can
// pass for UTF-8, but for its zeros.
func mayBeOtherText(body []byte) bool {
	if utf8.Valid(body) && !bytes.Contains(body, []byte{0}) {
		return false
	}
	kind := http.DetectContentType(body)
	return strings.HasPrefix(kind, "text/") || kind == "application/octet-stream"
}
