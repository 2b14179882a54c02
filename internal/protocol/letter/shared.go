package letter

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A letter to many is a letter for each name, of the form Shared. What their texts have in common is encrypted once, as the
// body. Each letter has the body's key, and the rest of its text, under the key that would have sealed it singly. So it
// opens only with its own box and, under a grant, its own message key. One signature covers them all (tree.go).
//
// The boxes share one ephemeral key, as in any multi-recipient KEM. Every recipient knows the body's key, so only the
// signature and the id prove the text, as for any letter.

const (
	bodyKeyPrefix = "driftwood/5 body key\x00"
	bodyKeySize   = 16
	nodeSize      = len(wire.Node{})

	// SharedOverhead is the most by which sharing lengthens a seal.
	SharedOverhead = tickSize + 4 + wire.MostTreeDepth*nodeSize + bodyKeySize + 2
)

// A sharedSeal is the Seal of such a letter. Its numbers have fixed sizes, so nobody can spell a true letter in a second way.
type sharedSeal struct {
	tick      Tick // zero without a message key
	leaf      int
	path      []wire.Node // from the leaf up
	own, body []byte
}

func (s *sharedSeal) bytes() []byte {
	seal := make([]byte, 0, SharedOverhead+len(s.own)+len(s.body))
	seal = append(append(seal, s.tick.bytes()...), byte(s.leaf), byte(len(s.path)))
	seal = binary.BigEndian.AppendUint16(seal, uint16(len(s.own)))
	for _, node := range s.path {
		seal = append(seal, node[:]...)
	}
	return append(append(seal, s.own...), s.body...)
}

func sharedSealOf(l *wire.Letter) (s sharedSeal, ok bool) {
	if l.Form != wire.Shared || len(l.Seal) < tickSize+4 {
		return s, false
	}
	numbers, rest := l.Seal[tickSize:], l.Seal[tickSize+4:]
	leaf, depth, own := int(numbers[0]), int(numbers[1]), int(binary.BigEndian.Uint16(numbers[2:]))
	if depth > wire.MostTreeDepth || leaf>>depth != 0 || own < bodyKeySize || len(rest) < depth*nodeSize+own {
		return s, false
	}
	s = sharedSeal{tick: TickIn(l), leaf: leaf, path: make([]wire.Node, depth)}
	for i := range s.path {
		s.path[i], rest = wire.Node(rest), rest[nodeSize:]
	}
	s.own, s.body = rest[:own], rest[own:]
	return s, true
}

// A Share is one name's part in a letter to many.
type Share struct {
	Letter *wire.Letter // with its flags, its Date and its After
	Box    *Box
	Key    MessageKey // or zero
	Salt   Salt
	Label  []byte
}

// SealShared completes and signs the letters of up to wire.MostShared names. Their boxes must all come from the given
// ephemeral key, which serves nothing else.
func SealShared(key ed25519.PrivateKey, ephemeral [32]byte, shares []Share) {
	texts := make([][]byte, len(shares))
	for i, share := range shares {
		texts[i] = slices.Concat(share.Salt[:], share.Label)
	}
	head, tail := commonEnds(texts)
	common := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(head)), texts[0][:head], texts[0][len(texts[0])-tail:])
	// The key follows from what it seals, so not even a copy of a running process seals two bodies under one.
	mac := hmac.New(sha256.New, ephemeral[:])
	mac.Write(append([]byte(bodyKeyPrefix), common...))
	bodyKey := mac.Sum(nil)[:bodyKeySize]
	body := gcmUnder(bodyKey).Seal(nil, zeroNonce[:], common, nil)

	letters, seals := make([]*wire.Letter, len(shares)), make([]sharedSeal, len(shares))
	for i, share := range shares {
		l, b := share.Letter, share.Box
		l.Form, l.Route, l.Box, l.ID = wire.Shared, b.route, b.encapsulated, IDOf(b.sender, b.route.To, share.Salt, share.Label)
		letters[i], seals[i] = l, sharedSeal{tick: share.Key.Tick, leaf: i, body: body}
		seals[i].own = b.wrap(l, share.Key, body, slices.Concat(bodyKey, texts[i][head:len(texts[i])-tail]))
	}
	growPaths(letters, seals, bits.Len(uint(len(shares)-1)), func() wire.Node { return wire.Node{} })
	sig := curve.Sign(key, rootText(letters[0], &seals[0]))
	for i, l := range letters {
		l.Seal, l.Sig = seals[i].bytes(), sig
	}
}

// commonEnds counts the bytes that all the texts have in common at their start, and then at their end.
func commonEnds(texts [][]byte) (head, tail int) {
	first, shortest := texts[0], len(texts[0])
	head, tail = len(first), len(first)
	for _, text := range texts {
		shortest = min(shortest, len(text))
		h, t := 0, 0
		for h < min(head, len(text)) && text[h] == first[h] {
			h++
		}
		for t < min(tail, len(text)) && text[len(text)-1-t] == first[len(first)-1-t] {
			t++
		}
		head, tail = h, t
	}
	return head, min(tail, shortest-head)
}

// wrap encrypts or decrypts what is a letter's own, with AES-256-CTR. The body's hash enters the key, so that serves one text.
func (b *Box) wrap(l *wire.Letter, key MessageKey, body, own []byte) []byte {
	with, sum := key.lock(), sha256.Sum256(body)
	with.hint = append(key.Tick.bytes(), sum[:]...)
	wrapped := make([]byte, len(own))
	cipher.NewCTR(aesUnder(b.keyFor(l, with)), make([]byte, aes.BlockSize)).XORKeyStream(wrapped, own)
	return wrapped
}

// openShared returns the salt and the label together, with their id unchecked.
func (b *Box) openShared(key MessageKey, l *wire.Letter) (text []byte, ok bool) {
	s, ok := sharedSealOf(l)
	if !ok || s.tick != key.Tick || !b.Fits(l) {
		return nil, false
	}
	own := b.wrap(l, key, s.body, s.own)
	common, err := gcmUnder(own[:bodyKeySize]).Open(nil, zeroNonce[:], s.body, nil)
	if err != nil || len(common) < 2 {
		return nil, false
	}
	head, common := int(binary.BigEndian.Uint16(common)), common[2:]
	if head > len(common) {
		return nil, false
	}
	return slices.Concat(common[:head], own[bodyKeySize:], common[head:]), true
}

// A Signing is a signature with the hash of all that it covers. Letters have the same one only if they share a true or a false signature.
type Signing struct {
	text [sha256.Size]byte
	sig  wire.Signature
}

// SigningOf lets a caller check a shared signature once.
func SigningOf(l *wire.Letter) Signing { return Signing{sha256.Sum256(signedTextOf(l)), l.Sig} }
