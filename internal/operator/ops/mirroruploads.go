package ops

import (
	"io"
	"sync"
)

// maxUploadBytes is for all the unfinished uploads together.
const maxUploadBytes = 16 << 20

// uploads bounds the memory that strangers' uploads take. Each is charged the bytes that it has really sent, and
// the largest makes room. So no idle connection holds a place, and a true roster, which is small, gets through.
type uploads struct {
	mu    sync.Mutex
	bytes int
	open  map[*upload]int
}

type upload struct {
	all  *uploads
	body io.Reader
	stop func() // ends a Read
}

func (all *uploads) begin(body io.Reader, stop func()) *upload {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = make(map[*upload]int)
	}
	u := &upload{all, body, stop}
	all.open[u] = 0
	return u
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.body.Read(p)
	all := u.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if _, open := all.open[u]; !open {
		return 0, io.ErrUnexpectedEOF
	}
	all.open[u] += n
	all.bytes += n
	for all.bytes > maxUploadBytes {
		largest := u
		for other, size := range all.open {
			if size >= all.open[largest] {
				largest = other
			}
		}
		largest.stop()
		all.remove(largest)
	}
	return n, err
}

func (all *uploads) remove(u *upload) {
	all.bytes -= all.open[u]
	delete(all.open, u)
}

func (u *upload) displaced() bool {
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	_, open := u.all.open[u]
	return !open
}

func (u *upload) end() {
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	u.all.remove(u)
}
