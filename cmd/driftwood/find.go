package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type findCommand struct {
	folder
	format
	Words []string `arg:"" help:"Each must be in her name, job or station, whatever its case and accents."`
}

func (findCommand) Help() string {
	return "It prints at most five people. You have 50 searches a day.\n\n" + cli.Example("driftwood find ali hassan", "driftwood find nurse goma")
}

func (c *findCommand) Run(ctx context.Context) error {
	var found localapi.Found
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		found, err = localapi.One[localapi.Found](ctx, client, http.MethodPost, "/v1/directory/search?q="+url.QueryEscape(strings.Join(c.Words, " ")), nil)
		return err
	})
	if err != nil {
		return err
	}
	for _, one := range found.Colleagues {
		if c.JSON {
			err = errors.Join(err, cli.JSON(os.Stdout, one))
			continue
		}
		details := slices.DeleteFunc([]string{fmt.Sprintf("%s [%s]", one.Name, one.DeskName), one.Job, one.Station}, func(part string) bool { return part == "" })
		fmt.Println(text.Safe(strings.Join(details, ", ")))
	}
	if found.More {
		cli.Remarkf("Others match too: add a word of her name, her job or her station.")
	} else if len(found.Colleagues) == 0 {
		cli.Remarkf("The directory has nobody like that who has a device.")
	}
	return err
}

type directoryCommand struct {
	folder
	format
	File string `arg:"" optional:"" help:"The directory.list that the desk has written. Without it, the present list is described."`
}

func (directoryCommand) Help() string { return cli.Example("driftwood directory directory.list") }

func (c *directoryCommand) Run(ctx context.Context) (err error) {
	method, file, list := http.MethodGet, []byte(nil), localapi.StaffList{}
	if c.File != "" {
		method = http.MethodPut
		if file, err = cli.ReadFile(c.File, device.MaxStaffList); err != nil {
			return err
		}
	}
	err = c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		list, err = localapi.One[localapi.StaffList](ctx, client, method, "/v1/directory", file)
		return err
	})
	switch {
	case err != nil:
	case c.JSON:
		err = cli.JSON(os.Stdout, list)
	case list.Signed.IsZero():
		fmt.Println("This device has no valid list of staff.")
	default:
		fmt.Printf("This device's list has %d of the staff, and was signed at %s.\n", list.People, list.Signed.Format(time.RFC3339))
	}
	return err
}
