package mobile

import (
	"testing"

	"tideline.example/driftwood/device"
)

func TestThoseWhoAreFoundKeepTheirOrder(t *testing.T) {
	list := colleagueList(device.Found{More: true, Colleagues: []device.Colleague{{Name: "ali", Job: "Nurse"}, {Name: "bo"}}})
	if !list.More || list.Len() != 2 || list.At(0).Job != "Nurse" || list.At(1).Name != "bo" || list.At(2) != nil {
		t.Errorf("the list is %+v", list)
	}
}
