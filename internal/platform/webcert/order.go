package webcert

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"
	"golang.org/x/net/netutil"

	"tideline.example/driftwood/internal/platform/httpanswer"
)

const (
	orderTime   = 2 * time.Minute
	requestTime = 30 * time.Second
	// orderLife is how long a certificate that cannot be fetched is waited for. By then an authority allows another.
	orderLife = 48 * time.Hour

	// challengePort is the only one at which an authority checks an address (RFC 8737).
	challengePort = "443"

	// shortLived is the profile under which Let's Encrypt certifies IP addresses.
	shortLived = "shortlived"
)

// nextPause is how long to wait after a failure, and asked is the authority's wish (RFC 8555, 6.6). An authority that is down
// is soon tried again. One that has said no counts the attempts: Let's Encrypt allows five failed checks an hour.
func nextPause(last, asked time.Duration, err error) time.Duration {
	if problem, ok := errors.AsType[acme.Problem](err); ok && problem.Status < http.StatusInternalServerError {
		return min(max(3*last, asked, time.Minute), time.Hour)
	}
	return min(max(2*last, asked, time.Second), 5*time.Minute)
}

// An order is kept from when it is placed until its certificate is stored, since authorities issue only a few a week for one host.
type order struct {
	Location string    `json:"location"`
	Key      []byte    `json:"key"` // in PEM
	Placed   time.Time `json:"placed"`
}

// An attempt is one try for a host's certificate. It is also its client's transport, since the library shows
// neither the address of an order that fails nor the pause that the authority asks for.
type attempt struct {
	keeper          *Keeper
	authority, host string
	order           *order // or nil

	newOrderURL string
	keyFile     []byte // for the next order
	asked       time.Duration
}

func (a *attempt) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	switch {
	case err != nil:
	case response.StatusCode >= http.StatusBadRequest:
		a.asked = httpanswer.RetryAfter(response.Header)
	case request.URL.String() == a.newOrderURL:
		a.order = &order{response.Header.Get("Location"), a.keyFile, time.Now()}
		a.keeper.folder.keepOrder(a.authority, a.host, a.order)
	}
	return response, err
}

// run returns a new certificate, and the same as a file.
func (a *attempt) run(ctx context.Context) (*tls.Certificate, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, orderTime)
	defer cancel()
	client := &acmez.Client{
		Client:           &acme.Client{Directory: a.authority, HTTPClient: &http.Client{Timeout: requestTime, Transport: a}},
		ChallengeSolvers: map[string]acmez.Solver{acme.ChallengeTypeTLSALPN01: &solver{keeper: a.keeper}},
	}
	// For a key that it knows, an authority returns the account that it has.
	account, err := client.NewAccount(ctx, acme.Account{PrivateKey: a.keeper.folder.accountKey(), TermsOfServiceAgreed: true})
	if err != nil {
		return nil, nil, err
	}
	chains, err := a.resume(ctx, client, account)
	if errors.Is(err, errNothingIssued) {
		chains, err = a.place(ctx, client, account)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(chains) == 0 || a.order == nil {
		return nil, nil, errors.New("the authority gave no certificate")
	}
	file := slices.Concat(a.order.Key, chains[0].ChainPEM)
	certificate, err := parseCertificate(file, a.host)
	return certificate, file, err
}

var errNothingIssued = errors.New("no earlier order has a certificate")

// resume fetches the certificate of an earlier order (RFC 8555, 7.4). One that was never finalised has cost nothing.
func (a *attempt) resume(ctx context.Context, client *acmez.Client, account acme.Account) (chains []acme.Certificate, err error) {
	if a.order == nil || time.Since(a.order.Placed).Abs() > orderLife {
		return nil, errNothingIssued
	}
	found, err := client.GetOrder(ctx, account, acme.Order{Location: a.order.Location})
	switch {
	case err != nil:
	case found.Status == acme.StatusProcessing:
		return nil, errors.New("the authority is still issuing the certificate")
	case found.Status != acme.StatusValid:
		return nil, errNothingIssued
	default:
		chains, err = client.GetCertificateChain(ctx, account, found.Certificate)
	}
	// The authority has forgotten it, or it is another account's.
	if problem, ok := errors.AsType[acme.Problem](err); ok && problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests {
		return nil, errNothingIssued
	}
	return chains, err
}

func (a *attempt) place(ctx context.Context, client *acmez.Client, account acme.Account) ([]acme.Certificate, error) {
	directory, err := client.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	key, keyFile := newKey()
	a.newOrderURL, a.keyFile = directory.NewOrder, keyFile
	request, err := acmez.NewCSR(key, []string{a.host})
	if err != nil {
		return nil, err
	}
	parameters, err := acmez.OrderParametersFromCSR(account, request)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(a.host); err == nil && directory.Meta != nil && directory.Meta.Profiles[shortLived] != "" {
		parameters.Profile = shortLived
	}
	return client.ObtainCertificate(ctx, parameters)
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
