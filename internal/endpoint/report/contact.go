package report

import "errors"

// A Contact is a name that this device has written to, heard from or looked up, or is in an accepted
// team with.
type Contact struct {
	Name        string
	DisplayName string   // the desk's, or else one that an accepted team gives
	DeskName    string   // the same if the desk signed it, and otherwise empty
	Teams       []string // the ids of those that it is in; must not be changed
	Key         string   // the id of its device's key, as that device's Status has it; empty if none is known
	// KeyChanged says that the name has passed to another device, and that the user has not
	// confirmed its key. That is mostly a new phone, but a stolen enroller can do it too.
	KeyChanged bool
	// Devices lists the live ones, if she has had several. Key is then that of the first that is New, or else of the first.
	Devices []PersonsDevice
}

// ErrOtherKey reports a key that is not the one that holds a name.
var ErrOtherKey = errors.New("that is not the key that holds this name: check it again, and if it still differs, tell your operator")
