package webcert

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"tideline.example/driftwood/internal/platform/durable"
)

// A folder keeps a restart from costing an order. All in it can be had again, so a file that is lost or damaged is just replaced.
type folder string

const accountFile = "account.pem"

func (f folder) write(name string, data []byte) error {
	os.Mkdir(string(f), 0o700) // but not the relay's folder, if that has gone
	return durable.WriteFile(filepath.Join(string(f), name), data, 0o600)
}

func certificateFile(authority, host string) string {
	sum := sha256.Sum256([]byte(authority + " " + host))
	return fmt.Sprintf("%x.pem", sum[:8])
}

func (f folder) certificate(authority, host string) (*tls.Certificate, error) {
	file, err := os.ReadFile(filepath.Join(string(f), certificateFile(authority, host)))
	if err != nil {
		return nil, err
	}
	return parseCertificate(file, host)
}

// anyCertificate returns the host's that lasts longest, from whichever authority, or nil.
func (f folder) anyCertificate(host string) (best *tls.Certificate) {
	entries, _ := os.ReadDir(string(f))
	for _, entry := range entries {
		file, _ := os.ReadFile(filepath.Join(string(f), entry.Name()))
		if c, err := parseCertificate(file, host); err == nil && (best == nil || c.Leaf.NotAfter.After(best.Leaf.NotAfter)) {
			best = c
		}
	}
	return best
}

// keepCertificate also ends the order.
func (f folder) keepCertificate(authority, host string, file []byte) error {
	if err := f.write(certificateFile(authority, host), file); err != nil {
		return err
	}
	os.Remove(filepath.Join(string(f), orderFile(authority, host))) // order passes over one that stays
	return nil
}

func orderFile(authority, host string) string { return certificateFile(authority, host) + ".order" }

// order returns the one whose certificate has not been stored, or nil.
func (f folder) order(authority, host string) (o *order) {
	file, _ := os.ReadFile(filepath.Join(string(f), orderFile(authority, host)))
	stored, _ := os.ReadFile(filepath.Join(string(f), certificateFile(authority, host)))
	if json.Unmarshal(file, &o) != nil || o == nil || bytes.HasPrefix(stored, o.Key) {
		return nil
	}
	return o
}

// keepOrder may fail, and a restart then costs an order.
func (f folder) keepOrder(authority, host string, o *order) {
	file, _ := json.Marshal(o) // its types always encode
	f.write(orderFile(authority, host), file)
}

// parseCertificate reads a key and its chain, which share a file so that they change together.
func parseCertificate(file []byte, host string) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair(file, file)
	if err != nil {
		return nil, err
	}
	return &certificate, certificate.Leaf.VerifyHostname(host)
}

// accountKey makes one if there is none. If that cannot be stored, the next order only has another account.
func (f folder) accountKey() crypto.Signer {
	file, _ := os.ReadFile(filepath.Join(string(f), accountFile))
	if block, _ := pem.Decode(file); block != nil {
		if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return key
		}
	}
	key, file := newKey()
	f.write(accountFile, file)
	return key
}

func newKey() (key *ecdsa.PrivateKey, file []byte) {
	key, _ = ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // neither fails for this curve
	der, _ := x509.MarshalECPrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})
}
