package report

import (
	"errors"
	"time"
)

// Errors about unsent messages.
var (
	ErrNoUnsent     = errors.New("there is no such unsent message: it has been sent or deleted")
	ErrFilesMissing = errors.New("the device does not have all of that message's files")
	ErrTextLost     = errors.New("this device's disk lacks the message's text: if files of mail.bulk are missing, put them back")
	ErrMayHaveLeft  = errors.New("this device was restored, copied or repaired, so the message may have been sent already")
)

// An Unsent is a message that its user has finished and the device has not taken into its outbox. It
// leaves only when it is sent by a call that names it.
type Unsent struct {
	Text    string
	Terms   Terms // its Key names it, and is the one that it goes under
	Unkept  int   // how many of its files the device has yet to be given
	Written time.Time
	Refusal string // why the last try to send it failed; empty if none has

	TextLost bool // so it cannot be sent
	Started  bool // the device has been told to send it, and has not finished
}
