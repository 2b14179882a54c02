package device

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// expiryNotice is shorter than the operators' three days, so that users hear only of a renewal
// that is overdue or has not reached them.
const expiryNotice = 48 * time.Hour

// Warning is the one thing that an app should tell its user about a status, in plain words.
// It is empty if all is well.
func Warning(s Status, now time.Time) string {
	if now.Sub(s.Damage.At) > damageNotice {
		s.Damage = Damage{}
	}
	switch left := s.Expires.Sub(now); {
	case s.Revoked:
		return "This device has been revoked or replaced, and cannot send. Ask your operator to enrol it again."
	case s.Alarm:
		return "This device has seen two different rosters under one version: the network's key may be stolen. Tell your operator now, by another channel."
	case s.Copied:
		return "A copy of this device runs on another machine, and takes some of its mail. If that is not yours, ask your operator to replace this device now. If it is, stop it and delete it. This warning ends a day after the copy was last seen."
	case slices.ContainsFunc(s.Devices, func(d PersonsDevice) bool { return d.New }) && s.CanSend:
		return "A new device has your name, and gets your mail. If it is not yours, tell your operator now. If it is, confirm its key: on the page, or with 'driftwood contacts YOUR-NAME --confirm KEY'."
	case s.Expired && !s.ClockWrong:
		return "This device's roster has expired, so it cannot send. Try another network, or import a newer roster from a colleague."
	case s.Pouches.Warning != "":
		return sentence(s.Pouches.Warning)
	case s.Ways.Cautious && (s.Ways.Blocked || s.CutOff) && s.Camp.Members == 0 && !s.Mismatch:
		return "This device was restored, so it uses only its bridges, and none of them works. Ask your operator for a bridge link. Or, if you were never told to use only bridges, allow direct connections: on the page, or with 'driftwood bridge direct'."
	case s.Ways.Blocked && s.Camp.Members == 0 && !s.Mismatch && (s.CutOff || s.CanSend):
		return "This device reaches no relay, even through its bridges. Messages wait here. If other sites work, try another network, or ask your operator for a new bridge link."
	case s.Camp.AwaitsOwners:
		return "Mail from the camp waits, because this device is new or was restored. Connect it once, or wait for a courier's next trip."
	case s.Camp.AwaitsClocks:
		return "Mail for the camp waits until two clocks call the roster current. Check the date on this device and on those near it."
	case s.Ways.LoanRefused:
		return "The neighbour who lends a link has no more to lend to this device for now. Messages wait here. Shares are renewed at midnight UTC, or when the lender raises the limit."
	case s.CutOff && s.CanSend && s.Camp.Members == 0:
		return "This device may be cut off from the network. Messages wait here until they show as saved. Try another network."
	case s.Cause != "":
		return sentence(s.Cause)
	case s.HadStranger:
		return "A device that you never confirmed has had your name and your mail, and is now revoked. If it was not yours, tell your operator now. This warning ends after a week."
	case s.Ways.Unheeded:
		return "A key that this device does not know has told it to start or stop using only bridges, and it has not obeyed. Ask your operator, by another channel. If it was the operator, add the bridge link that you are given."
	case s.Damage.Other:
		return "This device's disk has damaged its store, and some mail may be lost. Check the outbox, and ask again for what you miss. The disk may be failing."
	case len(s.Damage.Inbox) > 0:
		return fmt.Sprintf("This device's disk has damaged %d of the messages in its inbox. The rest is sound, but the disk may be failing.", len(s.Damage.Inbox))
	case s.Restored:
		return "This device was restored from a backup, and lacks the mail that it has received since. Some of that may come again. If you did not restore it, someone has a copy: tell your operator."
	case left < expiryNotice:
		return fmt.Sprintf("This device's roster expires in %s, and then it cannot send. Stay connected to get a new one, or tell your operator.", roughly(left))
	case !s.Damage.At.IsZero():
		return "This device found damage in its store, and mended it. No mail was lost, but the disk may be failing."
	}
	return ""
}

func sentence(cause string) string {
	return strings.ToUpper(cause[:1]) + strings.TrimSuffix(cause[1:], ".") + "."
}

func roughly(d time.Duration) string {
	if d < 2*time.Hour {
		return fmt.Sprintf("under %d minutes", max(d/time.Minute, 1)+1)
	}
	return fmt.Sprintf("%d hours", d/time.Hour)
}
