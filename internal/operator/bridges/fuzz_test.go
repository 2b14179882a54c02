package bridges

import (
	"strings"
	"testing"
)

// Both addresses go unquoted into a web server's configuration, and a gate may have made up its own.
func FuzzAddresses(f *testing.F) {
	f.Add("https://Recipes.example.org:8443/")
	f.Add(Gate{Address: "[2001:db8::1]:443"}.URL())
	f.Add(Gate{Address: "[fe80::1%25a;b]:443"}.URL())
	f.Add("[fe80::1%25a;b]")
	f.Fuzz(func(t *testing.T, typed string) {
		host, _ := ParseHost(typed)
		g, _ := ParseGate(typed)
		if strings.Trim(host+g.Address, "abcdefghijklmnopqrstuvwxyz0123456789.-_:[]") != "" {
			t.Errorf("it gives the host %q, and the gate %q", host, g.Address)
		}
	})
}
