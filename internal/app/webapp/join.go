package webapp

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/protocol/deal"
)

// joinTime is enough for a pass on a thin link. The user can then try again.
const joinTime = 90 * time.Second

func parseInvitation(text string) (*invite.Invitation, error) {
	invitation, err := invite.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadInvitation, err)
	}
	return invitation, invitation.CheckHost(true)
}

// readInvitation tells the user whose invitation she holds, before she spends it.
func readInvitation(r *http.Request) (any, error) {
	f, err := readForm(r.Body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadInvitation, err)
	}
	invitation, err := parseInvitation(f.Invitation)
	if err != nil {
		return nil, err
	}
	text := invitation.Text()
	if deal.Appears(f.Invitation) { // under a block she pastes her bridge link too
		bridges, err := deal.ParseLink(f.Invitation)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errBadInvitation, err)
		}
		text += " " + bridges.Link()
	}
	return map[string]string{"name": invitation.Name, "network": invitation.Fingerprint, "invitation": text}, nil
}

// join makes no device without a passphrase, since a browser has no key store and a phone is easily taken.
func (a *app) join(r *http.Request) error {
	f, err := readForm(r.Body)
	if err != nil {
		return err
	}
	options := a.under(f.Passphrase)
	if err := options.Secret.Check(); err != nil || f.Passphrase == "" {
		return errors.Join(errBadPassphrase, err)
	}
	if _, err := parseInvitation(f.Invitation); err != nil {
		return err
	}
	if deal.Appears(f.Invitation) {
		options.BridgeLink = f.Invitation
	}
	ctx, cancel := context.WithTimeout(r.Context(), joinTime)
	defer cancel()
	if err := device.JoinByInvitationOn(ctx, a.Dir, f.Invitation, "", options, a.Seams); err != nil {
		return err
	}
	return a.start(f.Passphrase)
}
