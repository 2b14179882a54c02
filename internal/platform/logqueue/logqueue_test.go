package logqueue

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A paused is a terminal that takes nothing until it is resumed.
type paused struct {
	resumed chan struct{}
	strings.Builder
}

func (p *paused) Write(line []byte) (int, error) {
	<-p.resumed
	return p.Builder.Write(line)
}

func TestAStuckLogHoldsNobodyUpAndSaysWhatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		terminal := &paused{resumed: make(chan struct{})}
		w := NewWriter(terminal, func(lines int) { fmt.Fprintln(terminal, "dropped", lines) })
		const lines, size = 3000, 1024
		for n := range lines {
			fmt.Fprintf(w, "%*d\n", size-1, n)
			synctest.Wait()
		}
		began := time.Now()
		w.Flush(time.Second)
		w.Flush(time.Second)
		if took := time.Since(began); took != time.Second {
			t.Errorf("two flushes of a stuck log took %v", took)
		}
		close(terminal.resumed)
		synctest.Wait()
		fmt.Fprintln(w, "last")
		w.Flush(time.Second)
		const kept = 1 + mostBytes/size // one was being written
		var want []string
		for n := range kept {
			want = append(want, fmt.Sprint(n))
		}
		want = append(want, "dropped", fmt.Sprint(lines-kept), "last")
		if got := strings.Fields(terminal.String()); strings.Join(got, " ") != strings.Join(want, " ") {
			t.Errorf("the log has %d words, and ends with %q", len(got), got[len(got)-4:])
		}
	})
}

func TestARecordShowsItsValuesAsTheyWere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		terminal := &paused{resumed: make(chan struct{})}
		h := NewHandler(slog.NewTextHandler(terminal, nil))
		log, relays := slog.New(h).With("device", "amina"), []string{"a"}
		log.Info("first")
		log.Info("second", "relays", relays, "version", 3)
		relays[0] = "b"
		close(terminal.resumed)
		h.Flush(time.Second)
		if got := terminal.String(); !strings.Contains(got, "msg=second device=amina relays=[a] version=3") {
			t.Errorf("the log has %q", got)
		}
	})
}
