package egress

import (
	"crypto/tls"
	"crypto/x509"
	"time"
)

// Curves leaves out the post-quantum key share, which would double a handshake's size.
var Curves = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384, tls.CurveP521}

// mirrorTLS checks a mirror against the system's authorities. A certificate that our clock refuses is
// checked at a date of its own, since a wrong clock must not keep a roster away (rule 4).
func (d *Dialer) mirrorTLS(name string) *tls.Config {
	if d.way != nil && name == d.way.entrance.Hostname() {
		return d.way.tls()
	}
	return d.webTLS(name, true)
}

// DoubtClockAfter has certificates checked at no later time than that, which is when the device's roster expires. A clock
// that is past it may be far ahead, and only a connection can show that, or bring the next roster (rule 4).
func (d *Dialer) DoubtClockAfter(latest time.Time) { d.latestTime.Store(&latest) }

// webTLS always allows for a clock that is behind, as that of a phone whose battery went flat may be.
func (d *Dialer) webTLS(name string, mayHaveExpired bool) *tls.Config {
	return &tls.Config{
		ServerName:         name,
		CurvePreferences:   Curves,
		InsecureSkipVerify: true, // in favour of the check below
		VerifyConnection: func(state tls.ConnectionState) error {
			leaf := state.PeerCertificates[0]
			options := x509.VerifyOptions{DNSName: name, Roots: d.config.Roots, Intermediates: x509.NewCertPool(), CurrentTime: time.Now()}
			if latest := d.latestTime.Load(); latest != nil && options.CurrentTime.After(*latest) && options.CurrentTime.After(leaf.NotAfter) {
				options.CurrentTime = *latest
			}
			if options.CurrentTime.Before(leaf.NotBefore) || (mayHaveExpired && options.CurrentTime.After(leaf.NotAfter)) {
				options.CurrentTime = leaf.NotBefore.Add(leaf.NotAfter.Sub(leaf.NotBefore) / 2)
			}
			for _, certificate := range state.PeerCertificates[1:] {
				options.Intermediates.AddCert(certificate)
			}
			if _, err := leaf.Verify(options); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}
