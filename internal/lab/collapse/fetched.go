package collapse

import (
	"errors"
	"io"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/lab/run/tally"
)

// PrintCounts gives the model's table for the shares of any run that kept counts, even one that failed. It has no packets.
func PrintCounts(w io.Writer, shares []string, zero time.Time) error {
	var logs []string
	for _, share := range shares {
		logs = append(logs, filepath.Join(share, "lab-logs"))
	}
	first, counts, err := tally.All(logs)
	if err != nil {
		return err
	}
	if len(counts) == 0 || counts[len(counts)-1][tally.Started] == 0 {
		return errors.New("no device has left counts in those folders: run the shares with --counts")
	}
	s := &Series{Counts: counts, Options: Options{Cells: fullCells, Fleet: int(counts[len(counts)-1][tally.Started]), Lead: int(zero.Unix() - first)}}
	s.printColumns(w)
	for t := -s.Lead; t < len(counts)-s.Lead; t++ {
		if t%window == 0 {
			s.printLine(w, t)
		}
	}
	return nil
}
