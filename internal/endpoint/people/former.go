package people

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A thief of an enroller could add a device, take her mail, and revoke it again before she has seen the warning of a new one.
// So the relays also name the keys that have lost a slot of hers, and she is told of any that she has never confirmed.

const (
	// strangerNotice is for how long.
	strangerNotice = 7 * 24 * time.Hour
	mostAccounted  = 8 * wire.MostFormer
)

// former is the device's one row about that.
type former struct {
	accounted []wire.KeyID // the keys of her other devices that need no warning, or have had it; the latest last
	isBegun   bool         // and they include those that were gone before this device joined
	foundMs   int64        // when it last found another, by its own clock
}

func (f *former) Code(c *wire.Coder) {
	wire.List(c, &f.accounted, mostAccounted, func(id *wire.KeyID, c *wire.Coder) { c.Fixed(id[:]) })
	c.Flags(&f.isBegun)
	c.Count(&f.foundMs)
}

var formerKey = []byte{rows.RoundTable, 1}

// account reports whether a key is news.
func (f *former) account(key wire.KeyID) (isNews bool) {
	if isNews = !slices.Contains(f.accounted, key); isNews {
		f.accounted = append(f.accounted[max(len(f.accounted)+1-mostAccounted, 0):], key)
	}
	return isNews
}

// NoteConfirmed follows anything after which one of the user's devices may no longer be shown as new.
func (s *Set) NoteConfirmed() {
	p, changed := s.find(s.Own()), false
	for n := 1; p != nil && n <= address.Slots; n++ {
		key := p.slots[n-1].key
		if contact, _ := s.Cards.Contact(address.Name(p.address, n)); key != (wire.KeyID{}) && !contact.KeyChanged {
			changed = s.former.account(key) || changed
		}
	}
	if changed && s.hasRoom() {
		record.Put(s.env.Store, formerKey, &s.former)
	}
}

// hearFormer takes two relays' word on those keys.
func (s *Set) hearFormer(keys []wire.KeyID) {
	f, found := &s.former, false
	if f.isBegun && len(keys) == 0 || !s.hasRoom() {
		return
	}
	s.NoteConfirmed()
	for _, key := range keys {
		found = key != s.env.Identity.KeyID() && f.account(key) || found
	}
	if f.isBegun && !found {
		return
	}
	if f.isBegun || found && s.isFirstOfHerName() {
		f.foundMs = s.nowMs()
		s.env.Log.Warn("a device that was never confirmed has had this name, and is revoked")
		s.Changed(s.Own())
	}
	f.isBegun = true
	record.Put(s.env.Store, formerKey, f)
	s.env.Store.Sync(func() {})
}

// HadStranger reports whether the device has lately found that one which the user never confirmed has had her mail.
func (s *Set) HadStranger() bool {
	return s.former.foundMs != 0 && (time.Duration(s.nowMs()-s.former.foundMs)*time.Millisecond).Abs() < strangerNotice
}
