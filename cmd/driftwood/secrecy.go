package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
)

type secrecyCommand struct {
	folder
	format
	conversant
	Name []string `arg:"" optional:"" help:"A device's name, or a team's NAME@FOUNDER."`
}

func (secrecyCommand) Help() string {
	return "A protected message that is delivered and deleted cannot be opened from a recording, even with both phones.\n\n" +
		cli.Example("driftwood secrecy bilal", "driftwood secrecy --team north")
}

func (c *secrecyCommand) Run(ctx context.Context) error {
	id, rest, err := c.id(ctx, &c.folder, c.Name)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		return cli.Usagef("give one name, or --team")
	}
	found, err := callOnce[localapi.Conversation](ctx, &c.folder, http.MethodPost, conversationPath(id)+"/check", nil)
	if err != nil {
		return err
	}
	if c.JSON {
		return cli.JSON(os.Stdout, found.Protected)
	}
	_, err = fmt.Printf("sending:   %s\nreceiving: %s\n", whySending(found.Protected), whyReceiving(found.Protected))
	return err
}

func protectedWord(p device.Secrecy) string {
	if p.Unchecked {
		return "protected, unless a phone has been replaced: no relay has said"
	}
	return "protected"
}

func whySending(p device.Secrecy) string {
	switch {
	case p.Sending:
		return protectedWord(p)
	case p.Asked:
		return "not yet: it waits for the other phone, which takes up to 30 days if that was upgraded"
	}
	return "not yet: it starts soon after your second message is delivered"
}

func whyReceiving(p device.Secrecy) string {
	switch {
	case p.Receiving:
		return protectedWord(p)
	case !p.NotBefore.IsZero():
		return "not before " + p.NotBefore.Local().Format(time.DateOnly) + ", so that an earlier backup of this device can still open its mail"
	}
	return "not yet: it starts after their first few messages"
}

func protectionMark(p device.Secrecy) string {
	switch {
	case p.Sending && p.Receiving:
		return "  [protected]"
	case p.Sending:
		return "  [protected: sending]"
	case p.Receiving:
		return "  [protected: receiving]"
	}
	return ""
}
