package webapp

import (
	"context"
	"errors"
	"net/http"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/platform/durable"
)

var (
	errBadInvitation = errors.New("that is no invitation")
	errBadPassphrase = errors.New("that cannot be a passphrase")
	errBadBackup     = errors.New("that is no backup")
	errNativeBackup  = errors.New("that is the backup of a device that does not run in a browser")
)

// The device's own sentences speak of commands, so the screens have theirs for each of these codes.
var codes = []struct {
	err  error
	code string
}{
	{errBadInvitation, "bad_invitation"},
	{errBadPassphrase, "bad_passphrase"},
	{errBadBackup, "bad_backup"},
	{errNativeBackup, "native_backup"},
	{device.ErrPushServiceUnlisted, "push_unlisted"},
	{invite.ErrNotForWeb, "not_for_web"},
	{invite.Expired, "invitation_expired"},
	{invite.Used, "invitation_used"},
	{invite.Withdrawn, "invitation_withdrawn"},
	{invite.OldKeys, "old_keys"},
	{invite.ErrNoDesk, "no_desk"},
	{invite.ErrNoAnswer, "no_desk"},
	{invite.ErrNoRelay, "no_relay"},
	{context.DeadlineExceeded, "no_relay"},
}

func codeFor(err error) string {
	for _, known := range codes {
		if errors.Is(err, known.err) {
			return known.code
		}
	}
	if durable.Full(err) {
		return "no_room"
	}
	return localapi.CodeFor(err)
}

func refuse(w http.ResponseWriter, err error) {
	writeLine(w, http.StatusConflict, localapi.Error{Message: err.Error(), Code: codeFor(err)})
}
