package child

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/operator/signer"
	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/platform/keyfile"
	"tideline.example/driftwood/roster"
)

// passphrase protects test keys only, so it is public and cheap to try.
var passphrase = keyfile.Passphrase{Text: "lab", WorkFactor: 4}

// The root has three successors, of whom two take part in a succession.
const successors, quorum = 3, 2

// A SignerJob is the signing of one roster.
type SignerJob struct {
	Dir      string // holds a root and its successors for each generation
	Last     string // the file of the last roster; empty for the first
	Out      string
	Version  uint64
	LoseRoot bool

	Plan              signer.Plan
	Life, LongestLife time.Duration
	Recovery          string
}

func (j *SignerJob) run() error {
	s, err := j.open()
	if err != nil {
		return err
	}
	defer s.Close()
	// A power cut can come between the signing and the writing, and the job is then run again.
	if last := s.Last(); last != nil && last.Roster.Version == j.Version {
		return durable.WriteFile(j.Out, last.Bytes(), 0o600)
	}
	if err := s.Unlock(passphrase); err != nil {
		return err
	}
	draft, err := s.Plan(j.Plan, signer.Terms{ValidFor: j.Life})
	if err != nil {
		return err
	}
	bundle, err := s.Sign(draft)
	if err != nil {
		return err
	}
	return durable.WriteFile(j.Out, bundle.Bytes(), 0o600)
}

func (j *SignerJob) open() (*signer.Signer, error) {
	if j.Last == "" {
		charter, err := j.charter(0)
		if err == nil {
			_, err = signer.Init(j.root(0), plan.Network, charter, passphrase)
		}
		if err != nil {
			return nil, err
		}
		return signer.Open(j.root(0))
	}
	last, err := readBundle(j.Last)
	if err != nil {
		return nil, err
	}
	if j.LoseRoot {
		return j.succeed(last)
	}
	return signer.Open(j.root(last.Head().Generation))
}

func (j *SignerJob) succeed(last *roster.Bundle) (*signer.Signer, error) {
	lost := last.Head().Generation
	if err := os.RemoveAll(j.root(lost)); err != nil {
		return nil, err
	}
	charter, err := j.charter(lost + 1)
	if err != nil {
		return nil, err
	}
	proposal, err := signer.Propose(last, charter)
	if err != nil {
		return nil, err
	}
	if err := proposal.Save(j.root(lost+1), passphrase); err != nil {
		return nil, err
	}
	for n := range quorum {
		successor, err := signer.LoadSuccessor(j.successor(lost, n), passphrase)
		if err != nil {
			return nil, err
		}
		approval, err := successor.Approve(proposal)
		if err == nil {
			err = proposal.Add(approval)
		}
		if err != nil {
			return nil, err
		}
	}
	return proposal.Complete(j.root(lost + 1))
}

// charter makes a generation's successor keys.
func (j *SignerJob) charter(generation uint64) (signer.Charter, error) {
	charter := signer.Charter{MaxLife: max(j.LongestLife, signer.DefaultMaxLife)}
	if j.Recovery != "" {
		charter.Recovery = []string{j.Recovery}
	}
	if err := durable.MkdirAll(j.Dir); err != nil {
		return charter, err
	}
	for n := range successors {
		successor, err := signer.Keygen(j.successor(generation, n), passphrase)
		if err != nil {
			return charter, err
		}
		charter.Successors = append(charter.Successors, successor.Fingerprint())
	}
	return charter, nil
}

func (j *SignerJob) root(generation uint64) string {
	return filepath.Join(j.Dir, fmt.Sprint("root", generation))
}

func (j *SignerJob) successor(generation uint64, n int) string {
	return fmt.Sprintf("%s-successor%d.key", j.root(generation), n)
}
