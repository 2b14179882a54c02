package mobile

import (
	"fmt"
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestPhonesFindTheirCampByTheSystemsOwnDiscovery(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	open := func(name string) *Device {
		phone := dt.Must(Open(n.Folder(name), "127.0.0.1:0"))
		t.Cleanup(func() { phone.Close() })
		return phone
	}
	amina, bilal, outsider := open("amina"), open("bilal"), open("chen")
	dt.Check(bilal.JoinCamp(dt.Must(amina.StartCamp())))
	dt.Must(outsider.StartCamp())
	browse := func() (found string) {
		for _, phone := range []*Device{amina, bilal, outsider} {
			advert := dt.Must(phone.CampAdvert("127.0.0.1"))
			found += fmt.Sprintf("%s@127.0.0.1:%d ", advert.Instance, advert.Port)
		}
		return found
	}
	before := browse()
	amina.SetNeighbours(before)
	if s := dt.Must(amina.Status()); !s.InCamp || s.CampMembers != 1 || browse() != before {
		t.Errorf("her status is %+v, and the adverts went from %s to %s", s, before, browse())
	}
	dt.Check(amina.JoinCamp(dt.Must(outsider.CampCode())))
	bilal.SetNeighbours(browse())
	if s := dt.Must(bilal.Status()); s.CampMembers != 0 {
		t.Errorf("after she has gone to another camp, he hears %d members", s.CampMembers)
	}
}
