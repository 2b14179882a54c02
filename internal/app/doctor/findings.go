package doctor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/roster"
)

// Evidence is all that a diagnosis rests on.
type Evidence struct {
	Probes []Probe
	Newest *roster.Bundle  // that the device or a probe had
	Status localapi.Status // after the probes
	Now    time.Time

	LacksProxy bool // the probes went through a proxy, and the device has none
}

// A Finding is a problem and what to do about it.
type Finding struct {
	Code    string `json:"code"`
	Problem string `json:"problem"`
	Advice  string `json:"advice"`
}

// Healthy is the code of the only finding of a device that is well.
const Healthy = "healthy"

// A clock that is out by less than this does no harm to a roster that lives for days.
const clockSlack = 10 * time.Minute

const fetchRoster = "Get a roster file from your operator or from a colleague's 'driftwood roster export', and run 'driftwood roster import FILE'."

func (e Evidence) count(outcome Outcome, kinds ...Kind) (n int) {
	for _, p := range e.Probes {
		if p.Outcome == outcome && slices.Contains(kinds, p.Kind) {
			n++
		}
	}
	return n
}

func (e Evidence) tried(kind Kind) int {
	return e.count(Silent, kind) + e.count(Impostor, kind) + e.count(Stray, kind) + e.count(Faulty, kind) + e.count(Genuine, kind)
}

// failures joins the reasons why relays could not be reached.
func (e Evidence) failures() (all error) {
	for _, p := range e.Probes {
		if p.Kind != Mirror {
			all = errors.Join(all, p.Err)
		}
	}
	return all
}

// AnyRelay reports whether a relay proved its key.
func (e Evidence) AnyRelay() bool { return e.count(Genuine, HomeRelay, OtherRelay) > 0 }

// OnlyHome reports whether nothing beyond the home cell answered, as in a freeze.
func (e Evidence) OnlyHome() bool {
	return !e.indirect() && e.tried(OtherRelay) > 0 && e.count(Genuine, OtherRelay, Mirror) == 0
}

// HomeDown reports whether two home relays answer neither a probe nor the device, which also
// tries them through other relays.
func (e Evidence) HomeDown() bool {
	if e.indirect() {
		return len(e.Status.Connected) < 2
	}
	down := 0
	for _, p := range e.Probes {
		if p.Kind == HomeRelay && p.Outcome != Genuine && !slices.Contains(e.Status.Connected, p.Name) {
			down++
		}
	}
	return down >= 2
}

// Summary says in one line what answered.
func (e Evidence) Summary() string {
	if e.indirect() {
		return fmt.Sprintf("%s It holds roster %d.", e.way(), e.Status.Version)
	}
	share := func(kind Kind) string { return fmt.Sprint(e.count(Genuine, kind), " of ", e.tried(kind)) }
	return fmt.Sprintf("Reached %s home relays, %s other relays and %s mirrors. The device holds roster %d.",
		share(HomeRelay), share(OtherRelay), share(Mirror), e.Status.Version)
}

// Findings returns at least one finding, the first being the one to act on first.
func (e Evidence) Findings() (findings []Finding) {
	for _, check := range []func() *Finding{e.standing, e.copy, e.clock, e.path, e.expiry, e.camp} {
		if f := check(); f != nil {
			findings = append(findings, *f)
		}
	}
	switch {
	case len(findings) > 0:
		return findings
	case e.Status.HomeDown && e.Status.CanSend:
		return []Finding{{"home_relays_down", e.Status.Warning, "Stay connected, and tell your operator."}}
	case e.Status.Cause != "":
		return []Finding{{"cannot_send", "Messages cannot leave this device.", e.Status.Warning}}
	case len(e.Status.Connected) == 0:
		return []Finding{{"not_admitted", "Relays answer, but the device has no working connection to them.",
			"They may be starting or overloaded, so try again in a minute. If this lasts, ask your operator whether this device's card is still good."}}
	case e.HomeDown():
		return []Finding{{"home_relays_down", "Two or more of this device's three home relays do not answer. Mail to it may wait on its senders' devices.",
			"Stay connected, and tell your operator if this lasts."}}
	}
	return []Finding{{Healthy, "Nothing is wrong with this device or its connection.", "If a message waits, 'driftwood outbox --undelivered' says why."}}
}

func (e Evidence) copy() *Finding {
	if !e.Status.Copied {
		return nil
	}
	return &Finding{"copied", "A copy of this device's folder runs on another machine, or did within the last day. Each gets only some of the mail.",
		"If the copy is yours, stop it, delete it and restart this device. If not, ask your operator to replace this device now."}
}

func (e Evidence) standing() *Finding {
	switch {
	case e.Status.Revoked:
		return &Finding{"revoked", "This device has been revoked or replaced.", "Ask your operator to enrol it again, in a new folder."}
	case e.Status.Alarm:
		return &Finding{"fork", "This device has seen two different rosters under one version, so the network's key may be stolen.",
			"Tell your operator now, by another channel."}
	}
	return nil
}

