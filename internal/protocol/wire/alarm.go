package wire

import "time"

// Alarm takes a call for help, or a word on one, past all other mail. It goes from the sender to the recipient's owners, and
// from each of those to the recipient. It has no answer: the message follows as a letter too, and the ack of that ends both.
//
// Letter is one more sealing of that message, which names no other. It is signed as an alarm, so nobody can pass it off as mail.
type Alarm struct {
	Letter Letter
	Tags   Tags   // for the owners
	Card   []byte // the sender's, which only relays add
}

func (f *Alarm) Code(c *Coder) {
	f.Letter.Code(c)
	f.Tags.code(c)
	c.Bytes(&f.Card)
}

const (
	// AlarmLife is how long after its date an alarm may still ring.
	AlarmLife = 24 * time.Hour
	// An owner takes AlarmsAtOnce from one key for another, and then one in each AlarmGap.
	AlarmsAtOnce = 8
	AlarmGap     = 20 * time.Second
)
