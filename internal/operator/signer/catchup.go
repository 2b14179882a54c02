package signer

import (
	"cmp"
	"errors"
	"fmt"

	"tideline.example/driftwood/roster"
)

// CatchUp returns a function that brings a restored folder up to a published roster, and what
// that would change. The error is roster.ErrStale if the folder is not behind, and it then only notes that the roster is published. With discard, a
// folder that is ahead goes back to that roster too, though its later versions stay spent.
func (s *Signer) CatchUp(published *roster.Bundle, discard bool) (changes []string, apply func() error, err error) {
	head := published.Head()
	switch {
	case published.Fingerprint() != s.chain[0].Fingerprint():
		return nil, nil, roster.ErrOtherNetwork
	case head.Generation > s.head.Generation:
		return nil, nil, fmt.Errorf("this root was replaced by key record %d: sign with the folder that the succession made", head.Generation)
	case head.Sum() != s.chain[head.Generation].Sum():
		return nil, nil, fmt.Errorf("the roster is from another root of generation %d, so the key records have forked", head.Generation)
	case head.Generation+1 < s.head.Generation || published.Superseded():
		if discard {
			return nil, nil, errors.New("nothing was discarded, because neither this root nor the one before it signed that roster: give the live one")
		}
		return nil, nil, fmt.Errorf("%w: an earlier root signed it", roster.ErrStale)
	case !discard && s.knows(published):
		return nil, nil, cmp.Or(s.log.notePublished(published.Roster.Version), roster.ErrStale)
	}
	changes = published.Roster.Changes(s.lastRoster())
	vain, err := s.log.besides(published)
	if err != nil {
		return nil, nil, err
	}
	for _, version := range vain {
		changes = append(changes, fmt.Sprintf("the version %d that was signed here is given up: destroy that file", version))
	}
	return changes, func() error { return s.goOnFrom(published) }, nil
}

// knows reports whether the last roster is the published one, or was rightly signed after it.
func (s *Signer) knows(published *roster.Bundle) bool {
	if s.last == nil || s.last.Roster.Version <= published.Roster.Version {
		return s.last != nil && s.last.Sum() == published.Sum()
	}
	logged, err := s.log.read(published.Roster.Version)
	if err == nil && logged.Sum() == published.Sum() {
		return true
	}
	_, known := s.last.Roster.Follows(published.Roster)
	rival := err == nil && !known // a release that wrote no lineage signed another under that version
	return !rival && len(s.last.Roster.Undoes(published.Roster)) == 0
}

func (s *Signer) goOnFrom(published *roster.Bundle) (err error) {
	if err := s.log.abandonFor(published); err != nil {
		return err
	}
	if s.abandoned, err = s.log.lastAbandoned(); err != nil {
		return err
	}
	if err := s.dropPlannedSpares(); err != nil {
		return err
	}
	if err := s.log.add(published); err != nil {
		return err
	}
	s.last = published
	return s.log.notePublished(published.Roster.Version)
}
