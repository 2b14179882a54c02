package localapi_test

import (
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

func TestLocationsAsPeopleGiveThem(t *testing.T) {
	place := device.Location{Latitude: -1.2863, Longitude: 36.8172}
	within := place
	within.Accuracy = 35
	for typed, want := range map[string]device.Location{
		"-1.2863,36.8172": place, " (−1.2863°, 36.8172°) ": place, "geo:-1.2863,36.8172,1700?z=12": place,
		"geo:0,0?q=-1.2863,36.8172(Clinic, east gate)": place, "geo:1,2?z=3&q=-1.2863%2C36.8172": place,
		"-1.2863,36.8172,35": within, "GEO:-1.2863,36.8172;crs=wgs84;u=35": within,
	} {
		if got, err := localapi.ParseLocation(typed); err != nil || *got != want {
			t.Errorf("%q gave %v, %v", typed, got, err)
		}
	}
	for _, typed := range []string{"", "12", "91,0", "0,181", "NaN,0", "1,2,-3", "1,2863, 36,8172", "1.2S,36.8E", "geo:0,0?q=Mill+Road,+Nairobi"} {
		if got, err := localapi.ParseLocation(typed); err == nil {
			t.Errorf("%q gave %v", typed, got)
		}
	}
}
