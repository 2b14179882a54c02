package devicetest

import (
	"path/filepath"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	"tideline.example/driftwood/internal/protocol/nameplate"
)

// FolderAs is Folder for a further device, or a dispatcher's. It also returns the card.
func (n *Network) FolderAs(name string, role card.Role) (string, *card.Card) {
	dir := filepath.Join(n.dir, "devices", name)
	request := Must(card.ParseRequest(Must(device.Init(dir, name))))
	draft := Must(holder.Read(name, nil, n.Bundle.Roster).Enrol(request, holder.Leave{Role: role}, time.Now()))[0]
	pass := card.Pass{Card: n.publishRecord(draft), Bundle: n.Bundle}
	Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
	return dir, pass.Card
}

// Describe gives a device its display name and its duty addresses as of some time, as a desk would.
func (n *Network) Describe(to *card.Card, at time.Time, displayName string, duty ...string) {
	plate := nameplate.Sign(n.Bundle.Roster.Network, n.Enroller, to.Name, displayName, at.Truncate(time.Second))
	contents := nameplate.Contents{Plate: plate, Profile: nameplate.Profile{Duty: duty}, HasProfile: true}
	n.publishRecord(Must(contents.Record(to, [32]byte(plate.Sig[:]))))
}

func (n *Network) publishRecord(draft *card.Card) *card.Card {
	signed := card.Reissue(n.Bundle.Roster.Network, n.Enroller, draft, draft.Serial)
	Check(ops.Client{Key: n.Enroller, Patience: Patience}.PublishCards(Context(n.t), n.Bundle, []*card.Card{signed}))
	return signed
}
