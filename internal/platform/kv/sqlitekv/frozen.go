package sqlitekv

import (
	"errors"
	"io"
	"os"
	"sync"

	"tideline.example/driftwood/internal/platform/durable"
)

// Erasure must not wait for a snapshot, whose reader may be slow or stuck. So checkpoints go on, and each
// page that the snapshot has yet to read is first moved to memory.

const mostFrozenPages = 256 << 20 / pageSize

var errOutrun = errors.New("the store has changed too much while it was being copied: try again, to a faster disk")

// A frozenFile reads the main file as it was when it was opened.
type frozenFile struct {
	file *os.File
	size int64

	mu   sync.Mutex
	at   int64
	kept map[int64][]byte // by their offsets
	err  error
}

func freezeFile(path string) (*frozenFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &frozenFile{file: file, size: info.Size(), kept: make(map[int64][]byte)}, nil
}

// keep comes before some pages are overwritten or cut off. If it fails, only the snapshot does.
func (f *frozenFile) keep(first, last int64) {
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := max(first-1, f.at/pageSize) * pageSize; at < min(last*pageSize, f.size) && f.err == nil; at += pageSize {
		if f.kept[at], f.err = f.page(at); len(f.kept) > mostFrozenPages {
			f.kept, f.err = nil, errOutrun
		}
	}
}

func (f *frozenFile) page(at int64) ([]byte, error) {
	if page := f.kept[at]; page != nil {
		return page, nil
	}
	page := make([]byte, min(pageSize, f.size-at))
	_, err := durable.ReadAt(f.file, page, at)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return page, err
}

func (f *frozenFile) Read(p []byte) (n int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.err == nil && n < len(p) && f.at < f.size {
		start := f.at - f.at%pageSize
		var page []byte
		if page, f.err = f.page(start); f.err != nil {
			break
		}
		copied := copy(p[n:], page[f.at-start:])
		if n, f.at = n+copied, f.at+int64(copied); f.at == start+pageSize {
			delete(f.kept, start)
		}
	}
	if f.err == nil && f.at == f.size {
		return n, io.EOF
	}
	return n, f.err
}
