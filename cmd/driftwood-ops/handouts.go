package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/staff"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/qrcode"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/roster"
)

// The files that the desk hands to people. Each takes the place only of another of its kind.

// A handout is a secret line for one person, as NAME.txt, and as a QR code in NAME.png.
type handout struct{ text, picture cli.Output }

func newHandout(stem, kind string, is func(old []byte) bool) handout {
	return handout{
		text:    cli.Output{Path: stem + ".txt", Kind: kind, Is: is, Secret: true},
		picture: cli.Output{Path: stem + ".png", Kind: "QR code", Is: qrcode.Drew, Secret: true},
	}
}

func invitationHandout(dir, name string) handout {
	return newHandout(filepath.Join(dir, name), "person's invitation", func(old []byte) bool { _, err := invite.Parse(string(old)); return err == nil })
}

func linkHandout(dir, name string) handout {
	return newHandout(filepath.Join(dir, name), "bridge link", func(old []byte) bool { return deal.Appears(string(old)) })
}

// check finds what write would refuse. Only the text can tell which kind of QR code lies beside it.
func (h handout) check() error {
	if err := h.text.Check(); err != nil {
		return err
	}
	return h.picture.Check()
}

func (h handout) write(line string) error {
	if err := h.text.Write([]byte(line + "\n")); err != nil {
		return err
	}
	return h.draw(line)
}

func (h handout) draw(line string) error {
	picture, err := qrcode.PNG(line)
	if err != nil {
		return err
	}
	return h.picture.Write(picture)
}

func passOutput(dir, name string) cli.Output {
	return cli.Output{Path: filepath.Join(dir, name+".pass"), Kind: "pass", Is: func(old []byte) bool { _, err := card.ParsePass(old); return err == nil }}
}

// sheetPath is invitations.csv or, if that has people whom the list lacks, the first of invitations-2.csv and so on that has none.
func sheetPath(dir string, list *staff.List) (string, error) {
	path := filepath.Join(dir, "invitations.csv")
	for number := 2; ; number++ {
		switch old, err := os.ReadFile(path); {
		case errors.Is(err, fs.ErrNotExist):
			return path, nil
		case err != nil || list.Covers(old):
			return path, err
		}
		cli.Remarkf("%s is of another list, and is left as it is.", path)
		path = filepath.Join(dir, fmt.Sprintf("invitations-%d.csv", number))
	}
}

// pruneSheets takes out of the sheets beside a new one the invitations that the desk has replaced, so that no mail merge sends a dead one.
func pruneSheets(d *desk.Desk, b *roster.Bundle, newest string) error {
	dir := filepath.Dir(newest)
	names, err := fs.Glob(os.DirFS(dir), "invitations*.csv")
	for _, name := range names {
		if name != filepath.Base(newest) {
			err = errors.Join(err, pruneSheet(d, b, filepath.Join(dir, name)))
		}
	}
	return err
}

func pruneSheet(d *desk.Desk, b *roster.Bundle, path string) error {
	sheet, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	heading, rows := staff.SplitSheet(sheet)
	ids := make([]invite.ID, len(rows))
	for i, row := range rows {
		if invitation, err := invite.Parse(row.Invitation); err == nil {
			ids[i] = invitation.Secret.ID()
		}
	}
	superseded, err := d.Superseded(b, ids)
	if err != nil {
		return err
	}
	kept := slices.Clone(heading)
	var dropped []string
	for i, row := range rows {
		if superseded[ids[i]] {
			dropped = append(dropped, row.Name)
		} else {
			kept = append(kept, row.Bytes...)
		}
	}
	if dropped == nil {
		return nil
	}
	if err := durable.WriteFile(path, kept, 0o600); err != nil {
		return err
	}
	cli.Remarkf("Took %s out of %s, since those invitations have been replaced.", desk.Some(dropped), path)
	return nil
}
