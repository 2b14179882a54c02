package main

import (
	"testing"

	"tideline.example/driftwood/roster"
)

func TestOnlyARosterThatDropsAWebLineIsRefused(t *testing.T) {
	both := roster.Web{Authority: "https://authority.example.org/dir", Site: "https://app.example.org"}
	for next, refused := range map[roster.Web]bool{
		both:                        false,
		{Site: both.Site}:           true,
		{Authority: both.Authority}: true,
		{Authority: "https://other.example.org/dir", Site: "https://new-app.example.org"}: false,
	} {
		if err := checkKeepsWeb(both, &roster.Roster{Web: next}); (err != nil) != refused {
			t.Errorf("%+v gave %v", next, err)
		}
	}
}
