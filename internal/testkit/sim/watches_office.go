package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/roster"
	"tideline.example/driftwood/roster/rostertest"
)

// These are the operator's acts in Watches, and those of a thief of the root.

const spareDesk, thiefsDesk = "north", "rescue"

// A theft lasts until the root is succeeded.
type theft struct {
	key  ed25519.PrivateKey
	seat *Device
}

// anyDesks draws two of the true duty addresses.
func (w *watches) anyDesks() []string {
	all := append(slices.Clone(w.desks), spareDesk)
	first := w.IntN(len(all))
	return []string{all[first], all[(first+1+w.IntN(len(all)-1))%len(all)]}
}

// readdress gives all of someone's devices other duty addresses.
func (w *watches) readdress() {
	of, desks := w.callers[w.IntN(len(w.callers))].Address(), w.anyDesks()[:1+w.IntN(2)]
	if w.theft != nil {
		return // his profiles are dated ahead
	}
	w.Run(time.Second) // a profile is dated in whole seconds
	w.Logf("%s is given %v", of, desks)
	for _, d := range w.DevicesOf(of) {
		w.giveDesks(d, desks)
	}
}

// closeDesk revokes every device of an address.
func (w *watches) closeDesk() {
	of := w.anyDesks()[0]
	for _, d := range w.DevicesOf(of) {
		w.PublishCards(d.Revoke())
		d.Destroy()
	}
	w.orphaned[of] = true
}

// changeEnroller drops the enroller, at once or after retiring it. The next one signs every card again, and perhaps no profile.
func (w *watches) changeEnroller() {
	if w.theft != nil {
		return
	}
	retires, hadProfile := w.OneIn(2), make(map[*Device]bool)
	for _, d := range w.callers {
		hadProfile[d] = d.Up() && slices.Equal(d.Status().Duty, w.desksOf[d.Identity.Name])
	}
	old := roster.KeyOf(w.ChangeEnroller(retires))
	w.Publish()
	w.Run(w.Between(time.Second, 2*time.Minute))
	var adopted []*card.Card
	for _, c := range w.Published {
		if c.Enroller == [4]byte(old[:]) && c.Terms().Nameplate == nil {
			adopted = append(adopted, card.Reissue(NetworkName, w.Enroller, c, c.Serial))
		}
	}
	for _, d := range w.Devices {
		d.Card = card.Reissue(NetworkName, w.Enroller, d.Card, d.Card.Serial)
	}
	w.PublishCards(adopted...)
	for _, d := range w.callers {
		// No device can keep a profile that it has never had, or that a restore may yet take from it.
		if w.OneIn(2) || !hadProfile[d] || w.backups[d].Disk != nil {
			w.giveDesks(d, w.desksOf[d.Identity.Name])
		}
	}
	w.Run(5 * time.Second)
	if retires {
		w.Sign(func(r *roster.Roster) { r.RetiredEnrollers = nil })
		w.disownedSome = true
		w.Publish()
		return
	}
	for _, of := range append(slices.Clone(w.desks), spareDesk) {
		w.orphaned[of] = true
	}
}

// stealRoot has a thief list an enroller of his own, open a duty address, and give it to somebody in a profile that is dated far ahead.
func (w *watches) stealRoot() {
	if w.theft != nil || w.Bearers[thiefsDesk] != nil {
		return
	}
	w.Logf("the root is stolen")
	honest, victim := w.Enroller, w.callers[w.IntN(len(w.callers))]
	w.theft = &theft{key: rostertest.NewKey(w.Network)}
	w.Sign(func(r *roster.Roster) { r.Enrollers = append(r.Enrollers, roster.KeyOf(w.theft.key)) })
	w.Publish()
	w.Run(5 * time.Second)
	w.Enroller = w.theft.key
	w.theft.seat = w.AddDuty(thiefsDesk, 1)[0]
	w.GiveDutyAt(w.Time().Add(24*time.Hour), victim, thiefsDesk)
	w.Enroller = honest
}

// succeed ends a theft. The operator signs nothing else.
func (w *watches) succeed() {
	if w.theft == nil {
		return
	}
	w.Logf("the root is succeeded")
	w.Root.Succeed()
	w.Sign(func(r *roster.Roster) { r.Enrollers = []roster.Key{roster.KeyOf(w.Enroller)} })
	w.Publish()
	w.theft.seat.Revoked, w.disownedSome, w.orphaned[thiefsDesk] = true, true, true
	w.theft.seat.Destroy()
	w.theft = nil
}
