package endpoint_test

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"encoding/binary"
	"testing"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/sim"
)

// sendAsRelease2 lays a list out byte for byte as that release did.
func (w *crew) sendAsRelease2(to *sim.Device, version uint64, farewell byte, members ...*sim.Device) {
	id, _ := team.ParseID(w.id)
	ref := team.Ref{ID: id, Serial: 1, Version: version}
	list := append(wire.Marshal(nil, &ref), farewell, byte(len(members)))
	for _, d := range members {
		list = append(append(append(list, byte(len(d.Identity.Name))), d.Identity.Name...), 0)
	}
	list = append(list, ed25519.Sign(w.manager.Identity.Key, append([]byte("driftwood team 1\x00"+sim.NetworkName+"\x00"), list...))...)
	list = append(binary.AppendUvarint(list, uint64(len(w.manager.Card.Bytes()))), w.manager.Card.Bytes()...)
	var packed bytes.Buffer
	deflater, _ := flate.NewWriter(&packed, flate.BestCompression)
	deflater.Write(list)
	deflater.Close()
	w.inject(w.manager, to, packed.Bytes(), label.TeamField(label.TeamNews, ref))
}

func TestWaitingListsOfRelease2CountInTheOrderOfTheirVersions(t *testing.T) {
	w := startCrew(t)
	w.id = "south@" + w.manager.Identity.Name
	w.sendAsRelease2(w.a, 10, 0, w.a, w.b, w.c)
	w.sendAsRelease2(w.a, 30, 0, w.a, w.b)
	w.sendAsRelease2(w.a, 20, 0, w.a, w.b, w.c, w.outsider)
	w.sendAsRelease2(w.a, 25, 1, w.a)
	if got := w.team(w.a); len(got.Members) != 2 || !w.lists(w.a, w.b) || len(got.Managers) != 1 {
		t.Errorf("the team is %+v", got)
	}
	w.sendAsRelease2(w.a, 40, 1, w.a)
	if got := w.team(w.a); got.State != report.Removed {
		t.Errorf("after a farewell the team is %+v", got)
	}
	w.sendAsRelease2(w.a, 50, 0, w.a)
	if !w.lists(w.a, w.a) {
		t.Error("a later list did not bring her back")
	}
}
