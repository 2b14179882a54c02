package wire

// A Reason is why a relay turned something down.
type Reason uint8

const (
	None Reason = iota
	NotOwner
	Gap
	BadProof
	SenderQuota
	MailboxFull
	DiskFull
	Busy
	SenderRevoked
	RecipientRevoked
	EnrollerRetired
	BadCard
	CatchingUp
	TooOld
	Reasons // how many there are
)

var reasonTexts = [Reasons]string{
	NotOwner:         "the relay does not keep that mailbox under its roster",
	Gap:              "an earlier message has not reached the relay",
	BadProof:         "the message was damaged on its way",
	SenderQuota:      "this device has too much undelivered mail at the recipient's relays",
	MailboxFull:      "the recipient's mailbox is full",
	DiskFull:         "the relay's disk is full",
	Busy:             "the relay is overloaded",
	SenderRevoked:    "this device has been revoked or replaced",
	RecipientRevoked: "the recipient's device has been revoked or replaced",
	EnrollerRetired:  "the enroller of this device has been retired",
	BadCard:          "no enroller in the roster signed this device's card",
	CatchingUp:       "the recipient's relay is catching up, and does not yet know who is revoked",
	TooOld:           "the recipient's device, or one of its relays, is too old for a letter to many",
}

func (r Reason) String() string {
	if r >= Reasons {
		return "the relay gave a reason that this version does not know"
	}
	return reasonTexts[r]
}

func (r *Reason) code(c *Coder) { Int(c, r, 255) }
