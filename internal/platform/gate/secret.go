package gate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"strings"
)

// A Secret is all that a gate has to keep. Its TLS key and the path of every entrance follow from it,
// so a gate needs no list of bridges, and one path tells nothing about another.
type Secret [16]byte

// An Entrance names one bridge at its gate, or one member at a lender. It tells nothing about either.
type Entrance string

const (
	entranceLength = 8  // characters, at the start of a path
	proofLength    = 26 // characters after them
)

const alphabet = "abcdefghijklmnopqrstuvwxyz234567"

var spelling = base32.NewEncoding(alphabet).WithPadding(base32.NoPadding)

// NewSecret returns a random secret.
func NewSecret() (s Secret) {
	rand.Read(s[:])
	return s
}

// ParseSecret reads what String wrote.
func ParseSecret(text string) (Secret, error) {
	data, err := spelling.DecodeString(strings.ToLower(strings.TrimSpace(text)))
	if err != nil || len(data) != len(Secret{}) {
		return Secret{}, errors.New("a gate's secret is 26 letters and digits")
	}
	return Secret(data), nil
}

func (s Secret) String() string { return spelling.EncodeToString(s[:]) }

func (s Secret) derive(purpose, subject string) []byte {
	mac := hmac.New(sha256.New, s[:])
	mac.Write([]byte("driftwood gate " + purpose + "\x00" + subject))
	return mac.Sum(nil)
}

// EntranceOf returns the entrance for a name.
func (s Secret) EntranceOf(name string) Entrance {
	return Entrance(spelling.EncodeToString(s.derive("entrance", name))[:entranceLength])
}

// Path returns an entrance's secret path, with its leading slash.
func (s Secret) Path(e Entrance) string {
	return "/" + string(e) + spelling.EncodeToString(s.derive("path", string(e)))[:proofLength]
}

// IsPath reports whether some gate's Path could have returned a text.
func IsPath(text string) bool {
	letters, rooted := strings.CutPrefix(text, "/")
	return rooted && len(letters) == entranceLength+proofLength && strings.Trim(letters, alphabet) == ""
}

// entranceAt undoes Path.
func (s Secret) entranceAt(path string) (Entrance, bool) {
	if len(path) != 1+entranceLength+proofLength {
		return "", false
	}
	e := Entrance(path[1 : 1+entranceLength])
	return e, hmac.Equal([]byte(path), []byte(s.Path(e)))
}

// key is of the kind that most web servers have, and that every nginx takes.
func (s Secret) key() *ecdsa.PrivateKey {
	for retries := ""; ; retries += "+" { // one seed in four billion is too large for the curve
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), s.derive("key", retries))
		if err == nil {
			return key
		}
	}
}

// Pin names the gate's TLS key, for PinnedTLS.
func (s Secret) Pin() string {
	public, _ := x509.MarshalPKIXPublicKey(s.key().Public()) // it knows this curve
	return pinOf(public)
}

func pinOf(public []byte) string {
	sum := sha256.Sum256(public)
	return spelling.EncodeToString(sum[:20])
}

// ErrOtherKey reports a server that is not the gate with that pin.
var ErrOtherKey = errors.New("the server there does not have the gate's key")

// PinnedTLS is for a caller that dials a gate itself, and not through a bridge.
func PinnedTLS(pin string) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		CurvePreferences:   []tls.CurveID{tls.X25519},
		InsecureSkipVerify: true, // in favour of the check below
		VerifyConnection: func(state tls.ConnectionState) error {
			if pinOf(state.PeerCertificates[0].RawSubjectPublicKeyInfo) != pin {
				return ErrOtherKey
			}
			return nil
		},
	}
}
