package bridges

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/gate"
	"tideline.example/driftwood/roster"
)

// A Gate is where one is, and its secret.
type Gate struct {
	Address string      `json:"address"`
	Secret  gate.Secret `json:"secret"`
}

// ParseGate reads what URL wrote. Its errors do not repeat the secret.
func ParseGate(typed string) (Gate, error) {
	wrong := errors.New("a gate's URL is https://HOST:PORT/SECRET, as driftwood-ops gate prints it when it starts")
	u, err := url.Parse(strings.TrimSpace(typed))
	if err != nil || u.Scheme != "https" {
		return Gate{}, wrong
	}
	g := Gate{Address: net.JoinHostPort(strings.ToLower(u.Hostname()), cmp.Or(u.Port(), "443"))}
	g.Secret, err = gate.ParseSecret(strings.Trim(u.Path, "/"))
	if err != nil || roster.CheckAddress(g.Address) != nil {
		return Gate{}, wrong
	}
	return g, nil
}

// URL is where the gate gives its Report. Whoever has it can make any bridge's path.
func (g Gate) URL() string { return "https://" + g.Address + "/" + g.Secret.String() }

func (g Gate) pathFor(host string) string { return g.Secret.Path(g.Secret.EntranceOf(host)) }

// ID is the bridge's name in its gate's metrics.
func (b *Bridge) ID() string { return string(b.entrance()) }

func (b *Bridge) entrance() gate.Entrance { return b.Gate.Secret.EntranceOf(b.Host) }

// A Report is what a gate tells its owner.
type Report struct {
	Network string                  `json:"network"` // its fingerprint
	Version uint64                  `json:"version"` // of its roster; zero if it has lost that
	Bridges map[gate.Entrance]Count `json:"bridges"`
	CutOff  bool                    `json:"cut_off,omitempty"` // from all relays
}

// A Prober asks gates and bridges how they are.
type Prober struct {
	Dial     egress.DialFunc
	Patience time.Duration
	Roster   *roster.Bundle
	SiteTLS  *tls.Config // nil checks bridges against the system's authorities, as devices do
}

func (p Prober) request(ctx context.Context, method, address string, secure *tls.Config) ([]byte, error) {
	return p.send(ctx, method, address, secure, nil)
}

func (p Prober) send(ctx context.Context, method, address string, secure *tls.Config, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, p.Patience, errors.New("it does not answer"))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// A transport, unlike a client, follows no redirect and leaves the secret URL out of its errors.
	response, err := (&http.Transport{DialContext: p.Dial, TLSClientConfig: secure, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answers its secret path with HTTP status %d", response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, max(roster.MaxSize, mostNoteBytes)))
}

// Ask returns a gate's report.
func (p Prober) Ask(ctx context.Context, g Gate) (r Report, err error) {
	body, err := p.request(ctx, http.MethodGet, g.URL(), gate.PinnedTLS(g.Secret.Pin()))
	if err == nil {
		err = json.Unmarshal(body, &r)
	}
	if err == nil && r.Network != p.Roster.Fingerprint() {
		err = errors.New("it serves another network")
	}
	if err != nil {
		return Report{}, fmt.Errorf("the gate at %s: %w", g.Address, err)
	}
	return r, nil
}

// CheckCertificate calls a gate as a bridge's web server would.
func (p Prober) CheckCertificate(ctx context.Context, g Gate) error {
	authority, err := g.Secret.Authority()
	if err != nil {
		return err
	}
	secure := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: gate.ServerName}
	secure.RootCAs.AppendCertsFromPEM(authority)
	_, err = p.request(ctx, http.MethodGet, g.URL(), secure)
	return err
}

