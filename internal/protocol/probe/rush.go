package probe

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
)

// A search paces its requests to the link's rate. Liars that answer slowly can make any link seem thin, and
// so leave too little time to fetch and refute all their false claims. When that may be so, the search
// rushes once: it sends its requests as if the link had rushRate. A link that really is thin drops some,
// and those are sent again. It could not have carried them in time anyway.

const (
	rushRate  = 30_000 / 8 // the least at which 60 liars' claims can be fetched within P3's minute
	rushBytes = 20 << 10   // a burn's update from each of 60 relays
	// tooLong is what P3's minute leaves for fetching.
	tooLong = 8 * time.Second
	// rushDrain is the deepest buffer of a thin link, and the time of the rush itself.
	rushDrain = 36 * time.Second
	rushRest  = 30 * time.Second // without a datagram, after which there may be another
)

type rush struct {
	rushedAt time.Duration // zero until it begins
	rushed   int           // bytes
}

// rushes reports whether the next request for a piece is part of the rush.
func (s *Search) rushes() bool {
	owed := 0
	for _, c := range s.claims {
		if c.round == 0 {
			owed += c.size - min(c.next*c.piece, c.size)
		}
	}
	if s.rushedAt == 0 && s.suspicious() && s.Rate() < rushRate && pace.Transfer(owed, s.Rate()) > tooLong {
		s.rushedAt = s.Host.Now()
	}
	return s.rushedAt != 0 && owed > 0 && s.rushed < rushBytes
}

// hurry counts a request as part of the rush, and lets the next one leave at rushRate.
func (s *Search) hurry(piece int) {
	size := packetHeaders + saltSize + tagSize + pieceHeader + piece
	s.rushed += size
	s.freeAt = s.Host.Now() + pace.Transfer(size, rushRate)
}

// awaitRush holds back repeats for as long as the rush's answers keep coming out of a deep buffer.
func (s *Search) awaitRush() {
	if !s.rushes() { // while it lasts, an answer must not slow it
		s.freeAt = max(s.freeAt, min(s.Host.Now()+pace.Transfer(2*leastPiece, s.Rate()), s.rushedAt+rushDrain))
	}
}
