package signer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

func linkTo(t *testing.T, path string) string {
	link := filepath.Join(t.TempDir(), "link.key")
	if err := os.Symlink(path, link); err != nil {
		t.Skip(err)
	}
	return link
}

func TestAPassphraseIsChangedBehindALink(t *testing.T) {
	stored := newSuccessor(t).path
	link := linkTo(t, stored)
	if err := must(LoadSuccessor(link, passphrase)).ChangePassphrase(keyfile.Passphrase{Text: "another", WorkFactor: 2}); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadSuccessor(stored, passphrase); !errors.Is(err, keyfile.ErrPassphrase) {
		t.Errorf("the old passphrase got %v", err)
	}
	if _, err := os.Readlink(link); err != nil {
		t.Errorf("the link has become a copy of the key: %v", err)
	}
}

func TestASuccessorSignsOnceUnderAllItsNames(t *testing.T) {
	o := newOffice(t, 1)
	propose := func() *Proposal {
		return must(Propose(o.last, Charter{Successors: []roster.Commitment{newSuccessor(t).Fingerprint()}}))
	}
	must(must(LoadSuccessor(linkTo(t, o.heir.path), passphrase)).Approve(propose()))
	if _, err := o.heir.Approve(propose()); err == nil {
		t.Error("it signed a second record")
	}
}

func TestAFolderWhoseMakingBrokeOffIsMadeAgain(t *testing.T) {
	o, dir := newOffice(t, 1), t.TempDir()
	p := must(Propose(o.last, Charter{Successors: []roster.Commitment{newSuccessor(t).Fingerprint()}}))
	inTheWay := filepath.Join(dir, logName, filepath.Base(o.LogPath(1)))
	if err := os.MkdirAll(inTheWay, 0o700); err != nil {
		t.Fatal(err)
	}
	if p.Save(dir, passphrase) == nil {
		t.Fatal("the log was written over a folder")
	}
	os.Remove(inTheWay)
	if _, err := Resume(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("resuming got %v", err)
	}
	if err := p.Save(dir, passphrase); err != nil {
		t.Fatal(err)
	}
	// A key that is away on a stick does not make the folder free.
	os.Remove(filepath.Join(dir, keyName))
	if p.Save(dir, passphrase) == nil {
		t.Error("a whole folder was made again")
	}
}
