package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
)

// maxTrustFile leaves a line of 100 bytes each for half a million keys.
const maxTrustFile = 50 << 20

type adoptCommand struct {
	deskFlags
	jsonFlag
	From      string   `placeholder:"DIR" help:"The old enroller's folder or, if it is disowned, a copy from before the theft. Its staff, names and duty addresses are taken over, and its cards unless the relays have records that say otherwise."`
	Trust     []string `placeholder:"KEY" help:"Give this key its name, whatever the disowned enroller signed. May be repeated."`
	TrustFile string   `placeholder:"FILE" help:"The same for the key at the start of each line."`
	TrustMail []string `placeholder:"KEY" help:"Deliver the mail that this key has saved, and give it no name. May be repeated."`
}

func (*adoptCommand) Help() string {
	return "Devices learn their new cards from their relays. This signs again whatever a retired key has signed, so never retire a key that may be stolen: replace every enroller in the plan, and use --from.\n\n" +
		cli.Example("driftwood-ops adopt --dir newdesk --roster v49.roster --from desk", "driftwood-ops adopt --dir newdesk --roster v49.roster --from backup/desk")
}

type adoptionLine struct {
	Adopted   int            `json:"adopted"`
	Conflicts []conflictLine `json:"conflicts,omitempty"`
}

// A conflictLine is one key, or one revocation, that speaks for or against a name.
type conflictLine struct {
	Name     string    `json:"name"`
	Key      string    `json:"key,omitzero"`
	InBackup bool      `json:"in_backup"`
	Revoked  bool      `json:"revoked"`
	Signed   time.Time `json:"signed,omitzero"`
}

func (c *adoptCommand) trust() (trust holder.Trust, err error) {
	if c.TrustFile != "" {
		data, err := cli.ReadFile(c.TrustFile, maxTrustFile)
		if err != nil {
			return trust, err
		}
		for line := range strings.Lines(text.Plain(data)) {
			if words := strings.Fields(line); len(words) > 0 {
				c.Trust = append(c.Trust, words[0])
			}
		}
	}
	if trust.Holders, err = keyIDs("--trust", c.Trust); err != nil {
		return trust, err
	}
	trust.Senders, err = keyIDs("--trust-mail", c.TrustMail)
	return trust, err
}

func (c *adoptCommand) Run(ctx context.Context) error {
	trust, err := c.trust()
	if err != nil {
		return err
	}
	e, err := c.openToSign(ctx)
	if err != nil {
		return err
	}
	var backup map[string]holder.Backup
	var papers *desk.Papers
	if c.From != "" {
		folder := desk.BackupDir{Dir: desk.Dir(c.From)}
		if backup, err = desk.ReadBackup(folder, e.bundle); err != nil {
			return err
		}
		if papers, err = desk.ReadPapers(folder, e.bundle); err != nil {
			return err
		}
	}
	e.Own = e.own
	outcomes, conflicts, err := e.Adopt(ctx, e.bundle, backup, trust)
	if err != nil {
		return fmt.Errorf("nothing was adopted:\n%w", err)
	}
	var line adoptionLine
	undecided := make(map[string]bool)
	var withheld []string
	for _, conflict := range conflicts {
		line.Conflicts, undecided[conflict.Name] = append(line.Conflicts, conflictLines(conflict)...), true
		if conflict.Backup != nil {
			withheld = append(withheld, conflict.Name)
		}
	}
	for _, o := range outcomes {
		if o.Err == nil && !undecided[o.Name] {
			line.Adopted++
		}
	}
	remarkCutOff(outcomes)
	remarkWithdrawn(outcomes)
	remarkLeft(outcomes)
	remarkConflicts(line.Conflicts, len(conflicts))
	uninherited := e.inherit(ctx, papers)
	if c.From != "" {
		uninherited = errors.Join(uninherited, c.takeNotes(dirFlag{c.From}))
	}
	err = errors.Join(c.print(line, "Adopted %s.", count(line.Adopted, "card")), unfinished(outcomes), uninherited)
	if withheld != nil {
		err = errors.Join(err, fmt.Errorf("the backup's card is NOT adopted for %s: decide each, as above", desk.Some(withheld)))
	}
	return err
}

// inherit takes over all but the cards, and says what is left to the operator.
func (e *enroller) inherit(ctx context.Context, papers *desk.Papers) error {
	s, err := e.Inherit(ctx, e.bundle, papers)
	if s == nil {
		return fmt.Errorf("the staff, the names and the duty addresses are NOT all taken over, so run this again: %w", err)
	}
	if s.NoButton != nil {
		cli.Remarkf("Warning: the help button or the directory of %s is NOT taken over: %s.", desk.Some(s.NoButton), desk.AdviceOnProfiles)
	}
	if s.Unnamed != nil {
		cli.Remarkf("Warning: this desk does not know today's display name of %s: run driftwood-ops sync, or names with today's list.", desk.Some(s.Unnamed))
	}
	if s.SettingsInDoubt {
		cli.Remarkf("Warning: the duty addresses or the directory were changed after that copy was made, and are now as in the copy. If the change was yours, run driftwood-ops duty or directory again.")
	}
	if s.DutyInDoubt != nil {
		cli.Remarkf("Warning: %s got duty addresses of their own after that copy was made. If that was your doing, run driftwood-ops duty --for again.", desk.Some(s.DutyInDoubt))
	}
	remarkRevoked(s.Revocations)
	e.remarkUnstaffed(ctx)
	return errors.Join(err, unfinished(s.Outcomes), desk.Failures(s.Revocations))
}

func conflictLines(conflict desk.Conflict) (lines []conflictLine) {
	if conflict.Backup != nil {
		lines = append(lines, conflictLine{Name: conflict.Name, Key: card.FormatKeyID(conflict.Backup.KeyID()), InBackup: true})
	}
	for _, record := range conflict.Records {
		line := conflictLine{Name: conflict.Name, Revoked: record.Revoked, Signed: desk.SignedAt(record)}
		if !record.Revoked {
			line.Key = card.FormatKeyID(record.KeyID())
		}
		lines = append(lines, line)
	}
	return lines
}

// remarkConflicts starts each line with its key, so that the true ones can be kept for --trust-file.
func remarkConflicts(lines []conflictLine, names int) {
	if names == 0 {
		return
	}
	cli.Remarkf("A disowned enroller signed records for %s that no backup has. They are true if you made them, and a thief's if not:", count(names, "name"))
	for _, line := range lines {
		what := "was enrolled"
		switch {
		case line.InBackup:
			what = "has this key in the backup"
		case line.Revoked:
			line.Key, what = strings.Repeat(" ", 16), "was revoked"
		}
		if !line.Signed.IsZero() {
			what += ", dated " + moment(line.Signed)
		}
		cli.Remarkf("%s  %s %s", line.Key, line.Name, what)
	}
	cli.Remarkf("These names have no device until you decide. Ask each person which key 'driftwood status' shows, and run this again with --trust KEY. " +
		"If nobody should have the name, revoke it.")
}
