// Package logqueue keeps a log that cannot be written from stopping the program that writes it.
//
// A terminal can be paused, a pipe's reader can stall, and an app's handler can hang. So lines wait in a bounded
// queue, and a goroutine of its own writes them. Lines that do not fit are dropped, and their number is reported
// in their place.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// mostBytes is how much may wait, which is several thousand lines.
const mostBytes = 1 << 20

// A queue runs writes in order. It has no goroutine while it is empty.
type queue struct {
	reportDropped func(lines int)

	mu       sync.Mutex
	waiting  []line
	bytes    int
	drained  chan struct{} // closed when the writer ends; nil while there is none
	movingAt time.Time     // when the write that is under way began
}

type line struct {
	write        func()
	size         int
	droppedAfter int
}

func (q *queue) add(size int, write func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) > 0 && q.bytes+size > mostBytes {
		q.waiting[len(q.waiting)-1].droppedAfter++
		return
	}
	q.waiting, q.bytes = append(q.waiting, line{write: write, size: size}), q.bytes+size
	if q.drained == nil {
		q.drained, q.movingAt = make(chan struct{}), time.Now()
		go q.drain()
	}
}

func (q *queue) drain() {
	for next, more := q.take(); more; next, more = q.take() {
		next.write()
		if next.droppedAfter > 0 {
			q.reportDropped(next.droppedAfter)
		}
	}
}

func (q *queue) take() (next line, found bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		close(q.drained)
		q.waiting, q.drained = nil, nil
		return line{}, false
	}
	next, q.waiting = q.waiting[0], q.waiting[1:]
	q.bytes, q.movingAt = q.bytes-next.size, time.Now()
	return next, true
}

// Flush waits until all is written, for at most some time. That time includes what the
// present write has taken already, so a log that is known to be stuck costs no wait.
func (q *queue) Flush(timeout time.Duration) {
	q.mu.Lock()
	drained, left := q.drained, timeout-time.Since(q.movingAt)
	q.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(left):
	}
}

// A Writer takes one line or more with each Write, which never waits and never fails.
type Writer struct {
	queue
	to io.Writer
}

// NewWriter returns a Writer that passes lines on to another. It calls reportDropped at the place where some are
// missing, and writes no more until that has returned.
func NewWriter(to io.Writer, reportDropped func(lines int)) *Writer {
	return &Writer{queue{reportDropped: reportDropped}, to}
}

func (w *Writer) Write(p []byte) (int, error) {
	kept := bytes.Clone(p)
	w.add(len(kept), func() { w.to.Write(kept) })
	return len(p), nil
}
