package chat_test

import (
	"testing"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAnUplinkIsLentOnThePage(t *testing.T) {
	atBothWidths(t, func(t *testing.T, width int64) {
		lena := dt.Start(t, 1).Member("lena")
		dt.Camp(t, lena)
		p := open(t, lena, width)
		p.click("nav button", "Settings")
		p.choose("Lend my internet to the camp")
		p.until(`find("#lend")`)
		p.run(`find("#lend").value = "20000000"`)
		p.click("dialog button", "Set the limit")
		p.until(`!document.querySelector("dialog[open]")`)
		if lent := lena.Lending(); lent.Cap != 20_000_000 {
			t.Errorf("%+v", lent)
		}
		p.click("nav button", "Settings")
		p.choose("Lend my internet to the camp")
		p.shows("dialog", "Used today")
	})
}
