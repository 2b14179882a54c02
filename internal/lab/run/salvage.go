package run

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/lab/workload"
)

// Salvage writes the history and the report of a share that was killed, from what its processes had recorded. It starts
// nothing, and deletes nothing.
func Salvage(w *workload.Workload, o Options) error {
	s, err := openShare(w, o)
	if err != nil {
		return err
	}
	defer s.close()
	if !s.noted(s.begunNote()) {
		return fmt.Errorf("%s has no unfinished run with that start", s.out)
	}
	s.measure()
	if err := s.writeResults(); err != nil {
		return errors.Join(errors.New("the records are still in "+s.work), err)
	}
	return nil
}
