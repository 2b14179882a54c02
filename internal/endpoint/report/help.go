package report

import (
	"errors"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
)

// ErrCallStands refuses to cancel what the device would only say again.
var ErrCallStands = errors.New("a call for help cannot be cancelled, nor can a word on one: it stands until a dispatcher closes it")

// A HelpState is how far a call for help has come.
type HelpState uint8

const (
	HelpNotSent   HelpState = iota // nobody may have it
	HelpSaved                      // the relays have it
	HelpDelivered                  // a dispatcher's device has it, and no dispatcher has taken it
	HelpTaken
	HelpClosed
)

func (s HelpState) String() string {
	return [...]string{"not_sent", "saved", "delivered", "taken", "closed"}[s]
}

// A HelpHindrance is something known that keeps the user's call from every dispatcher. It is empty if there is none.
type HelpHindrance string

const (
	HelpNoDuty       HelpHindrance = "no_duty"       // the device has no duty address
	HelpNoDispatcher HelpHindrance = "no_dispatcher" // none of the call's addresses has a working device
	HelpExpired      HelpHindrance = "expired"       // the roster has
	HelpRevoked      HelpHindrance = "revoked"       // this device is
)

// A HelpCall is one device's latest call for help. Its times are by this device's clock.
type HelpCall struct {
	ID       string // changes whenever she adds to it, or calls again
	From     string
	Device   string
	DeskName string
	Mine     bool // the user has called, on this device or another
	Revoked  bool // the device that has called is
	To       []string
	Withheld []string // those of To that get her words and her place only once she calls again
	Text     string   // all that she has said, line after line
	Location *label.Location
	Since    time.Time // when she called
	Updated  time.Time // when she last added to it, or called again

	Hindrance HelpHindrance // at the device that has called
	PutAway   bool          // it is closed, and this device's user has read that

	State   HelpState
	Ringing bool // at this device, which is a dispatcher's
	Alerts  int  // changes whenever a dispatcher should look again

	// Once it is taken or closed:
	By, ByName string // the dispatcher's device, and what the desk calls that
	Reply      string
	At         time.Time
}
