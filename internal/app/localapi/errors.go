package localapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"tideline.example/driftwood/device"
)

// An Error is the answer to a call that failed.
type Error struct {
	Message string `json:"error"`
	Code    string `json:"code"`
	status  int
}

func (e *Error) Error() string { return e.Message }

// The codes that the commands branch on.
const (
	CodeNoMessage    = "no_message"
	CodeUnknownName  = "unknown_name"
	CodeVoidPosition = "void_position"
	CodeUndelivered  = "undelivered"
	CodeHasPlace     = "has_place"
	CodeNoCamp       = "no_camp"
	CodeNoDraft      = "no_draft"
	CodeNoRollCall   = "no_rollcall"
	CodeNeedsHelp    = "needs_help"
	CodeExpired      = "expired"
	CodeCancelled    = "cancelled"
	CodeAbandoned    = "abandoned"
	CodePouchFile    = "bad_pouch_file"
	CodeTimeout      = "timeout"
	CodeUnwritten    = "unwritten"
	CodeStopped      = "stopped" // the program is going away: call again, once one is back
)

var knownErrors = []struct {
	err    error
	code   string
	status int
}{
	{device.ErrExpired, CodeExpired, http.StatusConflict},
	{device.ErrRevoked, "revoked", http.StatusConflict},
	{device.ErrKeyReused, "id_reused", http.StatusConflict},
	{device.ErrVoidPosition, CodeVoidPosition, http.StatusConflict},
	{device.ErrLeft, "left", http.StatusConflict},
	{device.ErrCancelled, CodeCancelled, http.StatusConflict},
	{device.ErrAbandoned, CodeAbandoned, http.StatusConflict},
	{device.ErrNoDevice, CodeTimeout, http.StatusAccepted}, // as after a timeout, the message is in the outbox
	{device.ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{device.ErrAttachmentTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{device.ErrTooManyAttachments, "too_large", http.StatusRequestEntityTooLarge},
	{device.ErrBadAttachment, "bad_request", http.StatusBadRequest},
	{device.ErrPlace, CodeHasPlace, http.StatusUnprocessableEntity},
	{device.ErrNoAttachment, "no_attachment", http.StatusNotFound},
	{device.ErrIncomplete, "incomplete", http.StatusConflict},
	{device.ErrDeclined, "declined", http.StatusConflict},
	{device.ErrUnknownName, CodeUnknownName, http.StatusNotFound},
	{device.ErrNoMessage, CodeNoMessage, http.StatusNotFound},
	{device.ErrUnwritten, CodeUnwritten, http.StatusInsufficientStorage},
	{device.ErrNoRoom, "no_room", http.StatusInsufficientStorage},
	{device.ErrUndelivered, CodeUndelivered, http.StatusConflict},
	{device.ErrNotFormer, "not_former", http.StatusConflict},
	{device.ErrRecovering, "recovering", http.StatusConflict},
	{device.ErrUnfinished, "unfinished", http.StatusGatewayTimeout},
	{device.ErrWrongSecret, "wrong_passphrase", http.StatusForbidden},
	{device.ErrLocked, "wrong_passphrase", http.StatusForbidden},
	{device.ErrWiped, "wiped", http.StatusGone},
	{device.ErrNoCamp, CodeNoCamp, http.StatusNotFound},
	{device.ErrBadCampCode, "bad_camp_code", http.StatusBadRequest},
	{device.ErrNoTeam, "no_team", http.StatusNotFound},
	{device.ErrAmbiguousTeam, "ambiguous_team", http.StatusConflict},
	{device.ErrNotMember, "not_member", http.StatusConflict},
	{device.ErrNotManager, "not_manager", http.StatusForbidden},
	{device.ErrOnlyManagers, "only_managers_post", http.StatusForbidden},
	{device.ErrTeamChanged, "team_changed", http.StatusConflict},
	{device.ErrOldList, "old_list", http.StatusConflict},
	{device.ErrNoRollCall, CodeNoRollCall, http.StatusNotFound},
	{device.ErrNotCaller, "not_caller", http.StatusForbidden},
	{device.ErrNotAsked, "not_asked", http.StatusForbidden},
	{device.ErrRollCallEnded, "rollcall_ended", http.StatusConflict},
	{device.ErrRollCallOpen, "rollcall_open", http.StatusConflict},
	{device.ErrNeedsHelp, CodeNeedsHelp, http.StatusConflict},
	{device.ErrNoDirectory, "no_directory", http.StatusConflict},
	{device.ErrSearchesSpent, "searches_spent", http.StatusTooManyRequests},
	{device.ErrNoStaffList, "no_staff_list", http.StatusBadGateway},
	{device.ErrDirectorySilent, "directory_silent", http.StatusGatewayTimeout},
	{device.ErrFoundUnchecked, "directory_silent", http.StatusGatewayTimeout},
	{device.ErrBadSearch, "bad_request", http.StatusBadRequest},
	{device.ErrBadStaffList, "bad_request", http.StatusBadRequest},
	{device.ErrNoDuty, "no_duty", http.StatusConflict},
	{device.ErrNotSeat, "not_on_duty", http.StatusForbidden},
	{device.ErrNoHelpCall, "no_help_call", http.StatusNotFound},
	{device.ErrHelpChanged, "help_changed", http.StatusConflict},
	{device.ErrNotBlockable, "bad_request", http.StatusBadRequest},
	{device.ErrBadHelpText, "bad_request", http.StatusBadRequest},
	{device.ErrHelpElsewhere, "help_elsewhere", http.StatusConflict},
	{device.ErrCallStands, "help_call_open", http.StatusConflict},
	{device.ErrHelpCallOpen, "help_call_open", http.StatusConflict},
	{device.ErrBadRollCall, "bad_request", http.StatusBadRequest},
	{device.ErrNoBridgeLink, "bad_link", http.StatusUnprocessableEntity},
	{device.ErrDamagedBridgeLink, "bad_link", http.StatusUnprocessableEntity},
	{device.ErrForeignBridgeLink, "foreign_link", http.StatusUnprocessableEntity},
	{device.ErrBridgeLinkSigner, "foreign_link", http.StatusUnprocessableEntity},
	{device.ErrBridgesOnly, "bridges_only", http.StatusConflict},
	{device.ErrOldBridgeLink, "old_link", http.StatusUnprocessableEntity},
	{device.ErrNoCopy, "no_copy", http.StatusNotFound},
	{device.ErrBadLending, "bad_request", http.StatusBadRequest},
	{device.ErrLongDraft, "too_large", http.StatusRequestEntityTooLarge},
	{device.ErrDraftChanged, "draft_changed", http.StatusConflict},
	{device.ErrNoUnsent, "no_unsent", http.StatusNotFound},
	{device.ErrTextLost, "text_lost", http.StatusConflict},
	{device.ErrFilesMissing, "files_missing", http.StatusConflict},
	{device.ErrBadTeam, "bad_request", http.StatusBadRequest},
	{device.ErrBadCursor, "bad_request", http.StatusBadRequest},
	{device.ErrBadID, "bad_request", http.StatusBadRequest},
	{device.ErrBadLocation, "bad_request", http.StatusBadRequest},
	{device.ErrBadLife, "bad_request", http.StatusBadRequest},
	{device.ErrKeyChanged, "key_changed", http.StatusConflict},
	{device.ErrNotAKey, "not_a_key", http.StatusConflict},
	{device.ErrOtherKey, "other_key", http.StatusConflict},
	{device.ErrNotJoined, "not_joined", http.StatusConflict},
	{device.ErrPouchFile, CodePouchFile, http.StatusUnprocessableEntity},
	{device.ErrSwapping, "in_use", http.StatusConflict},
	{device.ErrInUse, "in_use", http.StatusConflict},
	{context.DeadlineExceeded, CodeTimeout, http.StatusGatewayTimeout},
	{device.ErrLagged, "lagged", http.StatusServiceUnavailable},
	{device.ErrClosed, CodeStopped, http.StatusServiceUnavailable},
	{context.Canceled, CodeStopped, http.StatusServiceUnavailable},
}

// CodeFor returns the code with which a call answers a device's error, or "" for nil.
func CodeFor(err error) string {
	if err == nil {
		return ""
	}
	return asError(err).Code
}

func asError(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	for _, known := range knownErrors {
		if errors.Is(err, known.err) {
			return &Error{err.Error(), known.code, known.status}
		}
	}
	return &Error{err.Error(), "failed", http.StatusInternalServerError}
}

func badRequest(format string, args ...any) error {
	return &Error{fmt.Sprintf(format, args...), "bad_request", http.StatusBadRequest}
}
