package camp

import (
	"crypto/hmac"
	"crypto/subtle"
	"slices"
)

// Roles are what a member does for the others.
type Roles uint8

const (
	Lender  Roles = 1 << iota // shares its uplink
	Courier                   // carries pouches

	allRoles = Lender | Courier
)

// A Nonce makes an advert unlike all the device's others.
type Nonce [14]byte

const tagSize = 8

// An Advert is what a member tells the local network: a nonce, a tag for its name, and a tag for its roles
// and its address. Without the code it cannot be told from random bytes.
type Advert [len(Nonce{}) + 2*tagSize]byte

// A Member is a device of the camp, as discovery saw it. Whoever has the code can advertise any name and
// role, so this says only where to dial.
type Member struct {
	Address string // host:port
	Advert  Advert
	Roles   Roles
}

// Advertise makes the advert of a device that listens at address. An outsider cannot repeat it from another.
func (c Code) Advertise(nonce Nonce, name string, roles Roles, address string) Advert {
	named := slices.Concat(nonce[:], c.nameTag(nonce, name))
	return Advert(append(named, c.rolesTag(named, roles, address)...))
}

// Names reports whether the advert is for this name.
func (c Code) Names(a Advert, name string) bool {
	return hmac.Equal(a[len(Nonce{}):][:tagSize], c.nameTag(Nonce(a[:]), name))
}

// RolesOf reads an advert's roles, if a member made it for this address.
func (c Code) RolesOf(a Advert, address string) (roles Roles, ok bool) {
	named, tag := a[:len(a)-tagSize], a[len(a)-tagSize:]
	for roles := range allRoles + 1 {
		if hmac.Equal(tag, c.rolesTag(named, roles, address)) {
			return roles, true
		}
	}
	return 0, false
}

func (c Code) nameTag(nonce Nonce, name string) []byte {
	return c.mac("name", nonce[:], []byte(name))[:tagSize]
}

func (c Code) rolesTag(named []byte, roles Roles, address string) []byte {
	return c.mac("roles", named, []byte{byte(roles)}, []byte(address))[:tagSize]
}

// A Mark is the same in all of one member's adverts. Only the code shows it, so an outsider cannot tell which belong together.
type Mark [6]byte

// MarkedNonce hides a name's mark in the end of a random nonce.
func (c Code) MarkedNonce(random Nonce, name string) Nonce {
	drawn := len(random) - len(Mark{})
	subtle.XORBytes(random[drawn:], c.mac("mark", []byte(name))[:len(Mark{})], c.mac("mask", random[:drawn]))
	return random
}

// MarkOf is random for an advert of release 3.0.0.
func (c Code) MarkOf(a Advert) (mark Mark) {
	drawn := len(Nonce{}) - len(mark)
	subtle.XORBytes(mark[:], a[drawn:len(Nonce{})], c.mac("mask", a[:drawn]))
	return mark
}
