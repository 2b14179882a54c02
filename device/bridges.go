package device

import (
	"context"
	"errors"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
)

type (
	// Ways is the part of a Status that says by which Way the device reaches its relays, how many Bridges it could turn
	// to, whether it may use Only those, and whether it is Blocked: it has tried them all, and has no link.
	// It is Cautious if it uses only those because it was restored, which AllowDirect ends. A deal's mode is Unheeded
	// if its enroller is newer than the device, and has yet to be vouched for by a link that the user gives to AddBridges.
	Ways = report.Ways
	// Way has a Kind, which is empty while there is no link. A Bridge is named by its place in Device.Bridges, from 1.
	Way = report.Way
	// WayKind says what carries a device's links.
	WayKind = report.WayKind
	// Bridge is a web Site that leads to the relays, with how many Links are open through it, or the Problem that it has.
	Bridge = report.BridgeState
)

// The kinds of way.
const (
	Direct   = report.Direct
	ByBridge = report.Bridge
	ByLender = report.Lender // a neighbour that lends its link
)

// Why a bridge link is refused. The device then keeps the bridges that it has.
var (
	ErrNoBridgeLink      = deal.ErrNoLink
	ErrDamagedBridgeLink = deal.ErrDamaged
	ErrForeignBridgeLink = deal.ErrForeign
	ErrBridgeLinkSigner  = deal.ErrSigner
	ErrOldBridgeLink     = report.ErrOldDeal
)

// Bridges lists the bridges that the device has been dealt. Whoever learns their sites can block them.
func (d *Device) Bridges() ([]Bridge, error) { return read(d, d.core.Bridges) }

// AddBridges replaces the device's bridges with those of a link that the operator has made for it. The link may have other
// text around it. The device uses its bridges by itself when it needs them.
func (d *Device) AddBridges(ctx context.Context, link string) error {
	sealed, err := deal.ParseLink(link)
	if err != nil {
		return err
	}
	return d.addDeal(ctx, sealed, nil)
}

func (d *Device) addDeal(ctx context.Context, sealed *deal.Sealed, invitee *card.Identity) error {
	return d.awaitDisk(ctx, func(done func(error)) { d.core.AddDeal(sealed, invitee, done) })
}

// ErrBridgesOnly is why AllowDirect is refused.
var ErrBridgesOnly = report.ErrBridgesOnly

// AllowDirect lets a restored device call relays directly again. Call it only on its user's word: the device cannot know
// whether it was told after its backup to use only bridges. It never overrules a deal that the device does know of.
func (d *Device) AllowDirect(ctx context.Context) error { return d.awaitDisk(ctx, d.core.AllowDirect) }

// EndBridgesOnly does overrule such a deal, which may be a thief's. Call it only once the user has been told that whoever
// watches the network will see the device call the relays. After that, only a link that she gives can forbid such calls again.
func (d *Device) EndBridgesOnly(ctx context.Context) error {
	return d.awaitDisk(ctx, d.core.EndBridgesOnly)
}

// A Deal is a bridge link, and the name of the device that it was made for.
type Deal struct {
	To   string `json:"to"`
	Link string `json:"link"`
}

// A SentDeal is the message that carries a Deal, or why there is none.
type SentDeal struct {
	Outgoing
	Reply DealReply
	Err   error
}

// A DealReply is a device's word on a deal that forbids or allows direct calls. It is empty until the device has given one.
type DealReply = report.DealReply

// The replies.
const (
	ReplyDue = report.ReplyDue // it has replied to another, and so will to this
	Heeded   = report.Heeded   // it is in that mode
	Unheeded = report.Unheeded // it has kept the mode that it had
)

// SendDeals sends other devices their bridge links, which this one cannot read, in messages that enter no inbox. It returns
// one result for each. A deal that was sent before is not sent again, so a repeated call says how far each has come.
func (d *Device) SendDeals(ctx context.Context, deals []Deal) ([]SentDeal, error) {
	sent, sealed := make([]SentDeal, len(deals)), make([]*deal.Sealed, len(deals))
	for i, one := range deals {
		sealed[i], sent[i].Err = deal.ParseLink(one.Link)
	}
	err := d.awaitDisk(ctx, func(done func(error)) {
		for i, one := range deals {
			if sealed[i] != nil {
				d.core.SendDeal(one.To, sealed[i], func(o Outgoing, err error) { sent[i] = SentDeal{o, d.core.ReplyToDeal(one.To, sealed[i]), err} })
			}
		}
		d.core.Sync(func() { done(nil) })
	})
	if err != nil {
		return nil, err
	}
	return sent, nil
}

// A firstDeal is that of Options.BridgeLink, or of a pass. The zero value is none.
type firstDeal struct {
	deal.Signed
	sealed *deal.Sealed
	holder *card.Identity
}

// bridgeLinkOf is empty unless the desk has sent a deal with the pass. A long mail may go on after it.
func bridgeLinkOf(pass *card.Pass) string {
	if near := pass.Postscript[:min(len(pass.Postscript), deal.MaxText)]; deal.Appears(near) {
		return near
	}
	return ""
}

// unsealFirstDeal reads a link with the first of some keys that it was made for.
func unsealFirstDeal(link string, keys ...*card.Identity) (firstDeal, error) {
	if link == "" {
		return firstDeal{}, nil
	}
	sealed, err := deal.ParseLink(link)
	if err != nil {
		return firstDeal{}, err
	}
	for _, holder := range keys {
		signed, err := sealed.Unseal(holder)
		if err == nil {
			return firstDeal{*signed, sealed, holder}, nil
		}
	}
	return firstDeal{}, deal.ErrForeign
}

// ways lists how the relays may be called before the device has joined. The empty one is direct.
func (f firstDeal) ways() []string {
	if f.Only {
		return f.Bridges
	}
	return append(f.Bridges[:len(f.Bridges):len(f.Bridges)], "")
}

// join stores a pass, and then the deal. It stores neither if the pass's roster shows the deal to be false.
func (f firstDeal) join(dir string, pass *card.Pass, o Options) error {
	if f.sealed == nil {
		return o.folder(dir).Join(pass)
	}
	if _, err := f.Signer(pass.Bundle.Roster, f.holder); err != nil {
		return err
	}
	if err := o.folder(dir).Join(pass); err != nil {
		return err
	}
	o.Offline = true
	d, err := Open(dir, o)
	if err != nil {
		return err
	}
	err = d.addDeal(context.Background(), f.sealed, f.holder)
	if errors.Is(err, ErrOldBridgeLink) { // the join is a repeat
		err = nil
	}
	return errors.Join(err, d.Close())
}
