package nats

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"tideline.example/driftwood/internal/lab/system"
)

func certificatePath(site system.Site) string { return filepath.Join(site.Dir, "cluster.pem") }

// writeCertificate makes one file that is every server's certificate, its key and its authority.
func writeCertificate(site system.Site) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		NotBefore: time.Now().Add(-time.Hour),
		NotAfter:  time.Now().AddDate(1, 0, 0),
	}
	for _, s := range site.Servers {
		for _, address := range []string{s.Address, s.PeerAddress} {
			parsed, err := netip.ParseAddrPort(address)
			if err != nil {
				return err
			}
			template.IPAddresses = append(template.IPAddresses, parsed.Addr().AsSlice())
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	return os.WriteFile(certificatePath(site), text, 0o600)
}

// clientTLS offers X25519 alone, as Driftwood does: Go's default would add 2 kB to each handshake.
func clientTLS(site system.Site) (*tls.Config, error) {
	text, err := os.ReadFile(certificatePath(site))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519}}, nil
}
