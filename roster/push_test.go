package roster

import (
	"slices"
	"strings"
	"testing"
)

func TestRelaysMayPostOnlyToTheListedPushServices(t *testing.T) {
	w := Web{Site: "https://app.example.org", Push: TidyPushHosts([]string{" HTTPS://Push.example.org:443/", "*.notify.example.net", "push.example.org", "odd.example.org:8443"})}
	if err := w.check(); err != nil || w.Push != "push.example.org *.notify.example.net odd.example.org:8443" {
		t.Fatalf("%q: %v", w.Push, err)
	}
	for address, want := range map[string]bool{
		"https://push.example.org/send/a:b-c":                                        true,
		"https://push.example.org:443/a":                                             true,
		"https://w2.notify.example.net/w/?token=a%2bb":                               true,
		"https://w2.notify.example.net/w/?token=" + strings.Repeat("q7Zk%2fR3m", 46): true, // as long as Edge's
		"https://odd.example.org:8443/a":                                             true,
		"http://push.example.org/a":                                                  false,
		"https://push.example.org:8443/a":                                            false,
		"https://a.push.example.org/a":                                               false,
		"https://push.example.org.example.com/a":                                     false,
		"https://push.example.org@example.com/a":                                     false,
		"https://example.com/push.example.org":                                       false,
		"https://notify.example.net/a":                                               false,
		"https://xnotify.example.net/a":                                              false,
		"https://w2.notify.example.net:22/a":                                         false,
		"https://PUSH.Example.org/a":                                                 true,
		"https://w2.not%C4%B0fy.example.net/a":                                       false, // in lower case this letter is an i, but it is dialled as another
		"https://w2%EF%BC%8F.notify.example.net/a":                                   false,
		"https://[::1%25.notify.example.net]/a":                                      false,
		"https://name@push.example.org/a":                                            false,
		"https://example.com#.notify.example.net/a":                                  false,
		"https://push.example.org:443:443/a":                                         false,
		"":                                                                           false,
	} {
		if w.MayPushTo(address) != want {
			t.Errorf("%q: not %v", address, want)
		}
	}
	for _, w.Push = range []string{"*", "*.org", "push.*.org", "push.example.org/send", "http://push.example.org", "Push.example.org"} {
		if w.check() == nil {
			t.Errorf("%q is taken for a push service", w.Push)
		}
	}
}

// Release 5.0.0 takes one host from the line that it knows, and rebuilds the signed text from pairs of words.
func TestEachPushServiceHasALineOfItsOwn(t *testing.T) {
	r := Roster{Web: Web{Push: "push.example.org *.notify.example.net odd.example.org"}}
	want := []string{"push-services push.example.org", "further-push-service *.notify.example.net", "further-push-service odd.example.org"}
	if got := laterLines(r.text([32]byte{})); !slices.Equal(got, want) {
		t.Errorf("the lines are %q", got)
	}
}
