package live

import (
	"encoding/binary"
	"runtime"

	"tideline.example/driftwood/internal/protocol/wire"
)

func (l *link) Send(f wire.Frame) {
	// A store that cannot be read stops the host in mid-turn, and what follows may rest on a wrong answer.
	if l.ended || l.socket == nil || l.host.stopped.Load() {
		return
	}
	switch f.(type) {
	case *wire.Upload, *wire.Deliver:
		l.thin.Store(true)
	}
	l.mu.Lock()
	if l.out == nil {
		l.out = writeBuffers.get()
	}
	before := len(l.out.bytes)
	l.out.bytes = l.decoder.shorthand.Append(l.out.bytes, f)
	queued := len(l.out.bytes)
	backlog := l.account.queue(queued - before)
	l.mu.Unlock()
	l.schedule(f, queued)
	if backlog > allowances[l.class].backlog {
		l.host.stats.shed.Add(1)
		l.fail(errNotReading)
	}
}

// touch has flush called after this turn.
func (l *link) touch() {
	if !l.dirty {
		l.dirty, l.convoy.leftAt = true, elapsed()
		l.host.dirty = append(l.host.dirty, l)
	}
}

// flush writes what is queued, off the loop.
func (l *link) flush() {
	if l.socket.closed.Load() {
		l.socket.Close()
		return
	}
	l.mu.Lock()
	idle := !l.writing && l.out != nil
	l.writing = l.writing || idle
	silent := !l.writing
	l.mu.Unlock()
	if silent {
		l.socket.uncork()
	}
	if idle && l.write() {
		go func() {
			for l.write() {
				runtime.Gosched()
			}
		}()
	}
}

// recordEnd is where the first TLS record of these frames should end. None of a record can be
// read until all of it has come, which for a few letters on a thin link takes seconds. So a text
// does not share its record with chunks that follow it.
func recordEnd(frames []byte) (end int) {
	for end < len(frames) {
		size, n := binary.Uvarint(frames[end:])
		next := end + n + int(size)
		if end > 0 && (next > wire.MaxPart || size > wire.ChunkSize) {
			break
		}
		end = next
	}
	return end
}

// write encrypts and sends what is queued, and reports whether more came meanwhile.
func (l *link) write() bool {
	l.mu.Lock()
	out := l.out
	l.out = nil
	l.mu.Unlock()
	if out != nil && !l.host.stopped.Load() {
		for rest := out.bytes; len(rest) > 0; {
			n := len(rest)
			if l.thin.Load() {
				n = recordEnd(rest)
			}
			if _, err := l.tls.Write(rest[:n]); err != nil {
				l.socket.Close() // the reader reports it
				break
			}
			rest = rest[n:]
		}
		l.socket.uncork()
		l.account.queue(-len(out.bytes))
	}
	writeBuffers.put(out)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writing = l.out != nil
	return l.writing
}
