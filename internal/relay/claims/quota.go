package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
	"tideline.example/driftwood/roster"
)

// Blobs have quotas of the same size as letters', and apart from them, so no photo keeps a text out. For the same
// reason the bodies of long texts have a third set. Only its sender knows which a blob is, and by lying gets twice the room.
// A claim is charged in full when it is admitted, and fits while a quota is not yet reached. Past that,
// as for letters, each pair still has an equal share. So mail for people who never return locks nobody out.

const (
	senderClaims  = 1 << 14
	messageClaims = 256 // for one recipient. That is all of a message's blobs, under more than a dozen dates.
	relayClaims   = 1 << 20
	leastCharge   = 4 << 10 // a file takes a block
	// Uploads can fill three owners with different blobs, and each must have room for all of them.
	handOffFactor = 8
)

type quotas struct {
	limits     mailbox.Limits
	senders    map[payer]*account
	mailboxes  map[payee]int64
	shares     map[pair]int64
	pairClaims map[pair]int64
}

// An account is one sender's. It pays for a blob once, however many claims name it.
type account struct {
	claims    int
	bytes     int64
	blobs     map[wire.Blob]int
	lent      int // claims
	lentBlobs map[wire.Blob]int
	weedAt    time.Duration // the earliest for the next weeding
}

// A kind of claim has its own set of quotas.
type kind struct{ body, converted bool }

// Converted claims are apart, since their sender sends each of those files again under a new one.
func (c *claim) kind() kind {
	converted := c.Form == wire.Converted
	return kind{c.body && !converted, converted}
}

// A payer is a sender of one kind, and a payee a recipient.
type (
	payer struct {
		key  roster.Key
		kind kind
	}
	payee struct {
		address mailbox.Address
		kind    kind
	}
	pair struct {
		from payer
		to   payee
	}
)

func (c *claim) payer() payer { return payer{c.sender, c.kind()} }

func newQuotas(limits mailbox.Limits) quotas {
	return quotas{limits, make(map[payer]*account), make(map[payee]int64), make(map[pair]int64), make(map[pair]int64)}
}

func pairOf(c *claim) pair { return pair{c.payer(), payee{c.to(), c.kind()}} }

func (q *quotas) accountOf(sender payer) *account {
	a := q.senders[sender]
	if a == nil {
		a = &account{blobs: make(map[wire.Blob]int), lentBlobs: make(map[wire.Blob]int)}
		q.senders[sender] = a
	}
	return a
}

func (q *quotas) tidy(sender payer) {
	if a := q.senders[sender]; a.claims == 0 && a.lent == 0 {
		delete(q.senders, sender)
	}
}

func (t *Table) roomFor(c *claim, factor int64) wire.Reason {
	a, p := t.accountOf(c.payer()), pairOf(c)
	defer t.tidy(c.payer())
	// A key that no card bears has no share, since anyone can make up any number of those.
	enrolled, names := t.Cards.View(c.Route.To).Holds(c.Route.ToKey), int64(max(t.Cards.Count(), 1))
	inCell := max(names/int64(len(t.Node.Roster().Cells)), 1)
	withinShare := func(share int64) bool { return enrolled && (t.shares[p]+max(c.Blob.Size, leastCharge))/factor <= share }
	withinCount := enrolled && t.pairClaims[p]/factor < max(senderClaims/inCell, 1)
	switch {
	case factor == 1 && len(t.bySubject.Of(c.subject(c.Message))) >= messageClaims: // what is handed on may be older than this limit
		return wire.SenderQuota
	case int64(len(t.all))/factor >= relayClaims && !withinCount:
		return wire.DiskFull
	case a.blobs[c.Blob] == 0 && a.bytes/factor >= t.limits.SenderBytes && !withinShare(t.limits.SenderBytes/inCell),
		int64(a.claims)/factor >= senderClaims && !withinCount:
		return wire.SenderQuota
	case t.mailboxes[p.to]/factor >= t.limits.MailboxBytes && !withinShare(t.limits.MailboxBytes/names),
		t.shares[p]/factor >= t.limits.MailboxBytes/4:
		return wire.MailboxFull
	}
	return wire.None
}

// weed makes room for a claim whose letter is here. It drops its sender's claims that have neither a letter nor
// a blob that is coming. A liar can replay those for mail that was delivered, and no ack would ever end them.
func (t *Table) weed(c *claim) {
	a, now := t.senders[c.payer()], t.Node.Host.Now()
	if a == nil || now < a.weedAt || c.message == absent {
		return
	}
	a.weedAt = now + timers.Clearing
	t.sweep(job{"weed", c.sender}, t.bySender.At(c.sender), claimsATurn, func(old *claim) {
		if old.charged && !old.promised() && !old.copy.Growing() && old.message == absent {
			t.drop(old)
		}
	})
}

// charge counts a claim, or stops counting it.
func (q *quotas) charge(c *claim, counted bool) {
	if c.charged == counted {
		return
	}
	c.charged = counted
	sign := 1
	if !counted {
		sign = -1
	}
	a, p, bytes := q.accountOf(c.payer()), pairOf(c), int64(sign)*max(c.Blob.Size, leastCharge)
	a.claims += sign
	named := a.blobs[c.Blob] > 0
	addTo(a.blobs, c.Blob, sign)
	if named != (a.blobs[c.Blob] > 0) {
		a.bytes += bytes
	}
	addTo(q.mailboxes, p.to, bytes)
	addTo(q.shares, p, bytes)
	addTo(q.pairClaims, p, int64(sign))
	q.tidy(c.payer())
}

func addTo[K comparable, V int | int64](totals map[K]V, key K, amount V) {
	totals[key] += amount
	if totals[key] == 0 {
		delete(totals, key)
	}
}

// When its quota is full, a sender is still lent room for one blob, or for a few that are no larger
// together, while their recipients are connected and asking for them. Otherwise mail for people who are
// away could keep it from reaching those who are not. A claim in lent room gets no receipt and is not kept,
// or a liar could fill the room for good with a claim for someone who then leaves.

func (t *Table) mayLend(c *claim) bool {
	a := t.senders[c.payer()]
	return t.isAskedFor(c) && (a == nil || (a.lent < senderClaims && a.loanCovers(c.Blob)))
}

func (a *account) loanCovers(b wire.Blob) bool {
	total := b.Size
	for lent := range a.lentBlobs {
		total += lent.Size
	}
	return a.lentBlobs[b] > 0 || (len(a.lentBlobs) < wire.LentBlobs && total <= wire.MaxBlob)
}

func (q *quotas) lend(c *claim) {
	a := q.accountOf(c.payer())
	c.lent, a.lent = true, a.lent+1
	addTo(a.lentBlobs, c.Blob, 1)
}

func (q *quotas) endLoan(c *claim) {
	if c.lent {
		a := q.accountOf(c.payer())
		c.lent, a.lent = false, a.lent-1
		addTo(a.lentBlobs, c.Blob, -1)
		q.tidy(c.payer())
	}
}

// keep charges and stores a claim that fits.
func (t *Table) keep(c *claim) {
	t.charge(c, true)
	t.endLoan(c)
	t.save(c)
}
