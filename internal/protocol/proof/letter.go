package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/curve"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// Content stands for a letter in signatures and receipts. It leaves out Unconfirmed and Link, which
// may differ when the letter is sent again.
type Content [sha256.Size]byte

// ContentOf hashes a letter.
func ContentOf(id wire.SegmentID, l *wire.OldLetter) (content Content) {
	h := sha256.New()
	h.Write(append(append(append(make([]byte, 0, 64), contentLabel...), id[:]...), byte(l.Seq)))
	h.Write(l.Body)
	h.Sum(content[:0])
	return content
}

// signedText names the segment openly, so that a signature also serves as its header's.
func signedText(id wire.SegmentID, digest [sha256.Size]byte) []byte {
	return append(append(append(make([]byte, 0, 80), signedLabel...), id[:]...), digest[:]...)
}

func digestOf(content Content, l *wire.OldLetter) [sha256.Size]byte {
	var text [96]byte
	return sha256.Sum256(appendSigned(append(text[:0], letterLabel...), content, l))
}

func letterText(id wire.SegmentID, content Content, l *wire.OldLetter) []byte {
	return signedText(id, digestOf(content, l))
}

// HeaderSignatureOf makes a letter the header signature of its header.
func HeaderSignatureOf(content Content, l *wire.OldLetter) wire.HeaderSignature {
	return wire.HeaderSignature{Digest: digestOf(content, l), Sig: l.Sig}
}

func appendSigned(text []byte, content Content, l *wire.OldLetter) []byte {
	return append(binary.BigEndian.AppendUint16(append(text, content[:]...), uint16(l.Unconfirmed)), l.Link[:]...)
}

// LinkTo hashes a signed letter for the next one. It covers the signature, so that no relay can
// spoil one that is passed unchecked.
func LinkTo(content Content, l *wire.OldLetter) wire.Link {
	var text [160]byte
	sum := sha256.Sum256(append(appendSigned(append(text[:0], linkLabel...), content, l), l.Sig[:]...))
	return wire.Link(sum[:])
}

// SignLetter signs a letter's content, its Unconfirmed (rule 8) and its Link.
func SignLetter(key ed25519.PrivateKey, id wire.SegmentID, content Content, l *wire.OldLetter) {
	l.Sig = curve.Sign(key, letterText(id, content, l))
}

// CheckLetter reports whether the sender signed the letter.
func CheckLetter(sender roster.Key, id wire.SegmentID, content Content, l *wire.OldLetter) bool {
	return curve.Verify(sender, letterText(id, content, l), l.Sig[:])
}

// GoodLetters returns the letters before the first that the sender did not sign. Of each run of
// linked letters it checks only the last signature.
func GoodLetters(sender roster.Key, id wire.SegmentID, letters []wire.OldLetter) []wire.OldLetter {
	contents := make([]Content, len(letters))
	var ends []int
	for i := range letters {
		contents[i] = ContentOf(id, &letters[i])
		if i == len(letters)-1 || letters[i+1].Link != LinkTo(contents[i], &letters[i]) {
			ends = append(ends, i)
		}
	}
	if len(ends) == 1 && CheckLetter(sender, id, contents[ends[0]], &letters[ends[0]]) {
		return letters
	}
	signed := func(i int) (text, sig []byte) {
		l := &letters[ends[i]]
		return letterText(id, contents[ends[i]], l), l.Sig[:]
	}
	if len(ends) > 1 && curve.VerifyAll(sender, len(ends), signed) {
		return letters
	}
	for i := range letters {
		if !CheckLetter(sender, id, contents[i], &letters[i]) {
			return letters[:i]
		}
	}
	return letters
}
