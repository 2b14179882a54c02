package timers

import "time"

// Pouches.
const (
	// BeforePouches is how long a device goes without two home relays before it looks for a courier.
	BeforePouches = 5 * time.Second
	// PouchLook is how often a device beside a courier looks for news to pack, and a courier for pouches to post.
	PouchLook = time.Second
	// SlowestPacking is the longest that news waits for a new pouch, when many have had no reply.
	SlowestPacking = time.Minute
	// PouchRenewal is when a pouch is made again though nothing has changed, since a courier drops old ones.
	PouchRenewal = 24 * time.Hour
	// PouchLife is how long a courier keeps a pouch that has no replies.
	PouchLife = 7 * 24 * time.Hour
	// NoReply is when a device warns that its pouches have had none.
	NoReply = 36 * time.Hour

	// Repost is how often a courier gives a relay the same pouch, for a newer reply.
	Repost = 10 * time.Minute
	// NextPouch is how soon a courier that stays online posts a member's next pouch.
	NextPouch = time.Minute
	// PostBusy and PostFailed are the waits after a relay had no room, and after it could not be reached.
	PostBusy   = 3 * time.Second
	PostFailed = 30 * time.Second
	// PostDial and PostSilence are how long a relay may take to accept a courier's call, and then say nothing.
	PostDial    = 10 * time.Second
	PostSilence = 30 * time.Second

	// SwapPause is how long a swap waits for a link, or for the members' next pouches.
	SwapPause = 5 * time.Second
	// SwapBridges is how long it waits for a link while the device has bridges left to try.
	SwapBridges = time.Minute
	// SwapPatience is how long it waits without progress for relays, or for the inbox.
	SwapPatience = time.Minute
)
