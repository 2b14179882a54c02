package console_test

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"tideline.example/driftwood/internal/operator/console"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/operator/ops/opstest"
	"tideline.example/driftwood/internal/protocol/card"
)

func TestAConsoleThatHoldsFewNamesCountsAndFindsThemAll(t *testing.T) {
	n := opstest.New(t, 2)
	client := ops.Client{Key: n.Enroller, Patience: opstest.Patience, MostListed: 1}
	cards := n.Issue(opstest.Identity("zoe-oneil"), opstest.Identity("zoe-left"))
	cards = append(cards, card.Revoke(n.Bundle.Roster.Network, n.Enroller, cards[1], 2))
	for i := range 399 {
		cards = append(cards, n.Issue(opstest.Identity(fmt.Sprint("staff", i)))...)
	}
	if err := client.PublishCards(t.Context(), n.Bundle, cards); err != nil {
		t.Fatal(err)
	}
	page := console.New(client)
	var watching sync.WaitGroup
	t.Cleanup(watching.Wait)
	watching.Go(func() { page.Watch(t.Context(), n.Bundle) })
	get := func(path string) string {
		answer := httptest.NewRecorder()
		page.ServeHTTP(answer, httptest.NewRequest("GET", path, nil))
		return answer.Body.String()
	}
	opstest.Eventually(t, "the console has counted", func() bool { return strings.Contains(get("/"), "0 of 400<") })
	if html := get("/"); strings.Contains(html, "zoe-oneil") || !strings.Contains(html, "<h3>400 unheard from") {
		t.Errorf("the page is %s", html)
	}
	for query, want := range map[string]string{"O'Neil+Zo%C3%AB": ">zoe-oneil<", "left": ">revoked<", "staff": "399 match", "nobody": "No device has"} {
		if html := get("/?find=" + query); !strings.Contains(html, want) {
			t.Errorf("a search for %s lacks %q", query, want)
		}
	}
}
