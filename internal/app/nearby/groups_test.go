package nearby

import (
	"errors"
	"net"
	"net/netip"
	"testing"

	"tideline.example/driftwood/internal/protocol/camp"
)

func TestMembershipsFollowAnAdapterThatIsPluggedInManyTimes(t *testing.T) {
	const allowed = 20
	joined := make(map[int]bool)
	m := memberships{held: make(map[int]func()), join: func(face net.Interface) (func(), error) {
		if len(joined) == allowed {
			return nil, errors.New("no buffer space")
		}
		joined[face.Index] = true
		return func() { delete(joined, face.Index) }, nil
	}}
	var all []network
	for index := range 2 * allowed {
		all = append(all, network{face: net.Interface{Index: index}})
		if _, err := m.follow(all[index:]); err != nil || !joined[index] {
			t.Fatalf("adapter %d is not joined: %v", index, err)
		}
	}
	if _, err := m.follow(all); err == nil {
		t.Error("a refusal was dropped")
	}
}

func TestAnAdapterThatIsResetIsAnnouncedOnAgain(t *testing.T) {
	w, index, sentOn := newWifi(), 1, 0
	p := w.add(1, ourCamp)
	p.networks = func() []network { return []network{{net.Interface{Index: index}, netip.PrefixFrom(p.ip, 16)}} }
	p.send = func(on network, _ []byte) { sentOn = on.face.Index }
	w.run(round)
	index++
	if w.run(round); sentOn != index {
		t.Error("it still sends on the interface that is gone")
	}
}

func TestOnlyMembersCanTellThatTwoAdvertsAreOfOneDevice(t *testing.T) {
	amina, bilal := Self{Name: "amina", Camp: ourCamp}, Self{Name: "bilal", Camp: ourCamp}
	advert := func(s Self, address string) camp.Advert { return s.Read(s.NewInstance(address), address).Advert }
	cable, wifi, other := advert(amina, "10.0.0.1:7445"), advert(amina, "10.0.0.2:7445"), advert(bilal, "10.0.0.3:7445")
	if ourCamp.MarkOf(cable) != ourCamp.MarkOf(wifi) || ourCamp.MarkOf(cable) == ourCamp.MarkOf(other) {
		t.Error("a member miscounts")
	}
	if outsider := (camp.Code{2}); outsider.MarkOf(cable) == outsider.MarkOf(wifi) || camp.Mark(cable[8:]) == camp.Mark(wifi[8:]) {
		t.Error("an outsider can link them")
	}
}
