package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
)

// Init makes a device's keys in dir, which they never leave, and returns the request to take
// to an enroller. Calling it again with the same name returns a request for the same keys.
func Init(dir, name string) (request []byte, err error) { return InitWith(dir, name, Options{}) }

// InitWith is Init under the Secret of some options.
func InitWith(dir, name string, o Options) (request []byte, err error) {
	identity, err := o.folder(dir).EnsureIdentity(name)
	if err != nil {
		return nil, err
	}
	return identity.Request(), nil
}

// Join makes the device in dir a member of the network whose enroller made the pass. Anyone can
// make a pass for a network of their own, so the fingerprint must come from the operator by another
// way. A Join that a crash cut short can simply be repeated.
func Join(dir string, pass []byte, fingerprint string) error {
	return JoinWith(dir, pass, fingerprint, Options{})
}

// JoinWith is Join with the Secret and the BridgeLink of some options.
func JoinWith(dir string, pass []byte, fingerprint string, o Options) error {
	if fingerprint == "" {
		return errors.New("joining with a pass needs the network's fingerprint: get it from your operator, by another way than the pass")
	}
	parsed, err := card.ParsePass(pass)
	if err != nil {
		return err
	}
	if err := checkFingerprint(parsed.Bundle.Fingerprint(), fingerprint); err != nil {
		return err
	}
	var first firstDeal
	if link := cmp.Or(o.BridgeLink, bridgeLinkOf(parsed)); link != "" {
		identity, err := o.folder(dir).EnsureIdentity(parsed.Card.Name)
		if err == nil {
			first, err = unsealFirstDeal(link, identity)
		}
		if err != nil {
			return err
		}
	}
	return first.join(dir, parsed, o)
}

func checkFingerprint(got, want string) error {
	if want != "" && strings.Join(strings.Fields(text.Name(want)), "") != got {
		return fmt.Errorf("this is for the network with fingerprint %s, not %s: do not use it, and tell your operator", got, want)
	}
	return nil
}

// ErrNeedsBridgeLink refuses an invitation that came without the link which it needs. Nothing has been called.
var ErrNeedsBridgeLink = errors.New("this name may use only bridges, since one direct call could show a watcher this device: ask your operator for its bridge link, and join with that")

// JoinByInvitation makes a device's keys in dir and has an invitation's enroller sign them,
// through the relays. It may be repeated with the same invitation. An invitation is itself a secret
// from the operator, so the fingerprint may be empty.
func JoinByInvitation(ctx context.Context, dir, invitation, fingerprint string) error {
	return JoinByInvitationWith(ctx, dir, invitation, fingerprint, Options{})
}

// JoinByInvitationWith is JoinByInvitation with the Secret, the BridgeLink, the Proxy and the Dial of some options.
func JoinByInvitationWith(ctx context.Context, dir, invitation, fingerprint string, o Options) error {
	return JoinByInvitationOn(ctx, dir, invitation, fingerprint, o, seam.Seams{})
}

// JoinByInvitationOn is JoinByInvitationWith for this module's web app, which alone can name its last argument.
func JoinByInvitationOn(ctx context.Context, dir, invitation, fingerprint string, o Options, s seam.Seams) error {
	parsed, err := invite.Parse(invitation)
	if err != nil {
		return err
	}
	if err := parsed.CheckHost(s.Browser); err != nil {
		return err
	}
	if err := checkFingerprint(parsed.Fingerprint, fingerprint); err != nil {
		return err
	}
	// The keys reach the disk first, because the enroller answers a second time only to them.
	identity, err := o.folder(dir).EnsureIdentity(parsed.Name)
	if err != nil {
		return err
	}
	// The invitation would be spent on keys that can't use its pass.
	if err := o.folder(dir).CheckNetwork(parsed.Fingerprint); err != nil {
		return err
	}
	invitee, err := deal.Invitee(parsed.Name, parsed.Secret[:])
	if err != nil {
		return err
	}
	first, err := unsealFirstDeal(o.BridgeLink, invitee, identity)
	if err != nil {
		return err
	}
	ways := first.ways()
	switch held, confined, err := o.folder(dir).Confinement(identity); {
	case err != nil:
		return err
	case confined: // the device has joined before, and one direct call could give its user away
		ways = slices.Concat(first.Bridges, held)
	case parsed.BridgesOnly && o.BridgeLink == "" && !o.JoinDirectly:
		return ErrNeedsBridgeLink
	}
	pass, err := invite.RedeemBy(ctx, egress.New(egress.Config{Proxy: o.Proxy, Dial: o.Dial, Web: s.Web}), ways, parsed, identity)
	if err != nil {
		return err
	}
	if link := bridgeLinkOf(pass); link != "" { // which is newer than any that was dealt to the invitation
		first, err = unsealFirstDeal(link, identity)
		if err != nil {
			return err
		}
	}
	return first.join(dir, pass, o)
}
