package storedir

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/stamps"
)

// A StampFile keeps the stamps of a relay's store beside its key, and writes them off the loop.
type StampFile struct {
	path string
	log  *slog.Logger

	mu      sync.Mutex
	note    stamps.Note
	dirty   bool
	writing bool
	failed  bool
	writer  sync.WaitGroup
}

// openStampFile goes on without a note that does not parse, since the peers keep stamps too.
func openStampFile(path string, log *slog.Logger) (*StampFile, error) {
	s := &StampFile{path: path, log: log}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	}
	if err == nil && wire.Unmarshal(data, &s.note) != nil {
		log.Warn("the store's stamp is damaged, and is written afresh", "file", path)
		s.note = stamps.Note{}
	}
	return s, err
}

// Last is what was last kept.
func (s *StampFile) Last() stamps.Note {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.note
}

// Keep does not block.
func (s *StampFile) Keep(note stamps.Note) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if note == s.note {
		return
	}
	s.note, s.dirty = note, true
	if !s.writing {
		s.writing = true
		s.writer.Go(s.write)
	}
}

func (s *StampFile) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.dirty {
		data := wire.Marshal(nil, &s.note)
		s.dirty = false
		s.mu.Unlock()
		err := durable.WriteFile(s.path, data, 0o600)
		s.mu.Lock()
		if err != nil && !s.failed {
			s.log.Warn("cannot keep the store's stamp", "error", err)
		}
		s.failed = err != nil
	}
	s.writing = false
}
