package bridges

import (
	"crypto/ed25519"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/internal/testkit/porttest"
	"tideline.example/driftwood/roster"
)

func TestAnOutdatedDeskThatCannotBeWrittenIsStillRead(t *testing.T) {
	listener, dir := porttest.Listen(t), t.TempDir()
	where := Gate{Address: listener.Addr().String(), Secret: gate.NewSecret()}
	var warnings []error
	w := Witnesses{
		File:   FileIn(dir, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))),
		Prober: Prober{Dial: new(net.Dialer).DialContext, Patience: time.Minute},
		Warn:   func(err error) { warnings = append(warnings, err) },
	}
	l, err := w.File.Update(func(l *Ledger) error { _, err := l.Add("recipes.example", where, false); return err })
	check(t, err)
	l.Retire(l.Pool(New))
	notes := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(testimony{Notes: l.notesFor(where), KeepsNotes: true})
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		gate.New(gate.Config{Secret: where.Secret, Roster: func() *roster.Bundle { return nil }, MaxLinks: 1, Owner: notes}).Serve(t.Context(), listener)
	})

	// Root can write to a read-only folder, but nobody can open a folder as the desk's lock.
	files, err := filepath.Glob(filepath.Join(dir, "*lock*"))
	check(t, err)
	for _, lock := range files {
		check(t, os.Remove(lock))
		check(t, os.Mkdir(lock, 0o700))
	}
	read, err := w.Read(t.Context())
	check(t, err)
	if len(read.Pool(Retired)) != 1 || len(warnings) != 1 {
		t.Errorf("%d bridges are retired, and the warnings are %v", len(read.Pool(Retired)), warnings)
	}
}
