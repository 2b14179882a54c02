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
	"tideline.example/driftwood/roster"
)

type evidenceCommand struct {
	deskFlags
	jsonFlag
	Name  string `arg:"" help:"A removed relay, or a cell for its latest removal."`
	Count bool   `help:"Print only the totals, as the relays count them."`
}

func (*evidenceCommand) Help() string {
	return "Relays name devices only to an active enroller, so this needs an enroller's folder.\n\n" +
		cli.Example("driftwood-ops evidence --dir desk --roster v48.roster c01-b")
}

type evidenceLine struct {
	Name     string    `json:"name"`
	Cell     string    `json:"cell"`
	Burn     uint64    `json:"burn_version"`
	Held     *bool     `json:"held"` // null for a name that has no device now, of which relays do not say
	HeldBy   time.Time `json:"held_by,omitzero"`
	Exposed  *bool     `json:"mailbox_exposed"` // null if it is not known
	Seen     time.Time `json:"seen,omitzero"`
	Standing string    `json:"standing,omitempty"`
	Bridges  []string  `json:"bridges,omitempty"`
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
	if c.Count {
		evidence, missed := e.reporting("Counting devices").CountEvidence(ctx, e.bundle, removed)
		totals := totalsOf(evidence)
		return errors.Join(c.print(totals, "%s", strings.Join(totals.inWords(removed), "\n")), incomplete(missed))
	}
	evidence, missed := e.reporting("Listing devices").Evidence(ctx, e.bundle, removed)
	burn := removed[0]
	dealt := e.bridgesKnown(ctx)
	headings := []any{"DEVICE", "CELL", fmt.Sprintf("HELD ROSTER %d BY", burn.Version), "MAILBOX EXPOSED", "LAST SEEN"}
	if len(dealt.People) > 0 {
		headings = append(headings, "BRIDGES KNOWN")
	}
	out := newTable(c.JSON, headings...)
	for _, d := range evidence.Devices {
		line := evidenceLine{d.Name, d.Cell, burn.Version, nil, d.HeldBy, nil, d.Seen, d.StandingInWords(), dealt.Knew(d.Name)}
		if d.Exposure != ops.MaybeExposed {
			line.Exposed = new(d.Exposure != ops.NotExposed)
		}
		if d.Standing <= wire.Unadopted || !d.HeldBy.IsZero() {
			line.Held = new(!d.HeldBy.IsZero())
		}
		held := cmp.Or(line.Standing, "not yet")
		if !d.HeldBy.IsZero() {
			held = moment(d.HeldBy)
		}
		cells := []any{d.Name, d.Cell, held, exposureWords[d.Exposure], moment(d.Seen), cmp.Or(strings.Join(line.Bridges, " "), "-")}
		out.row(line, cells[:len(headings)]...)
	}
	err = out.flush()
	for _, sentence := range totalsOf(evidence).inWords(removed) {
		cli.Remarkf("%s", sentence)
	}
	return errors.Join(err, incomplete(missed))
}

func incomplete(missed error) error {
	if missed == nil {
		return nil
	}
	return fmt.Errorf("the evidence is incomplete: %w", missed)
}

type evidenceTotals struct {
	Burn    uint64    `json:"burn_version"`
	Devices int       `json:"devices"`
	Held    int       `json:"held"`
	HeldBy  time.Time `json:"held_by,omitzero"`
	Exposed int       `json:"mailboxes_exposed"`
	Perhaps int       `json:"mailboxes_perhaps_exposed"`
}

func totalsOf(e *ops.Evidence) evidenceTotals {
	t := evidenceTotals{Burn: e.Removed[0].Version, Devices: e.Total, Held: e.Held, HeldBy: e.HeldBy}
	for _, d := range e.Devices {
		switch d.Exposure {
		case ops.Exposed:
			t.Exposed++
		case ops.ExposedIfEnrolled, ops.MaybeExposed:
			t.Perhaps++
		}
	}
	return t
}

func (t evidenceTotals) inWords(removed []roster.Removed) []string {
	var names []string
	for _, old := range removed {
		names = append(names, old.Name)
	}
	exposed := count(t.Exposed, "device")
	if t.Perhaps > 0 {
		exposed += fmt.Sprintf(" for certain, and perhaps of %d more", t.Perhaps)
	}
	sentences := []string{fmt.Sprintf("Roster %d, signed at %s, removed %s, which held the mailboxes of %s.", t.Burn, moment(removed[0].At), strings.Join(names, ", "), exposed)}
	if t.Held > 0 {
		sentences = append(sentences, fmt.Sprintf("%d of %s held it by %s.", t.Held, count(t.Devices, "device"), moment(t.HeldBy)))
	}
	return append(sentences, fmt.Sprintf("Not yet seen with it by two of their relays: %s.", count(t.Devices-t.Held, "device")))
}
