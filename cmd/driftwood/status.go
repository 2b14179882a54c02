package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
)

var protections = map[string]string{
	device.Unprotected.String():  "unprotected: whoever takes it can read it ('driftwood passphrase' locks it)",
	device.ByPassphrase.String(): "protected by a passphrase",
	device.ByKey.String():        "protected by a key store",
}

type statusCommand struct {
	folder
	format
}

func (statusCommand) Help() string { return cli.Example("driftwood status --json") }

func (c *statusCommand) Run(ctx context.Context) error {
	var s localapi.Status
	var online bool
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		online, err = share.IsOnline(ctx, client)
		if err != nil {
			return err
		}
		s, err = localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		return err
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return cli.JSON(os.Stdout, s)
	}
	sending := "yes"
	if !s.CanSend {
		sending = "no"
	}
	unconnected := "no, since the device is not running ('driftwood run' starts it)"
	if online {
		unconnected = "no, though the device is running ('driftwood doctor' says why)"
	}
	_, err = fmt.Printf("name       %s, on %s, in cell %s\nkey        %s\nroster     version %d, expires %s\ncan send   %s\nconnected  %s\noutbox     %d undelivered, %d of them not saved yet\ninbox      up to position %d\nfolder     %s\n",
		s.Name, s.Network, s.Cell, s.Key, s.Version, s.Expires.Local().Format(time.RFC3339), sending,
		cmp.Or(strings.Join(s.Connected, " "), unconnected),
		s.Undelivered, s.Unsaved, s.InboxPos, protections[s.Protection])
	for _, d := range s.Devices {
		if d.Name != s.Name {
			fmt.Printf("also       %s\n", describeDevice(d))
		}
	}
	if len(s.Duty) > 0 {
		fmt.Printf("help from  %s\n", strings.Join(s.Duty, ", then "))
	} else if s.OnDuty {
		fmt.Printf("on duty    for %s\n", s.Address)
	}
	if s.Directory != "" {
		fmt.Printf("directory  %s\n", s.Directory)
	}
	printLending(s.Lending)
	if s.Bridges > 0 {
		fmt.Printf("bridges    %s\n", describeBridges(s.Ways))
	}
	fmt.Print(describeCamp(s.Camp, online))
	printPouches(s.Pouches)
	if s.Warning != "" {
		fmt.Printf("\n%s\n", s.Warning)
	}
	return err
}
