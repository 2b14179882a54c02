// Package signer holds the root key, away from every network (rule 5). It turns plans into
// rosters, logs each signature before releasing it, and runs the ceremony that replaces a root.
//
// Signing takes two steps, so that a person can look in between: Plan, Renew or Burn makes a
// Draft, and Sign signs it.
package signer

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

// What a signer's folder holds.
const (
	keyName      = "root.key"
	recordsName  = "records"  // the chain that ends with this root
	proposalName = "proposal" // only in a folder that a succession made
	logName      = "log"
	sparesName   = "spares"
)

// DefaultMaxLife is the longest life of a roster unless a Charter says otherwise.
const DefaultMaxLife = 30 * 24 * time.Hour

// A Charter is what people choose in a key record. In a succession, a nil Recovery and a zero
// MaxLife stay as they were.
type Charter struct {
	Successors []roster.Commitment
	Threshold  int // zero: the smallest majority
	Recovery   []string
	MaxLife    time.Duration
}

// record makes a new root and the next record of a chain, which that root has signed.
func (c Charter) record(network string, chain []*roster.Record) (*roster.Note, ed25519.PrivateKey, error) {
	_, root, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	r := c.fields(network, chain, roster.KeyOf(root))
	if err := r.Follows(chain); err != nil {
		return nil, nil, err
	}
	note := r.Draft()
	note.SignAsRoot(root)
	return note, root, nil
}

func (c Charter) fields(network string, chain []*roster.Record, root roster.Key) *roster.Record {
	r := &roster.Record{
		Network: network, Generation: uint64(len(chain)), Root: root, Successors: c.Successors,
		Threshold: cmp.Or(c.Threshold, len(c.Successors)/2+1), Recovery: c.Recovery, MaxLife: cmp.Or(c.MaxLife, DefaultMaxLife),
	}
	if len(chain) > 0 {
		head := chain[len(chain)-1]
		r.Previous, r.MaxLife = head.Sum(), cmp.Or(c.MaxLife, head.MaxLife)
		if c.Recovery == nil {
			r.Recovery = head.Recovery
		}
	}
	return r
}

// Check finds what Init would refuse in a charter, and its weak points, before anyone has typed
// a passphrase.
func (c Charter) Check(network string) (warnings []string, err error) {
	_, _, err = c.record(network, nil)
	return RecordWarnings(c.fields(network, nil, roster.Key{})), err
}

// Init starts a network with a new root key, and returns its first record.
func Init(dir, network string, c Charter, passphrase keyfile.Passphrase) (*roster.Record, error) {
	note, root, err := c.record(network, nil)
	if err != nil {
		return nil, err
	}
	chain, err := roster.Extend(nil, note)
	if err != nil {
		return nil, err
	}
	return chain[0], createRoot(dir, root, passphrase, func() error { return writeRecords(dir, chain) })
}

func writeRecords(dir string, chain []*roster.Record) error {
	var file []byte
	for _, record := range chain {
		file = append(file, record.Bytes()...)
	}
	return durable.WriteFile(filepath.Join(dir, recordsName), file, 0o600)
}

func readRecords(dir string) (chain []*roster.Record, err error) {
	path := filepath.Join(dir, recordsName)
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || brokeOff(dir) {
		return nil, fmt.Errorf("%s is not a signer's folder: check --dir, or make one with 'driftwood-root init' or 'succeed'", dir)
	} else if err != nil {
		return nil, err
	}
	notes, err := roster.ReadNotes(file)
	for i := 0; err == nil && i < len(notes); i++ {
		chain, err = roster.Extend(chain, notes[i])
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, so restore it from a backup: %w", path, err)
	}
	return chain, nil
}

// A Signer is an open folder, which no other program can open meanwhile.
type Signer struct {
	drafter
	dir   string
	chain []*roster.Record
	root  ed25519.PrivateKey
	lock  io.Closer
}

// Open opens a signer's folder. Its key stays sealed until Unlock.
func Open(dir string) (*Signer, error) {
	chain, err := readRecords(dir)
	if err != nil {
		return nil, err
	}
	s := &Signer{dir: dir, chain: chain, drafter: drafter{head: chain[len(chain)-1], log: log(filepath.Join(dir, logName))}}
	s.notes = s
	if s.lock, err = durable.Lock(dir); err != nil {
		return nil, err
	}
	s.last, err = s.log.newest()
	if err == nil {
		s.abandoned, err = s.log.lastAbandoned()
	}
	if err == nil {
		s.forgotten, err = s.forgottenKeys()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close releases the folder.
func (s *Signer) Close() error { return s.lock.Close() }

// Last returns the newest roster in the log, or nil.
func (s *Signer) Last() *roster.Bundle { return s.last }

// Unlock opens the root key.
func (s *Signer) Unlock(passphrase keyfile.Passphrase) (err error) {
	s.root, err = keyfile.Load(filepath.Join(s.dir, keyName), keyfile.Root, passphrase)
	return err
}

// ChangePassphrase seals the unlocked root key under another passphrase.
func (s *Signer) ChangePassphrase(passphrase keyfile.Passphrase) error {
	return keyfile.Replace(filepath.Join(s.dir, keyName), keyfile.Root, s.root, passphrase)
}

// Sign signs a draft, checks the result as a device would, and logs it. A crash before the
// log is on disk releases nothing, so the version is free to be signed again.
func (s *Signer) Sign(d *Draft) (*roster.Bundle, error) {
	if s.root == nil {
		return nil, errors.New("the root key is not unlocked")
	}
	if d.Roster.Version != s.nextVersion() {
		return nil, fmt.Errorf("the draft is of version %d, and the next is %d: draft it again", d.Roster.Version, s.nextVersion())
	}
	signed, err := roster.Sign(s.chain, &d.Roster, s.root)
	if err == nil && s.last != nil {
		_, err = s.last.Advance(signed.Bytes())
	}
	if err != nil {
		return nil, fmt.Errorf("devices would refuse this roster, so it was not released: %w", err)
	}
	if err := s.dropPlannedSpares(); err != nil {
		return nil, err
	}
	if err := writeSpares(s.plannedDir(signed.Roster.Version), d.spares); err != nil {
		return nil, err
	}
	if err := s.log.add(signed); err != nil {
		return nil, err
	}
	s.last = signed
	return signed, nil
}

// LogPath returns the file in which the log keeps a version.
func (s *Signer) LogPath(version uint64) string { return s.log.path(version) }
