package desk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Every desk tells devices everyone's duty addresses and the directory's name, so no one ledger may decide those. They are
// marks on a name that no device gets. Each has a serial, so the highest counts, and every relay keeps it. A command
// reads them from whichever owners it asks anyway, and the ledger's rows only repeat the newest.

// settingsName bears those marks.
const settingsName = holder.SettingsName

// A setting is one kind of them.
type setting struct {
	kind    wire.KeyID
	row     string
	command string // that sets it
	isValid func(value []byte) bool
}

var (
	dutySetting = setting{wire.KeyID([]byte("duty-all")), dutyPrefix + Everyone, "duty", func(value []byte) bool {
		return wire.Unmarshal(value, new(nameplate.Profile)) == nil
	}}
	directorySetting = setting{holder.DirectoryMark, directoryKey, "directory", func(value []byte) bool {
		return string(value) == noDirectory || roster.CheckName(string(value)) == nil
	}}
	settings = []setting{dutySetting, directorySetting}
)

// newest is the mark that counts among some records, or nil.
func (s setting) newest(records []*card.Card) (newest *card.Card) {
	for _, record := range records {
		terms := record.Terms()
		if terms.SealedTo != s.kind || len(terms.Nameplate) == 0 || !s.isValid(terms.Nameplate) {
			continue
		}
		if newest == nil || cmp.Or(cmp.Compare(record.Serial, newest.Serial), bytes.Compare(record.Extra, newest.Extra)) > 0 {
			newest = record
		}
	}
	return newest
}

// believed leaves out the records of an enroller that a thief of the root may have added. What this desk signed on
// their word would outlast his key.
func (d *Desk) believed(e *entry, r *roster.Roster) []*card.Card {
	own := roster.KeyOf(d.key)
	return slices.DeleteFunc(slices.Clone(e.records), func(record *card.Card) bool {
		isAccepted := d.Accepted == nil || record.Standing(d.Accepted) != card.Void || record.Enroller == [4]byte(own[:])
		return record.Standing(r) == card.Void || !isAccepted
	})
}

// followSettings brings the ledger's rows up to date with what the command has been shown.
func (c *command) followSettings(l *ledger) {
	e := l.entry(settingsName)
	e.add(c.learned[settingsName]...)
	l.putEntry(e)
	c.unshared, c.edition = nil, holder.Judge(c.believed(e, c.roster), c.roster).Serial
	for _, s := range settings {
		if newest := s.newest(c.believed(e, c.roster)); newest != nil {
			l.set(s.row, newest.Terms().Nameplate)
		} else if l.get(s.row) != nil {
			c.unshared = append(c.unshared, s)
		}
	}
	c.digest = l.settingsDigest()
}

// settingsDigest stands for values that every relay has anyway, so a nameplate's record may show it. It takes five bytes.
func (l *ledger) settingsDigest() uint64 {
	duty, directory := l.get(dutySetting.row), l.get(directorySetting.row)
	if duty == nil && directory == nil {
		return 0
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %x", duty, directory))
	return uint64(binary.BigEndian.Uint32(sum[:])) + 1
}

// ReadSettings asks the relays for everyone's duty addresses and the directory's name, which another desk may have changed.
func (d *Desk) ReadSettings(ctx context.Context, b *roster.Bundle) error {
	c, err := d.readSettings(ctx, b)
	if err != nil {
		return err
	}
	return c.transact(func(*ledger) error { return nil })
}

func (d *Desk) readSettings(ctx context.Context, b *roster.Bundle) (*command, error) {
	c, err := d.begin(ctx, b, func(*ledger) []string { return nil })
	if err != nil {
		return nil, err
	}
	c.look(c.everywhere(errand{names: []string{settingsName}}))
	if len(c.silentCells()) == len(c.roster.Cells) {
		return nil, c.last.failure[0]
	}
	return c, nil
}

// share makes a value the setting's, in every cell that answers. The others copy it when they return.
func (d *Desk) share(ctx context.Context, b *roster.Bundle, s setting, value []byte) error {
	c, err := d.readSettings(ctx, b)
	if err != nil {
		return err
	}
	var mark *card.Card
	err = c.transact(func(l *ledger) error {
		e := l.entry(settingsName)
		if mark = s.newest(c.believed(e, c.roster)); mark != nil && bytes.Equal(mark.Terms().Nameplate, value) {
			return nil
		}
		draft := &card.Card{Name: settingsName, Revoked: true}
		draft.SetTerms(card.Terms{SealedTo: s.kind, Nameplate: value})
		serial := c.edition + 1
		if serial == 0 {
			return holder.ErrSerial
		}
		mark = card.Reissue(c.roster.Network, c.key, draft, serial)
		e.add(mark)
		l.putEntry(e)
		return nil
	})
	if err != nil {
		return err
	}
	silent := c.silentCells()
	errands := c.everywhere(errand{give: []*card.Card{mark}, names: []string{settingsName}})
	maps.DeleteFunc(errands, func(cell int, _ *errand) bool { return slices.Contains(silent, cell) })
	c.last = c.visit(errands)
	return c.transact(func(l *ledger) error {
		for cell := range errands {
			if !c.last.showing(cell, []*card.Card{mark}).quorate() {
				return fmt.Errorf("%w\nRun driftwood-ops %s again", notStored(c.last.failure[cell]), s.command)
			}
		}
		if !bytes.Equal(l.get(s.row), value) {
			return errors.New("another desk has changed this at the same moment: find out who, and run the command again")
		}
		return nil
	})
}

// tellEveryone changes a setting, and has tell sign the nameplates. It reads who has a device only after the change. A desk that
// enrols one reads the settings after it has stored the card, so one of the two sees the other.
func (d *Desk) tellEveryone(ctx context.Context, b *roster.Bundle, s setting, value []byte, tell func(*Register) ([]Outcome, error)) ([]Outcome, error) {
	if err := d.noteUntold(b, []string{Everyone}, true); err != nil {
		return nil, err
	}
	if err := d.share(ctx, b, s, value); err != nil {
		return nil, err
	}
	r, err := d.PartialRegister(ctx, b)
	if err != nil {
		return nil, err
	}
	outcomes, err := tell(r)
	return outcomes, d.closeUntold(b, []string{Everyone}, r, outcomes, err)
}

// noteUntold has status warn of a change for some people, or for Everyone, or has it stop.
func (d *Desk) noteUntold(b *roster.Bundle, people []string, isUntold bool) error {
	return transact(d.folder, b, func(l *ledger) error {
		var row []byte
		if isUntold {
			row = []byte{1}
		} else if slices.Contains(people, Everyone) {
			people = l.names(untoldPrefix)
		}
		for _, of := range people {
			l.set(untoldPrefix+of, row)
		}
		return nil
	})
}

// closeUntold takes how the signing of the nameplates has ended, and returns the command's error.
func (d *Desk) closeUntold(b *roster.Bundle, people []string, r *Register, outcomes []Outcome, err error) error {
	if err == nil && r.Unread != nil {
		err = fmt.Errorf("the devices of some cells are NOT told, so run this again when those answer: %w", r.Unread)
	}
	if err != nil || Failures(outcomes) != nil {
		return err
	}
	return d.noteUntold(b, people, false)
}