// try fetches the roster through a bridge, as a device can. The gate counts that as no link.
func (p Prober) try(ctx context.Context, b *Bridge) error {
	body, err := p.request(ctx, http.MethodGet, b.URL(), p.SiteTLS)
	if err != nil {
		return err
	}
	if served, err := roster.Parse(body); err != nil || served.Fingerprint() != p.Roster.Fingerprint() {
		return errors.New("its secret path leads to no gate of this network")
	}
	return nil
}

// A Verdict is how a bridge is doing.
type Verdict string

// The desk is outside the block, so only devices' links can show that a bridge works for them.
const (
	InUse    Verdict = "in use"
	Deserted Verdict = "deserted" // it answers the desk, and its links have collapsed, for a reason that no count can tell
	Unknown  Verdict = "unknown"  // nobody uses it, or its gate does not say
	Down     Verdict = "down"     // it does not lead the desk to a gate that reaches a relay
)

// Health is what was found out about a bridge.
type Health struct {
	*Bridge
	Count
	Counted bool // its gate has answered, so Count is a measurement
	Called  bool // the desk has tried the bridge itself
	Verdict Verdict
	Problem string // with it or its gate, if any
}

const probesAtOnce = 32

// Check counts the bridges' links, and calls some. A watcher of the desk's network learns every bridge that the desk calls, so
// unless tryAll is set it calls only those whose links have collapsed, to tell a block from a failure.
func (p Prober) Check(ctx context.Context, pool []*Bridge, tryAll bool) []Health {
	found := p.Count(ctx, pool)
	inParallel(found, func(h *Health) {
		if tryAll || h.Verdict == Deserted {
			p.Call(ctx, h)
		} else if !h.Counted && h.Use != Retired {
			h.Verdict = Down // for all that is known, since it leads to a gate that does not answer
		}
	})
	return found
}

func inParallel[T any](found []T, probe func(*T)) {
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for i := range found {
		probes.Go(func() error {
			probe(&found[i])
			return nil
		})
	}
	probes.Wait()
}

// Count asks each gate once, and calls no bridge. A gate whose bridges are all retired may be seized, and is not asked.
func (p Prober) Count(ctx context.Context, pool []*Bridge) []Health {
	found, reports := make([]Health, len(pool)), make(map[Gate]func() (Report, error))
	for i, b := range pool {
		found[i] = Health{Bridge: b, Verdict: Unknown}
		if b.Use != Retired {
			reports[b.Gate] = sync.OnceValues(func() (Report, error) { return p.Ask(ctx, b.Gate) })
		}
	}
	inParallel(found, func(h *Health) {
		if ask := reports[h.Gate]; ask != nil {
			p.count(h, ask)
		}
	})
	counts := make(map[gate.Entrance]Count)
	for _, h := range found {
		if h.Use != Retired { // its links are meant to go
			counts[h.entrance()] = h.Count
		}
	}
	markCollapsed(counts)
	for i := range found {
		h := &found[i]
		if h.Verdict == Down {
			continue
		}
		if h.Collapsed = counts[h.entrance()].Collapsed; h.Collapsed {
			h.Verdict = Deserted
		} else if h.Links > 0 {
			h.Verdict = InUse
		}
	}
	return found
}

func (p Prober) count(h *Health, ask func() (Report, error)) {
	report, err := ask()
	h.Count, h.Counted = report.Bridges[h.entrance()], err == nil
	switch {
	case err != nil:
		h.Problem = err.Error()
	case report.CutOff:
		h.Verdict, h.Problem = Down, fmt.Sprintf("the gate at %s reaches no relay, so its bridges carry no mail", h.Gate.Address)
	case report.Version < p.Roster.Roster.Version:
		h.Problem = fmt.Sprintf("the gate at %s lacks roster %d: if that is published, start the gate with it", h.Gate.Address, p.Roster.Roster.Version)
	}
}

// Call finds out whether a bridge is down. A retired one may be seized, and is not called.
func (p Prober) Call(ctx context.Context, h *Health) {
	if h.Use == Retired {
		return
	}
	h.Called = true
	if err := p.try(ctx, h.Bridge); err != nil {
		h.Verdict, h.Problem = Down, cmp.Or(h.Problem, fmt.Sprintf("the bridge %s: %v", h.Host, err))
	}
}

