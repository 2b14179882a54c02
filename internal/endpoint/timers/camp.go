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
	// CardRecheck is how often a device that has relays asks them about a member that writes to it nearby.
	CardRecheck = time.Hour
)

// MemberRedial spaces out the dials to an advert that fails. A member that wakes has a new one, which is dialled at once.
var MemberRedial = pace.Policy{Brisk: 4 * time.Second, Longest: time.Minute}
