package deal_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"math"
	"reflect"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	"tideline.example/driftwood/roster"
)

var (
	enroller = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	stranger = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32))
	network  = &roster.Roster{Network: "net", Enrollers: []roster.Key{roster.KeyOf(enroller)}}
	usual    = deal.Deal{Serial: 7, Bridges: []string{"https://a.example/one", "https://b.example:8443/two"}}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sealTo(device *card.Identity, d deal.Deal, networkName string, signer ed25519.PrivateKey) *deal.Sealed {
	return must(d.Seal(networkName, signer, card.Issue("net", enroller, device.Public(), 1), [32]byte{9}))
}

func TestADealComesThroughAMessenger(t *testing.T) {
	ana := must(card.NewIdentity("ana", rand.Reader))
	largest := deal.Deal{Serial: math.MaxUint64, Only: true}
	for _, letter := range []string{"a", "b", "c"} {
		largest.Bridges = append(largest.Bridges, "https://x/"+strings.Repeat(letter, deal.MaxBridgeBytes-10))
	}
	for _, d := range []deal.Deal{usual, largest} {
		link := sealTo(ana, d, "net", enroller).Link()
		quoted := "Here you are: " + strings.ToLower(link[:70]) + "\r\n> " + strings.ReplaceAll(link[70:], "O", "0") + ". Take care"
		got, signer, err := must(deal.ParseLink(quoted)).Open(ana, network)
		if err != nil || !reflect.DeepEqual(got, d) || signer != roster.KeyOf(enroller) {
			t.Errorf("got %v by %v (%v), want %v", got, signer, err, d)
		}
	}
}

func TestADamagedOrForeignDealIsRefused(t *testing.T) {
	ana, formerPhone := must(card.NewIdentity("ana", rand.Reader)), must(card.NewIdentity("ana", rand.Reader))
	link := sealTo(ana, usual, "net", enroller).Link()
	for name, c := range map[string]struct {
		link string
		want error
	}{
		"cut short":       {link[:len(link)-20], deal.ErrDamaged},
		"a letter lost":   {link[:100] + link[101:], deal.ErrDamaged},
		"another phone's": {sealTo(formerPhone, usual, "net", enroller).Link(), deal.ErrForeign},
		"another signer":  {sealTo(ana, usual, "net", stranger).Link(), deal.ErrSigner},
		"another network": {sealTo(ana, usual, "other", enroller).Link(), deal.ErrSigner},
	} {
		sealed, err := deal.ParseLink(c.link)
		if err == nil {
			_, _, err = sealed.Open(ana, network)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestOnlyItsInvitationOpensAnInviteesDeal(t *testing.T) {
	sealed := must(usual.SealToInvitation("net", enroller, "ana", []byte("secret"), [32]byte{9}))
	if got, _, err := sealed.Open(must(deal.Invitee("ana", []byte("secret"))), network); err != nil || !reflect.DeepEqual(got, usual) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := sealed.Unseal(must(deal.Invitee("ana", []byte("another")))); !errors.Is(err, deal.ErrForeign) {
		t.Errorf("with another invitation: %v", err)
	}
}

func TestAnUnusableDealIsRefusedWithoutItsPath(t *testing.T) {
	for _, bridges := range [][]string{
		nil,
		{"http://a.example/hidden"},
		{"https://a.example/"},
		{"https://a.example/hidden?x"},
		{"https://me@a.example/hidden"},
		{"https://a.example/hidden path"},
		{"https://a.example/hidden", "https://a.example/hidden"},
		{"https://a/hidden", "https://b/hidden", "https://c/hidden", "https://d/hidden"},
	} {
		d := deal.Deal{Only: true, Bridges: bridges}
		if err := d.Check(); err == nil || strings.Contains(err.Error(), "hidden") {
			t.Errorf("%q: %v", bridges, err)
		}
	}
}

func TestARetiredEnrollerDealsNoMore(t *testing.T) {
	ana := must(card.NewIdentity("ana", rand.Reader))
	later := &roster.Roster{Network: "net", Enrollers: []roster.Key{roster.KeyOf(stranger)}, RetiredEnrollers: network.Enrollers}
	if _, _, err := sealTo(ana, usual, "net", enroller).Open(ana, later); err != deal.ErrSigner {
		t.Errorf("its deal gave %v", err)
	}
}

func TestDirectNeedsItsOwnSignatureAndAlwaysFits(t *testing.T) {
	ana := must(card.NewIdentity("ana", rand.Reader))
	direct := deal.Deal{Serial: math.MaxUint64, Direct: true}
	for _, letter := range []string{"a", "b", "c"} {
		direct.Bridges = append(direct.Bridges, "https://x/"+strings.Repeat(letter, deal.MaxBridgeBytes-10))
	}
	if got, _, err := sealTo(ana, direct, "net", enroller).Open(ana, network); err != nil || !got.Direct || len(got.Bridges) < 2 {
		t.Errorf("got %v (%v)", got, err)
	}
	forged := must(sealTo(ana, usual, "net", enroller).Unseal(ana))
	forged.Direct, forged.DirectSig = true, forged.Sig
	if _, err := forged.Signer(network, ana); err == nil {
		t.Error("a deal was made direct without its enroller")
	}
}

// An office's device reads a link for each person of the fleet.
func TestReadingALinkIsCheap(t *testing.T) {
	link := sealTo(must(card.NewIdentity("ana", rand.Reader)), usual, "net", enroller).Link()
	if made := testing.AllocsPerRun(20, func() { must(deal.ParseLink(link)) }); made > 100 {
		t.Errorf("it made %.0f allocations", made)
	}
}
