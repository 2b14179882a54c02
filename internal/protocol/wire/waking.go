package wire

// MaxPushAddress is in bytes. Those of Windows are the longest, at about 500.
const MaxPushAddress = 1024

// Wake asks a home relay to post to a push service while the device's mail goes unanswered, or with no Address to stop.
// The relay answers with the Tag alone, once that is on its disk.
type Wake struct {
	Tag     uint64
	Address string
	Key     [32]byte // the private P-256 key that the service asks for (VAPID, RFC 8292), which is good for nothing else
}

func (f *Wake) Code(c *Coder) {
	c.Uint(&f.Tag)
	if c.String(&f.Address, MaxPushAddress); f.Address != "" {
		c.Fixed(f.Key[:])
	}
}
