package timers

import (
	"time"

	"tideline.example/driftwood/internal/protocol/pace"
)

// Links between the members of a camp.
const (
	// MemberAnswer is how long a member may take over its introduction, or to say the time.
	MemberAnswer = 10 * time.Second
	// MemberKeepAlive is how often a member is asked the time, for as long as its link is wanted.
	MemberKeepAlive = 10 * time.Second
	// MemberIdle is how long a link that neither end wants stays open, for the next message of a conversation.
	MemberIdle = time.Minute
	// CardRecheck is how often a device that has relays asks them about a member with which it trades mail.
	CardRecheck = 30 * time.Second
	// MemberRecheck is the same for a member to which it only lends, or whose pouch it carries.
	MemberRecheck = time.Hour
	// RecheckPatience, and two retry timeouts, is how long that member waits for their answer.
	RecheckPatience = time.Second
)

// MemberRedial spaces out the dials to an advert that fails. A member that wakes has a new one, which is dialled at once.
var MemberRedial = pace.Policy{Brisk: 4 * time.Second, Longest: time.Minute}
