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
		"geo:0,0?q=-1.2863,36.8172;u=35": within, "geo:-1.2863,36.8172;menu=9": place, "-1.2863,036.8172": place,
		"-١٫٢٨٦٣، ٣٦٫٨١٧٢": place, "\u200f-1.2863، 36.8172": place, "-1.2863 36.8172": place, "1.2863° S, 36.8172° E": place, "S 1.2863 E 36.8172": place,
		"36.8172E 1.2863S":           place,
		`1°17'10.68"S 36°49'01.92"E`: place, "S 1° 17.178′ E 036° 49.032′": place, "-1°17′10.68″, 36°49’1.92”": place, "-0°30', 9°0'": {Latitude: -0.5, Longitude: 9},
		"https://maps.google.com/?q=-1.2863,36.8172": place, "https://www.google.co.ke/maps/@-1.2863,36.8172,17z": place,
		"https://www.google.com/maps/search/?api=1&query=-1.2863%2C36.8172": place, "https://maps.apple.com/?ll=-1.2863,36.8172&q=Clinic": place,
		"https://www.google.com/maps/place/Clinic/@-1.3,36.9,12z/data=!4m6!3m5!8m2!3d-1.2863!4d36.8172!16s": place,
		"https://www.openstreetmap.org/?mlat=-1.2863&mlon=36.8172#map=9/-1.3/36.9":                          place, "https://www.openstreetmap.org/#map=19/-1.2863/36.8172": place,
		"9,38": {Latitude: 9, Longitude: 38}, "9, 38, 20": {Latitude: 9, Longitude: 38, Accuracy: 20},
	} {
		if got, err := localapi.ParseLocation(typed); err != nil || *got != want {
			t.Errorf("%q gave %v, %v", typed, got, err)
		}
	}
	for _, typed := range []string{
		"", "12", "91,0", "0,181", "NaN,0", "1,2,-3", "1,2863, 36,8172", "-1.2S,36.8E", "1.2N,36.8S", "1.2E,36.8", "33,5 36,2", "33 30", "٣٣،٥ ٣٦،٢", "geo:0,0?q=Mill+Road,+Nairobi",
		// Each of these was, or could be, read as another place.
		"geo:9,0108,38,7613;u=9", "geo:12,13,15,06", "geo:-1,68,29,22?z=16", "geo:9,38,7613", "geo:9,5,38", "geo:9.01,38,76", "9.01,38,76", "9,0108", "9,5, 38",
		"geo:33,5;36,2", "geo:1.5,2.5,3.5,4.5", "geo:1.5,2.5;crs=moon", "geo:0,0?q=%zz", "1°5, 9°7",
		"1°75'S 36°49'E", "1.5°17'S 36°49'E", "1°17,178'S 36°49,032'E", "https://maps.app.goo.gl/AbCd", "https://example.org/?q=1.5,2.5",
		"https://www.google.com/maps/place/Clinic/@-1.3,36.9,12z", "https://www.google.com/maps/dir/1.5,2.5/3.5,4.5/@2.5,3.5,9z",
	} {
		if got, err := localapi.ParseLocation(typed); err == nil {
			t.Errorf("%q gave %v", typed, got)
		}
	}
}
