package live

import (
	"crypto/tls"
	"slices"

	"tideline.example/driftwood/internal/platform/egress"
)

// A WebCertificate returns the certificate for a hello that is not a link's, or nil if it has none.
// The certificate gives no authority. It only makes a browser open the WebSocket, in which the link
// is pinned by the roster as any other.
type WebCertificate func(*tls.ClientHelloInfo) *tls.Certificate

// challengeProtocol is what a certificate authority offers, alone, when it checks an address (RFC 8737).
const challengeProtocol = "acme-tls/1"

// answerBrowsers makes a server's config show a web certificate to all callers but links.
func answerBrowsers(config *tls.Config, find WebCertificate) {
	otherwise := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// Some browsers offer Ed25519 as a link does, and an authority that is written in Go may
		// offer its curves too. A link that is taken for a browser still gets in, by a WebSocket.
		if slices.Equal(hello.SupportedCurves, egress.Curves) && slices.Equal(hello.SupportedProtos, config.NextProtos) {
			return otherwise(hello)
		}
		certificate := find(hello)
		if certificate == nil {
			return otherwise(hello)
		}
		web := baseTLS()
		web.Certificates = []tls.Certificate{*certificate}
		if slices.Contains(hello.SupportedProtos, challengeProtocol) {
			web.NextProtos = []string{challengeProtocol}
		}
		return web, nil
	}
}
