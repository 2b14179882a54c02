package live

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"time"

	"tideline.example/driftwood/roster"
)

// A relay must choose among callers before it has paid for their handshakes, and must be able to turn one away
// for less. So the two exchange notes. Each is 24 bytes of salt, and 8 that are masked with a hash of the salt and of
// the relay's key, so it looks random to anyone who lacks the roster. A note proves nothing: it only decides who waits.
type helloNote struct {
	kind noteKind
	span time.Duration
}

type noteKind uint8

const (
	noNote   noteKind = iota
	canWait           // the caller would rather come back than stand in a long line; see offer
	comeBack          // the relay is busy, and has room after the span; see refusal
)

const (
	noteLabel = "driftwood/2 note\x00"
	saltSize  = 24
	noteSize  = saltSize + 8

	// In a server's hello, the record's header, the message's and the version come before the random.
	randomOffset = recordHeaderSize + 4 + 2
	refusalSize  = randomOffset + noteSize
)

// encode takes a salt that is used once, or nil for a random one. The span is kept to the millisecond.
func (n helloNote) encode(relay roster.Key, salt []byte) []byte {
	encoded := make([]byte, noteSize)
	rand.Read(encoded)
	copy(encoded[:saltSize], salt)
	if n.kind == noNote {
		return encoded // a masked zero would mark the hello, and for a neighbour's zero key anyone could find that mark
	}
	plain := uint64(n.kind)<<16 | uint64(milliseconds(n.span))
	binary.BigEndian.PutUint64(encoded[saltSize:], plain^noteMask(relay, encoded[:saltSize]))
	return encoded
}

func milliseconds(span time.Duration) uint16 { return uint16(min(span.Milliseconds(), 1<<16-1)) }

// decodeNote takes random bytes for a note once in 2^47 times.
func decodeNote(relay roster.Key, encoded []byte) helloNote {
	if len(encoded) != noteSize {
		return helloNote{}
	}
	plain := binary.BigEndian.Uint64(encoded[saltSize:]) ^ noteMask(relay, encoded[:saltSize])
	if kind := plain >> 16; kind == uint64(noNote) || kind > uint64(comeBack) {
		return helloNote{}
	}
	return helloNote{noteKind(plain >> 16), time.Duration(uint16(plain)) * time.Millisecond}
}

func noteMask(relay roster.Key, salt []byte) uint64 {
	sum := sha256.Sum256(append(append([]byte(noteLabel), relay[:]...), salt...))
	return binary.BigEndian.Uint64(sum[:])
}

// refusal looks like the start of a server's hello, with the note for its random. The connection ends there.
func (n helloNote) refusal(relay roster.Key) []byte {
	return append([]byte{handshakeRecord, 3, 3, 0, 122, 2, 0, 0, 118, 3, 3}, n.encode(relay, nil)...)
}

// readRefusal takes the first bytes that a relay has sent.
func readRefusal(relay roster.Key, opening []byte) helloNote {
	return decodeNote(relay, opening[min(randomOffset, len(opening)):])
}

// stapleQueueTime has a relay tell a caller how long it stood in line, which is no part of the link's round trip. That
// goes in the place of the certificate's OCSP response, which is encrypted and which our certificates have no other use for.
func stapleQueueTime(config *tls.Config, queued time.Duration) *tls.Config {
	stapling := config.Clone()
	stapling.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := config.GetCertificate(hello)
		if err != nil {
			return nil, err
		}
		stapled := *certificate
		stapled.OCSPStaple = binary.BigEndian.AppendUint16(nil, milliseconds(queued))
		return &stapled, nil
	}
	return stapling
}

// queueTime is what the peer has stapled, or zero.
func (s session) queueTime() time.Duration {
	staple := s.tls.OCSPResponse()
	if len(staple) != 2 {
		return 0
	}
	return time.Duration(binary.BigEndian.Uint16(staple)) * time.Millisecond
}
