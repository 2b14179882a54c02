package webcert

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"
	"golang.org/x/net/netutil"
)

const (
	orderTime   = 2 * time.Minute
	requestTime = 30 * time.Second

	// challengePort is the only one at which an authority checks an address (RFC 8737).
	challengePort = "443"

	// shortLived is the profile under which Let's Encrypt certifies IP addresses.
	shortLived = "shortlived"
)

// nextPause is how long to wait after a failure. An authority that is down is soon tried again. One that has
// said no counts the attempts: Let's Encrypt allows five failed checks an hour.
func nextPause(last time.Duration, err error) time.Duration {
	if problem, ok := errors.AsType[acme.Problem](err); ok && problem.Status < http.StatusInternalServerError {
		return min(max(3*last, time.Minute), time.Hour)
	}
	return min(max(2*last, time.Second), 5*time.Minute)
}

// order returns a new certificate for one host, and the same as a file.
func (k *Keeper) order(ctx context.Context, authority, host string) (*tls.Certificate, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	client := acmez.Client{
		Client:           &acme.Client{Directory: authority, HTTPClient: &http.Client{Timeout: requestTime}},
		ChallengeSolvers: map[string]acmez.Solver{acme.ChallengeTypeTLSALPN01: &solver{keeper: k}},
	}
	directory, err := client.GetDirectory(ctx)
	if err != nil {
		return nil, nil, err
	}
	// For a key that it knows, an authority returns the account that it has.
	account, err := client.NewAccount(ctx, acme.Account{PrivateKey: k.folder.accountKey(), TermsOfServiceAgreed: true})
	if err != nil {
		return nil, nil, err
	}
	key, keyFile := newKey()
	request, err := acmez.NewCSR(key, []string{host})
	if err != nil {
		return nil, nil, err
	}
	parameters, err := acmez.OrderParametersFromCSR(account, request)
	if err != nil {
		return nil, nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil && directory.Meta != nil && directory.Meta.Profiles[shortLived] != "" {
		parameters.Profile = shortLived
	}
	chains, err := client.ObtainCertificate(ctx, parameters)
	if err != nil {
		return nil, nil, err
	}
	if len(chains) == 0 {
		return nil, nil, errors.New("the authority gave no certificate")
	}
	file := append(keyFile, chains[0].ChainPEM...)
	certificate, err := parseCertificate(file, host)
	return certificate, file, err
}

// A solver answers the authority's check on the relay's own port. A relay that has another than 443
// opens that one too, for as long as the check lasts.
type solver struct {
	keeper *Keeper
	extra  net.Listener
}

func (s *solver) Present(ctx context.Context, challenge acme.Challenge) error {
	proof, err := acmez.TLSALPN01ChallengeCert(challenge)
	if err != nil {
		return err
	}
	s.keeper.prove(proof)
	host, port, _ := net.SplitHostPort(s.keeper.listen.String())
	if port == challengePort {
		return nil
	}
	if s.extra, err = listenSoon(ctx, net.JoinHostPort(host, challengePort)); err != nil {
		// Something else may pass that port on to the relay's own.
		s.keeper.log.Warn("cannot open port 443, at which the authority checks the relay's address", "error", err)
		return nil
	}
	go answerChecks(s.extra, proof)
	return nil
}

func (s *solver) CleanUp(context.Context, acme.Challenge) error {
	s.keeper.prove(nil)
	if s.extra != nil {
		s.extra.Close()
	}
	return nil
}

func (k *Keeper) prove(proof *tls.Certificate) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.proof = proof
}

// listenSoon waits a little for a port that another relay on the machine may have for its own check.
func listenSoon(ctx context.Context, address string) (net.Listener, error) {
	for tries := 0; ; tries++ {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || tries == 100 || ctx.Err() != nil {
			return listener, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// answerChecks shakes hands, and no more, until the listener is closed.
func answerChecks(listener net.Listener, proof *tls.Certificate) {
	config := &tls.Config{Certificates: []tls.Certificate{*proof}, NextProtos: []string{acmez.ACMETLS1Protocol}}
	for listener = netutil.LimitListener(listener, 64); ; {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(10 * time.Second))
			tls.Server(conn, config).Handshake()
		}()
	}
}
