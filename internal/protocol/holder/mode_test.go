package holder

import (
	"testing"

	"tideline.example/driftwood/roster"
)

func TestOnlyATrueFormerEnrollersWordForBridgesOutlastsIt(t *testing.T) {
	records := signed(deskB, Read("amina", nil, listing(deskA, deskB)).SetBridgesOnly(true)...)
	after := listing(deskA)
	if Read("amina", records, after).BridgesOnly() {
		t.Error("the word of an enroller that only a replaced root listed still counts")
	}
	after.FormerEnrollers = []roster.KeyStart{roster.KeyOf(deskB).Start()}
	if !Read("amina", records, after).BridgesOnly() {
		t.Error("a disowned enroller's word for bridges is forgotten")
	}
}
