package mobile

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/internal/protocol/nameplate"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// nameTheDirectory has the desk tell a device which address to ask.
func nameTheDirectory(t *testing.T, n *dt.Network, c *card.Card) {
	network := n.Bundle.Roster.Network
	contents := nameplate.Contents{Plate: nameplate.Sign(network, n.Enroller, c.Name, "", time.Now().Truncate(time.Second)), Directory: "directory", HasDirectory: true}
	record := card.Reissue(network, n.Enroller, dt.Must(contents.Record(c, [32]byte(contents.Plate.Sig[:]))), 0)
	dt.Check(ops.Client{Key: n.Enroller, Patience: dt.Patience}.PublishCards(dt.Context(t), n.Bundle, []*card.Card{record}))
}

func TestAPhoneFindsAColleagueOnceItsDeskHasNamedADirectory(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal")
	join := func(name string) (dir string, c *card.Card) {
		dir = t.TempDir()
		pass := n.Enrol(dt.Must(card.ParseRequest(dt.Must(device.Init(dir, name)))))[0]
		dt.Check(device.Join(dir, pass.Bytes(), n.Bundle.Fingerprint()))
		return dir, pass.Card
	}
	herDir, herCard := join("amina")
	amina := dt.Must(Open(herDir, ""))
	defer amina.Close()
	if _, err := amina.FindColleagues("nurse"); !errors.Is(err, device.ErrNoDirectory) {
		t.Errorf("with no directory the error is %v", err)
	}

	itsDir, itsCard := join("directory")
	directory := dt.Open(t, itsDir, device.Options{})
	nameTheDirectory(t, n, itsCard)
	nameTheDirectory(t, n, herCard)
	eventually(t, "both know the directory", func() bool {
		return dt.Must(amina.Status()).Directory == "directory" && dt.Must(directory.Status()).Directory == "directory"
	})
	network, now := n.Bundle.Roster.Network, time.Now().Truncate(time.Second)
	entry := listing.Entry{Name: "bilal", Plate: nameplate.Plate{Text: "Bilal Haddad", Signed: now}, Job: "Nurse", Station: "Goma"}
	entry.Sign(network, n.Enroller)
	list := listing.List{Signed: now, Entries: []listing.Entry{entry}}
	dt.Must(directory.StaffDirectory().Load(dt.Context(t), list.File(network, n.Enroller)))

	found := dt.Must(amina.FindColleagues("nurse"))
	if found.Len() != 1 || *found.At(0) != (Colleague{"bilal", "Bilal Haddad", "Nurse", "Goma"}) {
		t.Errorf("she finds %d, and first %+v", found.Len(), found.At(0))
	}
}

func TestThoseWhoAreFoundKeepTheirOrder(t *testing.T) {
	list := colleagueList(device.Found{More: true, Colleagues: []device.Colleague{{Name: "ali", Job: "Nurse"}, {Name: "bo"}}})
	if !list.More || list.Len() != 2 || list.At(0).Job != "Nurse" || list.At(1).Name != "bo" || list.At(2) != nil {
		t.Errorf("the list is %+v", list)
	}
}
