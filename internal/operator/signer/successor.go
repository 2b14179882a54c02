package signer

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// A Successor is an open successor key.
type Successor struct {
	path string
	key  ed25519.PrivateKey
}

// Keygen makes a successor key. It returns the key as read back from the file, so that no
// record commits to a key that was never stored.
func Keygen(path string, passphrase keyfile.Passphrase) (*Successor, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if err := keyfile.Create(path, keyfile.Successor, key, passphrase); err != nil {
		return nil, err
	}
	return LoadSuccessor(path, passphrase)
}

// LoadSuccessor opens a successor's key file.
func LoadSuccessor(path string, passphrase keyfile.Passphrase) (*Successor, error) {
	key, err := keyfile.Load(path, keyfile.Successor, passphrase)
	if err != nil {
		return nil, err
	}
	return &Successor{path, key}, nil
}

// Fingerprint is what a key record holds of the key.
func (s *Successor) Fingerprint() roster.Commitment { return roster.KeyOf(s.key).Commitment() }

// Drill proves that the key could help to replace the root of a chain. What it signs is no
// record, and is thrown away.
func (s *Successor) Drill(chain []*roster.Record) error {
	test := &roster.Note{Text: []byte("driftwood-drill 1\n")}
	test.SignAsSuccessor(s.key)
	head := chain[len(chain)-1]
	if len(head.Approvals(test)) == 1 {
		return nil
	}
	for _, record := range chain {
		if slices.Contains(record.Successors, s.Fingerprint()) {
			return fmt.Errorf("%s was a successor under key record %d, which has been replaced: destroy the key", s.path, record.Generation)
		}
	}
	return fmt.Errorf("%s is not a successor of %s: key record %d does not list its fingerprint, %s", s.path, head.Network, head.Generation, s.Fingerprint())
}

// Keys have no memory, and two records of one generation would split the network for good. So
// a file beside the key itself, not a link to it, has a line for each record that the key has signed.
func (s *Successor) logPath() string { return resolve(s.path) + ".signed" }

// logWith returns the key's log with a line for a proposal, or refuses a second record.
func (s *Successor) logWith(p *Proposal) (string, error) {
	var logged string
	// Earlier releases wrote it beside a link to the key.
	for _, path := range []string{s.logPath(), s.path + ".signed"} {
		file, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if lines := string(text.Decode(file)); !strings.Contains(logged, lines) {
			logged += lines
		}
	}
	slot := fmt.Sprintf("driftwood-signed 1 network %s generation %d record ", p.From.Fingerprint(), p.Record.Generation)
	switch line := slot + p.Record.Fingerprint(); {
	case strings.Contains(logged, line):
		return logged, nil
	case !strings.Contains(logged, slot):
		return logged + line + "\n", nil
	}
	return "", fmt.Errorf("%s has already signed another key record %d, and a second would split the network for good.\n"+
		"Finish that succession, with its own --dir. Only if its record never left this room, and its folder is destroyed, remove %s",
		s.path, p.Record.Generation, s.logPath())
}

// CanApprove finds what Approve would refuse, and changes nothing.
func (s *Successor) CanApprove(p *Proposal) error {
	if err := s.Drill(p.From.Records); err != nil {
		return err
	}
	_, err := s.logWith(p)
	return err
}

// Approve signs a proposal's record, after logging that it does. The result is a file for
// Proposal.Add.
func (s *Successor) Approve(p *Proposal) ([]byte, error) {
	if err := s.Drill(p.From.Records); err != nil {
		return nil, err
	}
	logged, err := s.logWith(p)
	if err != nil {
		return nil, err
	}
	if err := durable.WriteFile(s.logPath(), []byte(logged), 0o600); err != nil {
		return nil, fmt.Errorf("a signature is logged beside its key, so that folder must be writable: %w", err)
	}
	approval := &roster.Note{Text: p.note.Text}
	approval.SignAsSuccessor(s.key)
	return approval.Bytes(), nil
}

// ChangePassphrase seals the key's file under another passphrase.
func (s *Successor) ChangePassphrase(passphrase keyfile.Passphrase) error {
	return keyfile.Replace(s.path, keyfile.Successor, s.key, passphrase)
}
