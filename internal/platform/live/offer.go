package live

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"
)

// A caller's ticket and note must be in its hello, in a field that looks like any web client's. The only such field that
// package tls lets a caller fill is the name of a session to resume. A relay reads that name and never resumes, so a
// full handshake follows, as when a web server has forgotten a session.

// offer has a client's hello ask to resume a session of some name.
func offer(config *tls.Config, name []byte) error {
	state, err := newSession()
	if err != nil {
		return err
	}
	session, err := tls.NewResumptionState(name, state)
	config.SessionTicketsDisabled, config.ClientSessionCache, config.Time = false, &oneSession{session}, certificateTime
	return err
}

var newSession = unusedSession

// ShareSessions has all the hellos of this process offer one session, which spares each dial a millisecond. A watcher could
// then link them, so only the lab calls it, before the first dial of a process that holds many devices. See journal/collapse-model.md.
func ShareSessions() error {
	state, err := unusedSession()
	if err != nil {
		return err
	}
	encoded, err := state.Bytes()
	newSession = func() (*tls.SessionState, error) { return tls.ParseSessionState(encoded) }
	return err
}

// certificateTime is the one moment at which our certificates are in date, as a session's must be for it to be offered.
func certificateTime() time.Time { return time.Unix(0, 0) }

// A oneSession is a tls.ClientSessionCache that keeps the first session which it is given.
type oneSession struct{ session *tls.ClientSessionState }

func (c *oneSession) Get(string) (*tls.ClientSessionState, bool) { return c.session, c.session != nil }

func (c *oneSession) Put(_ string, session *tls.ClientSessionState) {
	if c.session == nil {
		c.session = session
	}
}

// unusedSession comes from a handshake in memory, since package tls makes a session in no other way. Its
// secret is known to no peer. Each hello needs its own, or a watcher could link two by the age that they show.
func unusedSession() (*tls.SessionState, error) {
	near, far := net.Pipe()
	defer near.Close()
	server, client, cache := baseTLS(), baseTLS(), new(oneSession)
	server.SessionTicketsDisabled, server.Certificates, server.Time = false, []tls.Certificate{*throwaway(versions{})}, certificateTime
	client.SessionTicketsDisabled, client.ClientSessionCache, client.Time = false, cache, certificateTime
	go func() {
		defer far.Close()
		tls.Server(far, server).Handshake()
	}()
	_, err := io.Copy(io.Discard, tls.Client(buffered{near, bufio.NewReader(near)}, client)) // the session follows the handshake
	if cache.session == nil {
		return nil, errors.Join(errors.New("TLS has made no session"), err)
	}
	_, state, err := cache.session.ResumptionState()
	return state, err
}

// A buffered takes each write of a pipe's other end whole, so that the two ends never both wait to write.
type buffered struct {
	net.Conn
	reader *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.reader.Read(p) }

const (
	recordHeaderSize = 5
	longestHello     = 1024 // of ours, with the longest host name
)

// readHello waits for all of the caller's first record, if that is short enough to be one of our hellos, and
// returns it. It stays unread.
func (s *socket) readHello() []byte {
	if !s.fillTo(recordHeaderSize) {
		return nil
	}
	size := recordHeaderSize + int(binary.BigEndian.Uint16(s.unread[recordHeaderSize-2:]))
	if size > longestHello || !s.fillTo(size) {
		return nil
	}
	return s.unread[:size]
}

// offeredName returns the name of the session that a hello offers, or nil if it has none of our size. RFC 8446,
// section 4.2.11, puts that extension last: one name, its age, and one binder, which is a SHA-256.
func offeredName(hello []byte) []byte {
	const ageSize, bindersSize = 4, 2 + 1 + 32
	const namesSize = 2 + noteSize + ageSize
	heading := []byte{0, 41, 0, 2 + namesSize + bindersSize, 0, namesSize, 0, noteSize}
	at := len(hello) - bindersSize - ageSize - noteSize
	if at < 0 || !bytes.HasSuffix(hello[:at], heading) {
		return nil
	}
	return hello[at:][:noteSize]
}
