package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/app/stick"
	"tideline.example/driftwood/internal/platform/cli"
)

const swapExample = "driftwood pouches swap /media/stick/camp.pouches"

type pouchesCommand struct {
	Swap swapCommand `cmd:"" help:"Exchange pouches with a file on a stick. The command is the same in the camp and in town."`
}

func (pouchesCommand) Help() string { return cli.Example(swapExample) }

type swapCommand struct {
	folder
	format
	File string `arg:"" type:"path" help:"The file on the stick. It is made if it is not there."`
}

func (swapCommand) Help() string { return cli.Example(swapExample) }

func (c *swapCommand) Run(ctx context.Context) error {
	var outcome localapi.Swap
	ctx = cli.UntilStopped(ctx) // so that the draft is removed
	err := c.use(ctx, share.Network, func(client *localapi.Client) error {
		defer remarkIfSlow("Swapping pouches. Leave the stick in until this ends.")()
		err := stick.Swap(c.File, func(old io.Reader, next io.Writer) (err error) {
			outcome, err = client.SwapPouches(ctx, old, next)
			return err
		})
		if err != nil {
			return err
		}
		return client.ConfirmSwap(ctx)
	})
	switch {
	case errors.Is(err, device.ErrPouchFile) || localapi.CodeOf(err) == localapi.CodePouchFile:
		return fmt.Errorf("%s: %w. It is left as it was, and no mail is lost: in the camp, swap with a new file", c.File, err)
	case err != nil:
		return err
	case c.JSON:
		err = cli.JSON(os.Stdout, outcome)
	default:
		c.print(outcome)
	}
	if outcome.Unposted > 0 {
		return fmt.Errorf("pouches without replies from two of their relays: %d. The file has all that did come: swap again before the stick leaves", outcome.Unposted)
	}
	return err
}

func (c *swapCommand) print(outcome localapi.Swap) {
	switch {
	case !outcome.Online:
		fmt.Printf("No relay is in reach. Replies taken for this device: %d. Pouches in the file: %d.\nTake the stick to a device that is online, and swap there.\n", outcome.Replies, outcome.Pouches)
	case outcome.Unposted > 0:
		fmt.Printf("Pouches in the file: %d. With replies from two relays: %d.\n", outcome.Pouches, outcome.Answered)
	default:
		fmt.Printf("Pouches posted: %d. With replies from two relays: %d.\nTake the stick to the camp, and swap there.\n", outcome.Posted, outcome.Answered)
		if outcome.Answered < outcome.Posted {
			cli.Remarkf("Some relays are gone, or cannot speak for a member's mailbox. Another swap tries them again. If a mailbox has moved, its mail needs one more trip.")
		}
	}
	if outcome.NewFile {
		cli.Remarkf("There were no pouches at %s, so this is a new file. If you expected some, check that the stick is mounted and the name is right, and swap again.", c.File)
	}
	if outcome.Left > 0 {
		cli.Remarkf("Messages that stay behind for a later trip: %d. 'driftwood outbox' lists them.", outcome.Left)
	}
	if outcome.Warning != "" {
		cli.Remarkf("%s", outcome.Warning)
	}
}

// printPouches adds lines to the status of a device that carries pouches, or has sent one.
func printPouches(p localapi.Pouches) {
	if p.Courier || p.Carrying > 0 {
		fmt.Printf("courier    pouches carried: %d, of which %d not posted yet\n", p.Carrying, p.Unposted)
	}
	if p.GivenAt.IsZero() {
		return
	}
	replies := "no replies yet"
	if !p.RepliedAt.IsZero() {
		replies = "replies came " + p.RepliedAt.Local().Format(time.RFC3339)
	}
	fmt.Printf("pouch      last taken %s, %s\n", p.GivenAt.Local().Format(time.RFC3339), replies)
}
