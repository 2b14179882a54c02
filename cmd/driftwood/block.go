package main

import (
	"context"
	"fmt"
	"net/http"
	"os"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/cli"
)

type blockCommand struct {
	folder
	format
	Name string `arg:"" optional:"" help:"The person. Without one, print those who are blocked."`
	Undo bool   `help:"Accept her mail, whether it is blocked or a request."`
}

func (blockCommand) Help() string {
	return "Her new mail stays out of the inbox, and is erased after 30 days. She is not told.\n\n" +
		cli.Example("driftwood block mallory", "driftwood block mallory --undo")
}

func (c *blockCommand) Run(ctx context.Context) error {
	if c.Name == "" && c.Undo {
		return cli.Usagef("give the name")
	}
	if c.Name != "" {
		id, err := device.ConversationID(c.Name)
		if err != nil {
			return cli.Usagef("%v", err)
		}
		verb := map[bool]string{false: "/block", true: "/accept"}[c.Undo]
		found, err := callOnce[localapi.Conversation](ctx, &c.folder, http.MethodPost, conversationPath(id)+verb, nil)
		if err != nil {
			return err
		}
		if found.Order == 0 {
			cli.Remarkf("This device has no mail from %s, so check the spelling.", id)
		}
	}
	all, err := listAll[localapi.Blocked](ctx, &c.folder, "/v1/blocked")
	for _, one := range all {
		if c.JSON {
			cli.JSON(os.Stdout, one)
		} else {
			fmt.Println(one.Name)
		}
	}
	return err
}
