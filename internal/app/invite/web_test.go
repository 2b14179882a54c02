package invite

import (
	"strings"
	"testing"
)

func TestALinkIsAnInvitationForTheWebAlone(t *testing.T) {
	link := *sample
	link.Web, link.Site = true, "https://driftwood:8443"
	if !strings.HasPrefix(link.Text(), "https://driftwood:8443/#DRIFTWOOD:") {
		t.Errorf("the link is %s", link.Text())
	}
	for text, want := range map[string][2]error{link.Text(): {ErrOnlyForWeb, nil}, link.Site + "/#" + sample.Text(): {nil, ErrNotForWeb}} {
		inv, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if got := [2]error{inv.CheckHost(false), inv.CheckHost(true)}; got != want || inv.Secret != sample.Secret {
			t.Errorf("%s gives %v", text, got)
		}
	}
}