func (e Evidence) clock() *Finding {
	behind := time.Duration(e.Status.ClockOffsetMS) * time.Millisecond
	if i := slices.IndexFunc(e.Probes, func(p Probe) bool { return !p.Clock.IsZero() }); i >= 0 && len(e.Status.Connected) == 0 {
		behind = e.Probes[i].Clock.Sub(e.Now)
	}
	if early := e.Newest.Roster.Issued.Sub(e.Now); behind.Abs() < clockSlack && early > clockSlack {
		behind = early
	}
	problem := "This device's clock is wrong"
	switch {
	case behind >= clockSlack:
		problem += fmt.Sprint(": it is slow by ", behind.Round(time.Minute))
	case behind <= -clockSlack:
		problem += fmt.Sprint(": it is fast by ", -behind.Round(time.Minute))
	case !e.Status.ClockWrong:
		return nil
	}
	return &Finding{"wrong_clock", problem + ". It reads " + e.Now.Format(time.RFC3339) + ".",
		"Set the date, the time and the time zone. If the roster still shows as expired then, ask your operator to renew it."}
}

func (e Evidence) path() *Finding {
	relays, mirrors := e.count(Genuine, HomeRelay, OtherRelay), e.count(Genuine, Mirror)
	unreached := relays == 0 && len(e.Status.Connected) == 0
	behind := 0
	for _, p := range e.Probes {
		if p.Kind == HomeRelay && p.Outcome == Genuine && p.Version < e.Status.Version {
			behind++
		}
	}
	const move = "Messages that do not show as saved are not safe yet. Try another network, or ask a colleague nearby to be your --neighbour. " + fetchRoster
	proxy, byProxy := errors.AsType[*egress.ProxyError](e.failures())
	proxyWouldHelp := relays > 0 && len(e.Status.Connected) == 0 || e.Status.CutOff && e.count(Genuine, OtherRelay) > 0
	switch {
	case e.LacksProxy && proxyWouldHelp && !e.Status.Revoked:
		return &Finding{"proxy", "Relays answer through this shell's proxy, but the running device has no proxy, and does not get through.",
			"Set HTTPS_PROXY where the device is started, and restart it. For its service, run 'systemctl --user edit driftwood', and add Environment=HTTPS_PROXY=URL under [Service]."}
	case unreached && byProxy:
		return &Finding{"proxy", "No relay can be reached through the " + proxy.Error() + ".",
			"Check that the proxy runs and allows these connections, and check HTTPS_PROXY or ALL_PROXY. Nothing is sent round it."}
	case unreached && errors.Is(e.failures(), host.PeerTooOld):
		return &Finding{"version", "The relays run an older release than this program.", "Messages wait in the outbox until your operator upgrades the relays. Ask when that will be."}
	case unreached && errors.Is(e.failures(), live.ErrNoCommonVersion):
		return &Finding{"version", "The relays and this program have no version of the protocol in common.", "Install the release that your operator runs."}
	case unreached && e.count(Stray, HomeRelay, OtherRelay) > 0:
		return &Finding{"relays_replaced", "Other relays answer at the roster's addresses, and they have no newer roster of this network.", fetchRoster}
	case unreached && mirrors == 0 && e.count(Impostor, HomeRelay, OtherRelay, Mirror) > 0:
		return &Finding{"captive_portal", "Something on this network answers in place of the relays. It is probably a sign-in page (a captive portal).",
			"Open any web page in a browser and sign in, or use another network. Nothing was revealed to it, and messages wait in the outbox."}
	case unreached && e.Status.Bridges > 0:
		return e.bridgesBlocked()
	case unreached && mirrors+e.count(Faulty, Mirror) == 0:
		return &Finding{"no_network", "There is no network: no relay or mirror answers.",
			"Check the Wi-Fi, mobile data or satellite link, and set HTTPS_PROXY if this network needs a proxy. If other sites work, they are blocked or have all been replaced. " + fetchRoster + " If they are blocked, " + askForBridges}
	case unreached:
		return &Finding{"relays_blocked", "A mirror answers but no relay does, so the relays are blocked on this network, or down.",
			"Try another network, or set HTTPS_PROXY. If colleagues elsewhere see the same, tell your operator. If they do not, " + askForBridges}
	case e.Status.Revoked: // no relay vouches for anything to it
	case e.Status.CutOff:
		return &Finding{"freeze", "Relays answer, but the rest of the network does not confirm that the roster is the newest. They may be hiding a newer one (a freeze).", move}
	case behind > 0 && behind == e.count(Genuine, HomeRelay):
		return &Finding{"freeze", "Every home relay that answers offers an older roster than the device holds. They may be hiding the newer one (a freeze).",
			"Run this again in a minute. If it says the same, tell your operator by another channel."}
	case e.OnlyHome() && e.Status.Expired:
		return &Finding{"freeze", "Only home relays answer, and they offer no newer roster. They may be hiding one (a freeze).", move}
	}
	return nil
}

func (e Evidence) expiry() *Finding {
	if !e.Status.Expired {
		return nil
	}
	problem := "The roster, valid until " + e.Status.Expires.Format(time.RFC3339) + ", has expired, so the device receives but cannot send."
	if e.count(Genuine, OtherRelay, Mirror) > 0 || (e.AnyRelay() && e.tried(OtherRelay) == 0) || (e.indirect() && !e.Status.CutOff) {
		return &Finding{"expired", problem, "The network has no newer one. Ask your operator to renew it; the device then recovers by itself."}
	}
	return &Finding{"expired", problem, "The device recovers by itself once it reaches the network. " + fetchRoster}
}
