package chat_test

import (
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/deal"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestThePageTakesABridgeLinkAndSaysWhenNoBridgeWorks(t *testing.T) {
	t.Parallel()
	n, dir := dt.New(t, 1), t.TempDir()
	pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, "amina")))))[0]
	dt.Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
	silent := n.Bundle.Roster.Cells[0].Relays[0].Addresses[0] // no relay has been started
	dealt := deal.Deal{Serial: 1, Only: true, Bridges: []string{"https://" + silent + "/secret"}}
	link := dt.Must(dealt.Seal(n.Bundle.Roster.Network, n.Enroller, pass.Card, [32]byte{1})).Link()

	p := open(t, dt.Open(t, dir, device.Options{}), phone)
	p.click("nav button", "Settings")
	p.choose("Add a bridge link")
	submit := func(text string) {
		p.until(`!!document.getElementById("bridge-link")`)
		p.run(`{ const field = document.getElementById("bridge-link"); field.value = %s; field.form.requestSubmit(); }`, text)
	}
	submit(link[:200])
	p.shows("dialog .problem", "cut short")
	submit(link)
	p.shows("#banner", "even through its bridges")
	p.shows("#banner button", "Add a bridge link")
}
