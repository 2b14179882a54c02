// Package lending passes loans between the members of a camp. A loan is the secret path at which one member may use
// another's gate. It lasts as long as the link on which it was given, so it ends with a revocation or a new camp code.
package lending

import (
	"net"
	"net/url"
	"slices"
	"strconv"

	"tideline.example/driftwood/internal/endpoint/members"
	"tideline.example/driftwood/internal/endpoint/timers"
	"tideline.example/driftwood/internal/protocol/camp"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Gate carries a lender's borrowers. It is called on the loop, and must not wait.
type Gate interface {
	// Grant lets a phone use the gate until Revoke, and says how.
	Grant(*card.Card) *wire.Loan
	Revoke(*card.Card)
	// HangUp closes the links that it carries. Their loans go on.
	HangUp()
}

// Loans are those that a device has given, and those that it has been given.
type Loans struct {
	members    *members.Set
	setLenders func(urls []string)

	gate      Gate // nil unless the device lends
	borrowers []*members.Member
	askers    []*members.Member // whose cards the relays are being asked about
	taken     []taken           // the oldest first
}

type taken struct {
	from *members.Member
	url  string
}

// New has the device ask every lender that it hears for a loan. Whether it needs one is for its ways to decide.
func New(set *members.Set, setLenders func(urls []string)) *Loans {
	l := &Loans{members: set, setLenders: setLenders}
	set.Use(l)
	set.Seek(members.Target{Role: camp.Lender}, true)
	return l
}

// SetGate starts to lend, or with nil stops. Borrowers' links close, which ends the loans of the last gate.
func (l *Loans) SetGate(g Gate) {
	for _, m := range l.borrowers {
		m.Close()
	}
	l.gate, l.borrowers = g, nil
	if g == nil {
		l.members.Withdraw(camp.Lender)
	} else {
		l.members.Offer(camp.Lender)
	}
}

// Lenders counts the members that have given this device a loan.
func (l *Loans) Lenders() int { return len(l.taken) }

// HangUp has the borrowers dial again, and so by the way that the device takes now.
func (l *Loans) HangUp() {
	if l.gate != nil {
		l.gate.HangUp()
	}
}

// Ready implements members.Part.
func (l *Loans) Ready(m *members.Member) {
	if l.wantsLoanOf(m) {
		m.Send(&wire.Loan{Asks: true})
	}
	if slices.Contains(l.askers, m) {
		l.lendTo(m)
	}
}

func (l *Loans) lendTo(m *members.Member) {
	l.askers = lists.Without(l.askers, m)
	switch {
	case l.gate == nil:
	case m.Vetted(timers.CardRecheck):
		l.borrowers = append(lists.Without(l.borrowers, m), m)
		m.Send(l.gate.Grant(m.Card))
	default:
		l.askers = append(l.askers, m)
	}
}

func (l *Loans) wantsLoanOf(m *members.Member) bool {
	return m.Roles()&camp.Lender != 0 && !slices.ContainsFunc(l.taken, func(t taken) bool { return t.from == m })
}

// Received implements members.Part.
func (l *Loans) Received(m *members.Member, frame wire.Frame) {
	switch f, isLoan := frame.(*wire.Loan); {
	case !isLoan:
	case f.Asks:
		l.lendTo(m)
	case f.Pin != "" && l.wantsLoanOf(m):
		// The host is the one that was dialled, so a member cannot send the device to any other.
		host, _, _ := net.SplitHostPort(m.Address)
		at := url.URL{Scheme: "https", Host: net.JoinHostPort(host, strconv.FormatUint(f.Port, 10)), Path: f.Path, Fragment: f.Pin}
		l.setTaken(append(l.taken, taken{m, at.String()}))
	}
}

// Left implements members.Part.
func (l *Loans) Left(m *members.Member) {
	l.setTaken(slices.DeleteFunc(l.taken, func(t taken) bool { return t.from == m }))
	l.borrowers, l.askers = lists.Without(l.borrowers, m), lists.Without(l.askers, m)
	if l.gate != nil && !slices.ContainsFunc(l.borrowers, func(other *members.Member) bool { return other.Card.KeyID() == m.Card.KeyID() }) {
		l.gate.Revoke(m.Card)
	}
}

// setTaken passes every loan on, since only a try shows which lender has an uplink.
func (l *Loans) setTaken(all []taken) {
	var urls []string
	for _, t := range all {
		urls = append(urls, t.url)
	}
	l.taken = all
	l.setLenders(urls)
}
