package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/wire"
)

type evidenceCommand struct {
	deskFlags
	jsonFlag
	Name string `arg:"" help:"A removed relay, or a cell for its latest removal."`
}

func (*evidenceCommand) Help() string {
	return "Relays name devices only to an active enroller, so this needs an enroller's folder.\n\n" +
		cli.Example("driftwood-ops evidence --dir desk --roster v48.roster c01-b")
}

type evidenceLine struct {
	Name     string    `json:"name"`
	Cell     string    `json:"cell"`
	Burn     uint64    `json:"burn_version"`
	Held     bool      `json:"held"`
	HeldBy   time.Time `json:"held_by,omitzero"`
	Exposed  *bool     `json:"mailbox_exposed"` // null if it is not known
	Seen     time.Time `json:"seen,omitzero"`
	Standing string    `json:"standing,omitempty"`
}

var exposureWords = map[ops.Exposure]string{ops.NotExposed: "no", ops.Exposed: "yes", ops.ExposedIfEnrolled: "yes, if enrolled then", ops.MaybeExposed: "unknown"}

func (c *evidenceCommand) Run(ctx context.Context) error {
	e, err := c.open(ctx)
	if err != nil {
		return err
	}
	removed, err := ops.Removals(e.bundle.Roster, text.Name(c.Name))
	if err != nil {
		return cli.WithStatus(cli.WrongCall, err)
	}
	evidence, missed := e.reporting("Listing devices").Evidence(ctx, e.bundle, removed)
	burn := removed[0]
	out := newTable(c.JSON, "DEVICE", "CELL", fmt.Sprintf("HELD ROSTER %d BY", burn.Version), "MAILBOX EXPOSED", "LAST SEEN")
	for _, d := range evidence.Devices {
		line := evidenceLine{d.Name, d.Cell, burn.Version, !d.HeldBy.IsZero(), d.HeldBy, nil, d.Seen, d.StandingInWords()}
		if d.Exposure != ops.MaybeExposed {
			line.Exposed = new(d.Exposure != ops.NotExposed)
		}
		held := cmp.Or(line.Standing, "not yet")
		if line.Held {
			held = moment(d.HeldBy)
		}
		out.row(line, d.Name, d.Cell, held, exposureWords[d.Exposure], moment(d.Seen))
	}
	err = out.flush()
	remarkEvidence(evidence)
	if missed != nil {
		missed = fmt.Errorf("the evidence is incomplete: %w", missed)
	}
	return errors.Join(err, missed)
}

func remarkEvidence(e *ops.Evidence) {
	var names []string
	for _, old := range e.Removed {
		names = append(names, old.Name)
	}
	var devices, held int
	exposures := make(map[ops.Exposure]int)
	var last time.Time
	for _, d := range e.Devices {
		exposures[d.Exposure]++
		if d.Standing <= wire.Unadopted {
			devices++
		}
		if !d.HeldBy.IsZero() {
			held++
		}
		if d.HeldBy.After(last) {
			last = d.HeldBy
		}
	}
	burn := e.Removed[0]
	exposed := count(exposures[ops.Exposed], "device")
	if doubtful := exposures[ops.ExposedIfEnrolled] + exposures[ops.MaybeExposed]; doubtful > 0 {
		exposed += fmt.Sprintf(" for certain, and perhaps of %d more", doubtful)
	}
	cli.Remarkf("Roster %d, signed at %s, removed %s, which held the mailboxes of %s.", burn.Version, moment(burn.At), strings.Join(names, ", "), exposed)
	if held > 0 {
		cli.Remarkf("%d of %s held it by %s.", held, count(devices, "device"), moment(last))
	}
	cli.Remarkf("Not yet seen with it by two of their relays: %s.", count(devices-held, "device"))
}
