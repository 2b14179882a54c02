package live

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

var (
	// ErrWrongKey reports an address at which a peer other than the expected one answers.
	ErrWrongKey = errors.New("the peer's key is not the one in the roster")
	// ErrNoCommonVersion reports a peer whose program is too old or too new for this one.
	ErrNoCommonVersion = errors.New("the two programs have no version of the protocol in common")
)

// versions is the range of the protocol that one end speaks. Its zero value is this program's.
type versions struct{ oldest, newest int }

func (v versions) orOurs() versions {
	if v == (versions{}) {
		return versions{wire.OldestProtocol, wire.NewestProtocol}
	}
	return v
}

// certificateOf wraps a key in the smallest certificate that TLS takes. It is not signed, because
// the handshake proves the key and covers the certificate.
//
// Its serial number is the range of versions, a byte for each end. TLS 1.3 encrypts certificates,
// so both ends know the link's version before the first frame, and nobody else does.
func certificateOf(key ed25519.PrivateKey, speaks versions) *tls.Certificate {
	type validity struct{ From, To time.Time }
	type publicKey struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	type contents struct {
		Serial    int
		Algorithm pkix.AlgorithmIdentifier
		Issuer    pkix.RDNSequence
		Validity  validity
		Subject   pkix.RDNSequence
		Key       publicKey
	}
	type certificate struct {
		Contents  contents
		Algorithm pkix.AlgorithmIdentifier
		Signature asn1.BitString
	}
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 101, 112}} // Ed25519
	epoch, public := time.Unix(0, 0).UTC(), key.Public().(ed25519.PublicKey)
	speaks = speaks.orOurs()
	der, _ := asn1.Marshal(certificate{Algorithm: algorithm, Contents: contents{ // these types always encode
		Serial:    speaks.oldest<<8 | speaks.newest,
		Algorithm: algorithm,
		Validity:  validity{epoch, epoch},
		Key:       publicKey{algorithm, asn1.BitString{Bytes: public, BitLength: 8 * len(public)}},
	}})
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// identify returns a peer's key and the newest version that both ends speak. The key is zero for a
// peer that shows no certificate of certificateOf's kind, such as a web server or a proxy.
func identify(state tls.ConnectionState, speaks versions) (key roster.Key, version int, err error) {
	if state.Version < tls.VersionTLS13 || len(state.PeerCertificates) != 1 {
		return key, 0, nil
	}
	shown := state.PeerCertificates[0]
	public, ok := shown.PublicKey.(ed25519.PublicKey)
	if !ok || len(shown.Signature) > 0 || shown.SerialNumber.BitLen() > 16 {
		return key, 0, nil
	}
	serial := int(shown.SerialNumber.Int64())
	ours, theirs := speaks.orOurs(), versions{serial >> 8, serial & 0xff}
	version = min(ours.newest, theirs.newest)
	if version < max(ours.oldest, theirs.oldest) {
		mismatch := host.PeerTooNew
		if theirs.newest < ours.oldest {
			mismatch = host.PeerTooOld
		}
		return key, 0, fmt.Errorf("%w: %w (this one speaks %d to %d, and the other %d to %d)", ErrNoCommonVersion, mismatch, ours.oldest, ours.newest, theirs.oldest, theirs.newest)
	}
	return roster.Key(public), version, nil
}

// webCertificate is for a proxy that knows neither TLS 1.3 nor Ed25519. It proves nothing, and need
// not: the link inside proves the key.
func webCertificate() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "localhost"}, NotBefore: time.Now(), NotAfter: time.Now().AddDate(10, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}
