package roster

import (
	"fmt"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
)

// CheckAddress accepts HOST:PORT, where the host is a DNS name, an IPv4 address, or an IPv6
// address in brackets.
func CheckAddress(address string) error {
	if ip, err := netip.ParseAddrPort(address); err == nil && ip.Port() != 0 && ip.Addr().Zone() == "" {
		return nil
	}
	host, port, _ := strings.Cut(address, ":")
	number, err := strconv.ParseUint(port, 10, 16)
	const hostCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_"
	if err != nil || number == 0 || host == "" || strings.Trim(host, hostCharacters) != "" {
		return fmt.Errorf("%.80q is not an address: write HOST:PORT, as in relay1.example.org:7443", address)
	}
	return nil
}

// CheckURL accepts the address of a mirror, or a recovery address.
func CheckURL(address string) error {
	if len(address) > MaxAddressBytes {
		return fmt.Errorf("the URL %.40q... is longer than %d bytes", address, MaxAddressBytes)
	}
	return checkURLsForm(address)
}

func checkURLsForm(address string) error {
	u, err := url.Parse(address)
	plain := !strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' })
	if err != nil || !plain || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return fmt.Errorf("%q is not an http or https URL in ASCII without blanks, such as https://roster.example.org/net.roster", address)
	}
	if u.User != nil {
		return fmt.Errorf("the URL of %s holds a user name or password, and a roster is public", u.Hostname())
	}
	return nil
}

func checkURLs(what string, urls []string, most int) error {
	for _, address := range urls {
		if err := CheckURL(address); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
	}
	return checkCount(what, len(urls), most)
}
