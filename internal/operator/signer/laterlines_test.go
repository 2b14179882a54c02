package signer

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/roster"
)

// openAs4 reads the log as release 4.0.0 does when it opens a folder.
func (o *office) openAs4() error {
	names := must(filepath.Glob(filepath.Join(string(o.log), "*.roster")))
	_, err := cli.ReadRoster(slices.MaxFunc(names, func(a, b string) int {
		if len(a) != len(b) {
			return len(a) - len(b)
		}
		return strings.Compare(a, b)
	}))
	return err
}

func TestAnOldSignerCannotOpenAFolderWhoseLinesItWouldDrop(t *testing.T) {
	o := newOffice(t, 1, func(p *Plan) { p.InnerDoor, p.LettersToMany = new(uint16(0)), new(false) }) // as a network of 4.0.0
	if err := o.openAs4(); err != nil {
		t.Fatal(err)
	}
	o.sign(o.plan(func(p *Plan) { p.Site = appSite }))
	o.sign(o.Renew(o.terms))
	if err := o.openAs4(); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("with a site it says %v", err)
	}
	if newest := must(o.log.newest()); newest.Sum() != o.last.Sum() {
		t.Errorf("this release goes by version %d", newest.Roster.Version)
	}
	o.sign(o.plan(func(p *Plan) { p.Site = "" }))
	if err := o.openAs4(); err != nil {
		t.Errorf("without the site it says %v", err)
	}
}

func TestALineOfALaterReleaseIsNotDroppedUnsaid(t *testing.T) {
	o := newOffice(t, 1)
	first := o.last
	o.sign(o.plan(func(p *Plan) { p.Site = appSite }))
	note := o.last.Roster.Draft(o.head)
	note.Text = append(note.Text, "weather fine\n"...)
	note.SignAsRoot(o.root)
	later := must(first.Advance(note.Bytes()))
	if err := os.WriteFile(o.LogPath(later.Roster.Version), later.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	o.last = later

	draft := must(o.Renew(o.terms))
	if said := draft.String(); !strings.Contains(said, "- weather fine") || !strings.Contains(said, "too old") || strings.Contains(said, "- site") {
		t.Errorf("the signer shows:\n%s", said)
	}
	o.sign(draft, nil)
	moved := o.last
	o.sign(o.plan(func(p *Plan) { p.Site = "https://new-app.example.org" }))
	for _, step := range []struct {
		from, to *roster.Bundle
		want     []string
	}{{later, moved, []string{"weather fine"}}, {moved, o.last, nil}, {moved, first, []string{"site " + appSite}}, {first, later, nil}} {
		if dropped := step.to.Drops(step.from); !slices.Equal(dropped, step.want) {
			t.Errorf("from %d to %d it drops %q", step.from.Roster.Version, step.to.Roster.Version, dropped)
		}
	}
}
