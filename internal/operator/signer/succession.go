package signer

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

// A Proposal is the next key record, on its way to enough successors' signatures. The order
// is Propose, Save, an Approve and an Add for each successor, and Complete. The new root is on
// disk before any successor signs, so a ceremony that breaks off can go on with the same record.
type Proposal struct {
	From   *roster.Bundle // the last good roster
	Record *roster.Record

	drafter
	note *roster.Note       // the record, with the signatures gathered so far
	root ed25519.PrivateKey // nil in a proposal that was read
}

// Propose makes a new root and a record for it, in memory.
func Propose(from *roster.Bundle, c Charter) (*Proposal, error) {
	note, root, err := c.record(from.Roster.Network, from.Records)
	if err != nil {
		return nil, err
	}
	return newProposal(from, note, root)
}

func newProposal(from *roster.Bundle, note *roster.Note, root ed25519.PrivateKey) (*Proposal, error) {
	record, err := roster.ReadRecord(note)
	if err != nil {
		return nil, err
	}
	if err := record.Follows(from.Records); err != nil {
		return nil, err
	}
	return &Proposal{From: from, Record: record, drafter: drafter{head: record, last: from}, note: note, root: root}, nil
}

// Bytes returns the file for successors who are elsewhere: the last roster, then the record.
func (p *Proposal) Bytes() []byte { return append(append(p.From.Bytes(), '\n'), p.note.Bytes()...) }

// ParseProposal reads what Bytes wrote.
func ParseProposal(data []byte) (*Proposal, error) {
	notes, err := roster.ReadNotes(data)
	last := len(notes) - 1
	if err != nil || last < 2 || !notes[last].IsRecord() {
		return nil, errors.New("this is not a whole proposal: 'driftwood-root succeed --propose' writes one")
	}
	var bundle []byte
	for _, note := range notes[:last] {
		bundle = append(bundle, note.Bytes()...)
	}
	from, err := roster.Parse(bundle)
	if err != nil {
		return nil, err
	}
	return newProposal(from, notes[last], nil)
}

// Save makes the new root's folder, which cannot sign until Complete.
func (p *Proposal) Save(dir string, passphrase keyfile.Passphrase) error {
	return createRoot(dir, p.root, passphrase, func() error {
		if err := log(filepath.Join(dir, logName)).add(p.From); err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(dir, proposalName), p.Bytes(), 0o600)
	})
}

// Resume reads the proposal that was saved in a folder. The error is fs.ErrNotExist if there
// is none.
func Resume(dir string) (*Proposal, error) {
	if brokeOff(dir) {
		return nil, fs.ErrNotExist
	}
	data, err := os.ReadFile(filepath.Join(dir, proposalName))
	if err != nil {
		return nil, err
	}
	p, err := ParseProposal(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, proposalName), err)
	}
	p.log = log(filepath.Join(dir, logName))
	newest, err := p.log.newest()
	if err == nil && newest != nil && newest.Rank() > p.From.Rank() {
		return nil, fmt.Errorf("the succession in %s is complete, and its newest roster is %s.\nTo replace the root again, give a new folder with --dir",
			dir, p.log.path(newest.Roster.Version))
	}
	return p, err
}

// Matches reports whether Propose would have made this record, but for its root.
func (p *Proposal) Matches(from *roster.Bundle, c Charter) bool {
	again := c.fields(from.Roster.Network, from.Records, p.Record.Root)
	return from.Sum() == p.From.Sum() && bytes.Equal(again.Draft().Text, p.note.Text)
}

// Add takes in a successor's approval.
func (p *Proposal) Add(approval []byte) error {
	notes, err := roster.ReadNotes(approval)
	if err != nil || len(notes) == 0 {
		return errors.New("this is not a whole approval: 'driftwood-root approve' writes one")
	}
	// A reply may quote the proposal, which has the record too, and the roster that it starts from.
	notes = slices.DeleteFunc(notes, func(n *roster.Note) bool { return !bytes.Equal(n.Text, p.note.Text) })
	if len(notes) == 0 {
		return errors.New("it approves another record than this folder's proposal")
	}
	copies := *notes[0]
	for _, n := range notes[1:] {
		copies.Signatures = slices.Concat(copies.Signatures, n.Signatures)
	}
	good := p.From.Head().Approvals(&copies)
	if len(good) == 0 {
		return errors.New("it is not signed by a current successor")
	}
	p.note.Signatures = append(p.note.Signatures, good...)
	return nil
}

// CheckQuorum reports whether the approvals so far, and those of the given keys, would do.
func (p *Proposal) CheckQuorum(keys []*Successor) error {
	head := p.From.Head()
	signers := make(map[string]bool)
	for _, approval := range head.Approvals(p.note) {
		signers[approval.Name] = true
	}
	for _, s := range keys {
		if err := s.CanApprove(p); err != nil {
			return err
		}
		signers[roster.KeyOf(s.key).String()] = true
	}
	if len(signers) < head.Threshold {
		return fmt.Errorf("%d different successors must sign, and there are signatures of %d: add a --key or an --approval, or use --propose to ask holders who are elsewhere",
			head.Threshold, len(signers))
	}
	return nil
}

// Complete verifies the record as a device would, and opens the folder for the first roster.
func (p *Proposal) Complete(dir string) (*Signer, error) {
	chain, err := roster.Extend(p.From.Records, p.note)
	if err != nil {
		return nil, err
	}
	if err := writeRecords(dir, chain); err != nil {
		return nil, err
	}
	s, err := Open(dir)
	if err == nil {
		s.root = p.root
	}
	return s, err
}
