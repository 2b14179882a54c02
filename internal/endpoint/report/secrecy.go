package report

import "time"

// Secrecy says which ways a conversation has forward secrecy. A message that has it cannot be opened from a recording
// once it is delivered and deleted, even with both phones. In a team it must hold for every other member.
type Secrecy struct {
	Sending   bool `json:"sending"`   // the next message that this device sends will have it
	Receiving bool `json:"receiving"` // the last one that came had it

	// Asked says that sending waits for the other phone's grant. Otherwise it waits for a second message to be delivered.
	Asked bool `json:"asked,omitempty"`
	// NotBefore, if it is set, is when receiving can be protected at the earliest, since this device was upgraded or emptied.
	NotBefore time.Time `json:"not_before,omitzero"`
	// Unchecked follows a look for new keys that two relays have not answered. A phone may then have been replaced.
	Unchecked bool `json:"unchecked,omitempty"`
}
