package roster

import (
	"net/url"
	"slices"
	"strings"
)

// barredPorts are the "bad ports" of the Fetch standard, which belong to protocols that a web page could abuse.
var barredPorts = strings.Fields(`1 7 9 11 13 15 17 19 20 21 22 23 25 37 42 43 53 69 77 79 87 95 101 102 103 104 109 110 111 113 115 117
	119 123 135 137 139 143 161 179 389 427 465 512 513 514 515 526 530 531 532 540 548 554 556 563 587 601 636 989 990 993 995
	1719 1720 1723 2049 3659 4045 4190 5060 5061 6000 6566 6665 6666 6667 6668 6669 6679 6697 10080`)

// BrowsersRefuse reports whether a URL, or a HOST:PORT, has a port to which no browser connects.
func BrowsersRefuse(address string) bool {
	u := parseAddress(address)
	return slices.Contains(barredPorts, strings.TrimLeft(u.Port(), "0"))
}

// parseAddress takes a URL or a HOST:PORT. Its result is empty for anything else.
func parseAddress(address string) *url.URL {
	if !strings.Contains(address, "://") {
		address = "//" + address
	}
	if u, err := url.Parse(address); err == nil {
		return u
	}
	return new(url.URL)
}

// BarredToBrowsers reports whether browsers refuse the ports of all the relay's addresses.
func (r Relay) BarredToBrowsers() bool {
	return !slices.ContainsFunc(r.Addresses, func(address string) bool { return !BrowsersRefuse(address) })
}
