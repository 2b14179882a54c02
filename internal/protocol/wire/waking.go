package wire

import "time"

// MaxPushAddress is in bytes. Those of Windows are the longest, at about 500.
const MaxPushAddress = 1024

// Wake asks a home relay to post to a push service while the device's mail goes unanswered, or with no Address to stop.
// The relay answers with the Tag alone, once that is on its disk.
type Wake struct {
	Tag     uint64
	Address string
	Key     [32]byte // the private P-256 key that the service asks for (VAPID, RFC 8292), which is good for nothing else

	// The device signs its wish, so that relays can hand it on, and none can make one up.
	Made time.Time
	Sig  Signature

	// Rejected, in an answer, says that the push service has ended or refused this subscription.
	Rejected bool
}

func (f *Wake) Code(c *Coder) {
	if f.CodeWish(c); c.More() && (c.reading || f.Rejected) {
		c.Flags(&f.Rejected)
	}
}

// CodeWish leaves out what only an answer has, so other fields may follow it.
func (f *Wake) CodeWish(c *Coder) {
	c.Uint(&f.Tag)
	if c.String(&f.Address, MaxPushAddress); f.Address != "" {
		c.Fixed(f.Key[:])
		c.Time(&f.Made)
		c.Fixed(f.Sig[:])
	}
}

// SignedText is what the named device signs.
func (f Wake) SignedText(name string) []byte {
	f.Tag, f.Sig = 0, Signature{}
	return Marshal([]byte("driftwood/5 wake\x00"), &HandedWake{Name: name, Wish: f})
}

// HandedWake gives a device's wish to an owner that the device may not have met, since its app may stay closed through a burn
// or a move. The owner answers with the Name and the wish's Tag alone, once it has that wish on its disk or has no use for it.
type HandedWake struct {
	Name   string
	Device KeyID
	Wish   Wake
}

func (f *HandedWake) Code(c *Coder) {
	c.String(&f.Name, maxName)
	c.Fixed(f.Device[:])
	f.Wish.Code(c)
}