// Figure writes one of the bridge's counts, which is no zero if its gate has not answered.
func (h Health) Figure(links int) string {
	if !h.Counted {
		return "unknown"
	}
	return fmt.Sprint(links)
}

// Outages are the hosts of the bridges that were seen down, and whose links have not come back. Devices stay with
// the bridge that they moved to, so the want of links at one of these is no sign of a block.
type Outages map[string]bool

// Explain notes the outages that a check shows, and takes back the verdicts that they explain.
func (o Outages) Explain(found []Health) {
	for i, h := range found {
		switch {
		case h.Verdict == Down:
			o[h.Host] = true
		case h.Links > 0 && !h.fallen():
			delete(o, h.Host)
		case h.Verdict == Deserted && o[h.Host]:
			found[i].Verdict = Unknown
		}
	}
}

// Total adds up the counts of the bridges that are not retired.
func Total(found []Health) (all Count) {
	for _, h := range found {
		if h.Use != Retired {
			all.Links, all.Usual = all.Links+h.Links, all.Usual+h.Usual
		}
	}
	return all
}

// Quiet warns if bridges have lost their links and too few are left in use to compare them with. None then stands
// out as blocked, though all may be. It is an alarm if some people have no other way. Connected, which is called only if
// it is needed, returns the names of the devices that the relays have links to.
func (l *Ledger) Quiet(found []Health, connected func() map[string]bool) (warning string, isAlarm bool) {
	all := Total(found)
	unexplained := func(h Health) bool { return h.Use != Retired && h.Verdict != Down && h.fallen() && !h.Collapsed }
	if !all.fallen() && !slices.ContainsFunc(found, unexplained) {
		return "", false
	}
	warning = fmt.Sprintf("the bridges together have %d of their usual %d links: most or all of them may be blocked or down, "+
		"unless their people are asleep or reach the relays directly again", all.Links, all.Usual)
	bound := 0
	for _, person := range l.People {
		if person.Only {
			bound++
		}
	}
	switch {
	case !all.fallen():
	case bound > 0:
		return fmt.Sprintf("%s. People who may use only bridges, and so may be cut off: %d", warning, bound), true
	case l.peopleAreThrough(found, connected()):
		return "", false
	}
	return warning, false
}

// linksADevice is about how many links a device has through its bridges.
const linksADevice = 5

// peopleAreThrough reports whether the bridges' people reach the relays without them, as after a block has been lifted.
// Devices move from bridge to bridge, and each one's peak may be of the same few. So those that are away are held against
// the busiest bridge alone.
func (l *Ledger) peopleAreThrough(found []Health, connected map[string]bool) bool {
	people, busiest := l.Names(func(last *Dealt) bool { return len(last.Hosts) > 0 }), 0
	for _, h := range found {
		if h.Use != Retired {
			busiest = max(busiest, h.Usual)
		}
	}
	away := len(slices.DeleteFunc(slices.Clone(people), func(name string) bool { return connected[name] }))
	return 2*away < len(people) && 2*away*linksADevice < busiest
}

// Warnings says which bridges and gates need an operator, each thing once.
func Warnings(found []Health) (warnings []string) {
	told := make(map[string]bool)
	for _, h := range found {
		if h.Verdict == Deserted {
			warnings = append(warnings, fmt.Sprintf("the bridge %s is deserted: it answers here, but has %d of its usual %d links. "+
				"The cause is unknown: it may be blocked, or have been down for a while, or its people may be asleep. Have one of them open its web site before you retire it", h.Host, h.Links, h.Usual))
		}
		if h.Problem != "" && !told[h.Problem] {
			told[h.Problem], warnings = true, append(warnings, h.Problem)
		}
	}
	return warnings
}
