package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/address"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
)

// Address is the one that the device belongs to.
func (d *Device) Address() string { return address.Of(d.Card) }

// DevicesOf lists an address's devices that have not been revoked.
func (n *Network) DevicesOf(of string) []*Device {
	return slices.DeleteFunc(slices.Clone(n.Devices), func(d *Device) bool { return d.Revoked || d.Address() != of })
}

// AddDevice gives an address another device as a desk would, and publishes its card. The caller starts it. It is Unwatched.
func (n *Network) AddDevice(of string) *Device {
	slot := 1
	for n.Bearers[address.Name(of, slot)] != nil && !n.Bearers[address.Name(of, slot)].Revoked {
		slot++
	}
	name, role := address.Name(of, slot), card.Role{}
	if first := n.Bearers[of]; first != nil {
		role.Duty = first.Card.Terms().Role.Duty
	}
	if slot > 1 {
		role = holder.Further(role.Duty)
	}
	return n.EnrolAs(name, role)
}

// EnrolAs gives a name that has no device to a new one, and publishes its card.
func (n *Network) EnrolAs(name string, role card.Role) *Device {
	var records []*card.Card
	for _, c := range n.Published {
		if c.Name == name {
			records = append(records, c)
		}
	}
	known := holder.Read(name, records, n.Bundle.Roster)
	d := n.NewDevice(name, holder.After(known.Serial))
	drafts, err := known.Enrol(d.Identity.Public(), holder.Leave{Replace: true, Role: role}, n.Time())
	n.Must(err)
	d.Card, d.Unwatched = card.Reissue(NetworkName, n.Enroller, drafts[0], drafts[0].Serial), true
	n.Logf("%s is enrolled", d)
	n.PublishCards(d.Card)
	return d
}

// AddDuty enrols and starts a duty address's seats.
func (n *Network) AddDuty(of string, count int) (seats []*Device) {
	seats = append(seats, n.EnrolAs(of, card.Role{Duty: true}))
	for len(seats) < count {
		seats = append(seats, n.AddDevice(of))
	}
	n.Run(time.Second)
	for _, seat := range seats {
		seat.Start()
	}
	return seats
}

// GiveDuty publishes a device's profile, as a desk would.
func (n *Network) GiveDuty(d *Device, addresses ...string) { n.GiveDutyAt(n.Time(), d, addresses...) }

// GiveDutyAt is GiveDuty by a desk whose clock shows some time.
func (n *Network) GiveDutyAt(at time.Time, d *Device, addresses ...string) {
	plate := nameplate.Sign(NetworkName, n.Enroller, d.Identity.Name, "", at.Truncate(time.Second))
	contents := nameplate.Contents{Plate: plate, Profile: nameplate.Profile{Duty: addresses}, HasProfile: true}
	draft, err := contents.Record(d.Card, [32]byte(plate.Sig[:]))
	n.Must(err)
	n.PublishCards(card.Reissue(NetworkName, n.Enroller, draft, 0))
}
