package nearby

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"strings"
	"time"

	"tideline.example/driftwood/internal/protocol/camp"
)

// NameLife is the longest that a device keeps an instance name.
const NameLife = 15 * time.Minute

// Self is what a device's instance names are made from.
type Self struct {
	Name   string
	Camp   camp.Code
	Roles  camp.Roles
	Roster string // its ETag
}

var nameDigits = base32.StdEncoding.WithPadding(base32.NoPadding)

// NewInstance returns a DNS-SD instance name for the device at this address, unlike any before. It holds a
// camp's advert, or random bytes outside a camp, and then a tag for the roster.
func (s Self) NewInstance(address string) string {
	var advert camp.Advert
	rand.Read(advert[:])
	if !s.Camp.IsZero() {
		advert = s.Camp.Advertise(s.Camp.MarkedNonce(camp.Nonce(advert[:]), s.Name), s.Name, s.Roles, address)
	}
	return nameDigits.EncodeToString(append(advert[:], s.rosterTag(advert)...))
}

func (s Self) rosterTag(advert camp.Advert) []byte {
	sum := sha256.Sum256(append(advert[:], s.Roster...))
	return sum[:8]
}

// A Sighting is what an instance name tells of the device at an address.
type Sighting struct {
	camp.Member
	InCamp     bool
	SameRoster bool
}

// Read takes any instance name, since an app may have chosen its own.
func (s Self) Read(instance, address string) Sighting {
	seen := Sighting{Member: camp.Member{Address: address}}
	data, err := nameDigits.DecodeString(strings.ToUpper(instance))
	if err != nil || len(data) < len(seen.Advert) {
		return seen
	}
	seen.Advert = camp.Advert(data)
	seen.SameRoster = bytes.Equal(data[len(seen.Advert):], s.rosterTag(seen.Advert))
	if !s.Camp.IsZero() {
		seen.Roles, seen.InCamp = s.Camp.RolesOf(seen.Advert, address)
	}
	return seen
}

// Found is whom a device can dial.
type Found struct {
	Neighbours []string      // to swap rosters with now
	Members    []camp.Member // of its camp, the newest advert first
}
