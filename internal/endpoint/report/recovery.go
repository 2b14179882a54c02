package report

import "errors"

// Recovered counts the messages that relays had kept for a former phone of the device's name, and that the device lacked.
type Recovered struct {
	Taken       int  `json:"taken"`       // into the inbox
	Unopened    int  `json:"unopened"`    // the backup lacks the key
	Incomplete  int  `json:"incomplete"`  // the relays lack part of the long text
	Unconfirmed int  `json:"unconfirmed"` // only one relay has it, so it may be a replay, and is not taken
	Unsure      bool `json:"unsure"`      // relays that are out of reach may have more
}

// Errors of a recovery.
var (
	ErrNotFormer  = errors.New("this is not the backup of a phone that had this device's name before. If it is that of another of your devices, have a device added under that one's name, and recover there")
	ErrRecovering = errors.New("this device is already recovering a former phone's mail")
	ErrUnfinished = errors.New("the relays have not given all of the former phone's mail: try again when the device is connected, and its relays are upgraded")
)
