package roster

import (
	"fmt"
	"iter"
	"net/netip"
	"net/url"
	"strings"
)

// Web is what a network needs for devices that run in a browser. Any part may be empty.
// Programs of 4.0.0 pass over their lines.
type Web struct {
	// Authority is the URL of an ACME directory, from which each seated relay gets its certificates.
	Authority string
	// Site is the origin that serves the web app, as a browser spells it.
	Site string
	// Push has the PushHosts, with a space between each two.
	Push string
}

const firstPushLine, furtherPushLine = "push-services", "further-push-service"

func (w Web) lines() iter.Seq2[string, string] {
	return func(yield func(keyword, url string) bool) {
		if w.Authority != "" && !yield("certificate-authority", w.Authority) {
			return
		}
		if w.Site != "" && !yield("site", w.Site) {
			return
		}
		// A line has one word for its value. Release 5.0.0 reads one service, and passes over the others' lines.
		keyword := firstPushLine
		for _, host := range w.PushHosts() {
			if !yield(keyword, host) {
				return
			}
			keyword = furtherPushLine
		}
	}
}

func (w Web) check() error {
	if err := w.checkPush(); err != nil {
		return err
	}
	for keyword, address := range (Web{Authority: w.Authority, Site: w.Site}).lines() {
		if err := CheckURL(address); err != nil {
			return fmt.Errorf("%s: %w", keyword, err)
		}
	}
	if w.Authority != "" && !strings.HasPrefix(w.Authority, "https://") {
		return fmt.Errorf("the certificate authority %q is not an https URL", w.Authority)
	}
	if w.Site == "" {
		return nil
	}
	// A browser gives all the pages of one origin the same files, so the app cannot live in a folder.
	site, _ := url.Parse(w.Site)
	if w.Site != TidySite(site.Scheme+"://"+site.Host) || site.Scheme != "https" && !isLoopback(site.Hostname()) {
		return fmt.Errorf("the site %q is not an https address with a host of its own and no path, such as https://app.example.org", w.Site)
	}
	return nil
}

// TidySite spells a site's address as a browser spells its origin.
func TidySite(address string) string {
	address = strings.TrimSuffix(strings.ToLower(strings.TrimSpace(address)), "/")
	if strings.HasPrefix(address, "https://") {
		return strings.TrimSuffix(address, ":443")
	}
	return strings.TrimSuffix(address, ":80")
}

// SharesHost reports whether a URL, or a HOST:PORT, names the site's host, on whatever port.
// A site on loopback is for trying the app out, where one machine is everything.
func (w Web) SharesHost(address string) bool {
	site := hostOf(w.Site)
	return site != "" && !isLoopback(site) && hostOf(address) == site
}

func hostOf(address string) string {
	host := parseAddress(address).Hostname()
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.Unmap().String()
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}
