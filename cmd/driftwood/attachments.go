package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/savefile"
	"tideline.example/driftwood/internal/platform/text"
)

// checkAttachments refuses at once what could not be sent. A file may have to be read twice, so no pipe will do.
func checkAttachments(paths []string) error {
	if len(paths) > device.MaxAttachments {
		return cli.Usagef("--attach: %v", device.ErrTooManyAttachments)
	}
	for _, path := range paths {
		switch info, err := os.Stat(path); {
		case err != nil:
			return fmt.Errorf("--attach: %w", err)
		case !info.Mode().IsRegular():
			return cli.Usagef("--attach: %s is not a file", text.Safe(path))
		case info.Size() > device.MaxAttachment:
			return fmt.Errorf("%w: %s has %s", device.ErrAttachmentTooLarge, text.Safe(path), humanize.IBytes(uint64(info.Size())))
		}
	}
	return nil
}

// attachAll gives the device some files, and returns the value of the parameter that sends them.
func attachAll(ctx context.Context, client *localapi.Client, key string, paths []string, original bool) (tokens []string, err error) {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return tokens, err
		}
		draft, err := client.Attach(ctx, key, strings.ToValidUTF8(filepath.Base(path), "_"), original, file)
		file.Close()
		if err != nil && localapi.CodeOf(err) == localapi.CodeHasPlace {
			err = fmt.Errorf("%w. Nothing was sent; --original sends it as it is", err)
		}
		if err != nil {
			return tokens, fmt.Errorf("%s: %w", text.Safe(path), err)
		}
		tokens = append(tokens, draft.Token)
	}
	return tokens, nil
}

// describeAttachments starts a line for each. Only these lines of a listing start with a plus.
func describeAttachments(list []localapi.Attachment) string {
	var lines strings.Builder
	for _, a := range list {
		state := a.State
		if a.State == device.Pending.String() && a.Bytes > 0 {
			state = fmt.Sprintf("%d%%", 100*a.Bytes/a.Size)
		}
		if a.Reason != "" {
			state += ": " + a.Reason
		}
		fmt.Fprintf(&lines, "\n    + %s (%s, %s)", text.Safe(savefile.Name(a.Name)), humanize.Bytes(uint64(a.Size)), state)
	}
	return lines.String()
}

func oneIncoming(ctx context.Context, client *localapi.Client, pos uint64) (localapi.Incoming, error) {
	m, err := localapi.One[localapi.Incoming](ctx, client, http.MethodGet, fmt.Sprint("/v1/inbox?limit=1&max_body=0&after=", max(pos, 1)-1), nil)
	switch {
	case err != nil && localapi.CodeOf(err) != localapi.CodeVoidPosition:
		return m, err
	case m.Pos != pos || pos == 0:
		return m, fmt.Errorf("the inbox has no message at position %d", pos)
	case len(m.Attachments) == 0:
		return m, fmt.Errorf("the message at position %d has no attachments: --body %d writes its body", pos, pos)
	}
	return m, nil
}

func attachmentPath(pos uint64, index int) string {
	return fmt.Sprintf("/v1/inbox/%d/attachments/%d", pos, index)
}

func isPending(a localapi.Attachment) bool { return a.State == device.Pending.String() }

// savedFile is a line of what --save prints.
type savedFile struct {
	localapi.Attachment
	Path string `json:"path,omitempty"`
}

// save writes a message's attachments. It connects only if some have yet to come.
func (c *inboxCommand) save(ctx context.Context, pos uint64) error {
	into, err := filepath.Abs(c.Into) // before the device's folder is entered
	if err != nil {
		return err
	}
	var m localapi.Incoming
	err = c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		m, err = oneIncoming(ctx, client, pos)
		return err
	})
	if err == nil && slices.ContainsFunc(m.Attachments, isPending) {
		defer remarkIfSlow("Fetching the attachments. What has come is kept if you stop.")()
		err = c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
			m, err = c.awaitAttachments(ctx, client, pos)
			return err
		})
	}
	if err != nil {
		return err
	}
	var missing error
	for i, a := range m.Attachments {
		saved := savedFile{Attachment: a}
		if a.State == device.Complete.String() {
			err = c.use(ctx, share.Disk, func(client *localapi.Client) error {
				return client.Read(ctx, http.MethodGet, attachmentPath(pos, i), nil, func(contents io.Reader) (err error) {
					saved.Path, err = savefile.Write(into, a.Name, contents)
					return err
				})
			})
		} else {
			missing = errors.Join(missing, errors.New("not saved: "+strings.TrimLeft(describeAttachments(m.Attachments[i:i+1]), " +\n")))
		}
		switch {
		case err != nil:
			return err
		case c.JSON:
			cli.JSON(os.Stdout, saved)
		case saved.Path != "":
			fmt.Println(text.Safe(saved.Path))
		}
	}
	if slices.ContainsFunc(m.Attachments, isPending) {
		return cli.WithStatus(cli.TimedOut, missing)
	}
	return missing
}

// awaitAttachments asks for those that are pending, and waits for as long as bytes keep coming.
func (c *inboxCommand) awaitAttachments(ctx context.Context, client *localapi.Client, pos uint64) (localapi.Incoming, error) {
	const poll = 100 * time.Millisecond
	fetched, movedAt := int64(-1), time.Now()
	for {
		m, err := oneIncoming(ctx, client, pos)
		if err != nil || !slices.ContainsFunc(m.Attachments, isPending) || time.Since(movedAt) > c.Timeout {
			return m, err
		}
		total := int64(0)
		for i, a := range m.Attachments {
			total += a.Bytes
			if fetched < 0 && isPending(a) {
				err = errors.Join(err, client.Stream(ctx, http.MethodPost, attachmentPath(pos, i)+"/fetch", nil, nil))
			}
		}
		if err != nil {
			return m, err
		}
		if total > fetched {
			fetched, movedAt = total, time.Now()
		}
		time.Sleep(poll)
	}
}

// decline gives up those of a message's attachments that have not come.
func (c *inboxCommand) decline(ctx context.Context, pos uint64) error {
	return c.use(ctx, share.Disk, func(client *localapi.Client) error {
		m, err := oneIncoming(ctx, client, pos)
		for i, a := range m.Attachments {
			if err == nil && a.State != device.Complete.String() {
				err = client.Stream(ctx, http.MethodDelete, attachmentPath(pos, i), nil, nil)
			}
		}
		return err
	})
}

// A byteSize is a flag such as 200kB or 2MiB.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *byteSize) UnmarshalText(typed []byte) error {
	bytes, err := humanize.ParseBytes(string(typed))
	if err != nil {
		return fmt.Errorf("%q is not a size such as 200kB or 2MB", typed)
	}
	*s = byteSize(min(bytes, 1<<50)) // more than any link carries, and safe to add to
	return nil
}
