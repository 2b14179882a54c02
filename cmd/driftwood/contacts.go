package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type contactsCommand struct {
	folder
	format
	Text    string `arg:"" optional:"" help:"Print only the names and display names that have this in them. With --confirm, the whole name."`
	Confirm string `placeholder:"KEY" help:"Clear the name's warning, with the key that 'driftwood status' shows on that person's device."`
}

func (contactsCommand) Help() string {
	return cli.Example("driftwood contacts", "driftwood contacts bilal --confirm 41921892c0527aee")
}

func (c *contactsCommand) Run(ctx context.Context) error {
	if c.Confirm != "" && c.Text == "" {
		return cli.Usagef("give the name whose key you confirm")
	}
	out := bufio.NewWriter(os.Stdout)
	var printed string // a change of the folder's holder repeats the call
	err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
		if c.Confirm != "" {
			path := "/v1/contacts/" + url.PathEscape(c.Text) + "/confirm?key=" + url.QueryEscape(c.Confirm)
			return localapi.Each(ctx, client, http.MethodPost, path, nil, func(struct{}) error { return nil })
		}
		path := "/v1/contacts"
		if c.Text != "" {
			path += "?match=" + url.QueryEscape(c.Text)
		}
		return localapi.Each(ctx, client, http.MethodGet, path, nil, func(contact localapi.Contact) error {
			if contact.Name <= printed {
				return nil
			}
			printed = contact.Name
			if c.JSON {
				return cli.JSON(out, contact)
			}
			line := fmt.Sprintf("%-16s  %s", cmp.Or(contact.Key, "no key known"), withDisplayName(contact.Name, contact.DisplayName, contact.DeskName))
			if len(contact.Teams) > 0 {
				line += "  teams: " + text.Safe(strings.Map(roundBracket, strings.Join(contact.Teams, ", ")))
			}
			if contact.KeyChanged {
				line += "  (NEW KEY)"
			}
			for _, d := range contact.Devices {
				line += "\n    " + describeDevice(d)
			}
			_, err := fmt.Fprintln(out, line)
			return err
		})
	})
	return errors.Join(err, out.Flush())
}

// describeDevice leaves out a new one's key, so that confirming it takes asking for it.
func describeDevice(d localapi.PersonsDevice) string {
	line := d.Name + ", key " + d.Key
	if d.New {
		line = d.Name + " (NEW KEY)"
	}
	if !d.Joined.IsZero() {
		line += ", since " + localTime(d.Joined)
	}
	return line
}

// warnOfNewKey is for someone who has just written to a name.
func warnOfNewKey(sent localapi.Outgoing) {
	if sent.KeyChanged {
		cli.Remarkf("Warning: the name %s has passed to another device, or has one more. Ask that person, by another way, for the key that 'driftwood status' shows there, "+
			"and run 'driftwood contacts %[1]s --confirm KEY'.", sent.To)
	}
}
