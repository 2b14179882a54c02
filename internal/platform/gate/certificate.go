package gate

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"time"
)

// A stock web server cannot pin a key, but it can trust a single authority. So the gate's key is its own authority.

// ServerName is the name in every gate's certificate. It says nothing of whose gate that is.
const ServerName = "localhost"

func authority() *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "ca"},
		NotBefore: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), NotAfter: time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
}

// Authority returns, as PEM, the certificate by which a bridge knows this gate. It is the same each time, and holds no secret.
func (s Secret) Authority() ([]byte, error) {
	key := s.key()
	certificate, err := x509.CreateCertificate(nil, authority(), authority(), key.Public(), key) // with no randomness, ECDSA follows RFC 6979
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), err
}

// serverTLS dates its certificate well back, since a bridge's clock may differ from the gate's.
func (s Secret) serverTLS() (*tls.Config, error) {
	key, today := s.key(), time.Now().Truncate(24*time.Hour)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: ServerName}, DNSNames: []string{ServerName},
		NotBefore: today.AddDate(-1, 0, 0), NotAfter: today.AddDate(10, 0, 0),
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority(), key.Public(), key)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}, err
}
