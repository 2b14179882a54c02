package chat_test

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestACourierStartsAndStopsOnThePage(t *testing.T) {
	t.Parallel()
	driver := dt.Start(t, 1).Member("driver")
	dt.Camp(t, driver)
	p := open(t, driver, phone)
	for _, step := range []struct {
		button  string
		courier bool
	}{{"Be a courier", true}, {"Stop being a courier", false}} {
		p.click("nav button", "Settings")
		p.choose("Carry the camp's mail")
		p.shows("dialog button", step.button)
		p.look("courier")
		p.click("dialog button", step.button)
		p.until(`!document.querySelector("dialog[open]")`)
		if pouches := dt.Must(driver.Status()).Pouches; pouches.Courier != step.courier {
			t.Fatalf("after %q: %+v", step.button, pouches)
		}
	}
}
