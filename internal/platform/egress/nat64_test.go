package egress

import (
	"net/netip"
	"testing"
)

// The addresses are the examples of RFC 6052, section 2.4.
func TestATranslatorsPrefixIsFoundAtEveryLength(t *testing.T) {
	for text, want := range map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::/96": "2001:db8:122:344::c000:221",
	} {
		prefix := netip.MustParsePrefix(text)
		answers := []netip.Addr{embed(prefix, ipv4OnlyAddresses[0]), embed(prefix, ipv4OnlyAddresses[1]), netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("::ffff:192.0.0.170")}
		if found := prefixesIn(answers); len(found) != 1 || embed(found[0], netip.MustParseAddr("192.0.2.33")).String() != want {
			t.Errorf("for %s it finds %v", text, found)
		}
	}
}
