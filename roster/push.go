package roster

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// PushHosts lists the push services to which relays may post, to wake a web device. Each is a host, with its port unless that
// is 443. One that starts with "*." stands for all hosts under the rest.
func (w Web) PushHosts() []string { return strings.Fields(w.Push) }

// TidyPushHosts spells a list as Web.Push does. It also takes the services' addresses.
func TidyPushHosts(hosts []string) string {
	var tidy []string
	for _, host := range hosts {
		if host = strings.TrimSuffix(strings.TrimPrefix(TidySite(host), "https://"), ":443"); host != "" && !slices.Contains(tidy, host) {
			tidy = append(tidy, host)
		}
	}
	return strings.Join(tidy, " ")
}

func (w Web) checkPush() error {
	if w.Push != "" && w.Site == "" {
		return errors.New("push services wake only the web app, and there is no site")
	}
	if len(w.Push) > MaxAddressBytes {
		return fmt.Errorf("the push services have more than %d bytes in all", MaxAddressBytes)
	}
	for _, host := range w.PushHosts() {
		plain, isWild := strings.CutPrefix(host, "*.")
		if pushHostOf("https://"+plain+"/") != plain || strings.Contains(plain, "*") || isWild && !strings.Contains(plain, ".") {
			return fmt.Errorf("the push service %q is not a host, such as fcm.googleapis.com or *.notify.windows.com", host)
		}
	}
	return checkCount("push services", len(w.PushHosts()), MaxPushServices)
}

// pushHostOf is empty for all but a plain https address. Its host must be written out, since an escape can hide a letter
// that is ASCII in lower case, and that leads to another domain when it is dialled.
func pushHostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil || checkURLsForm(address) != nil || !strings.HasPrefix(address, "https://"+u.Host) {
		return ""
	}
	return strings.TrimSuffix(strings.ToLower(u.Host), ":443")
}

// PushServiceOf returns the one of the PushHosts that an address is at, or nothing.
func (w Web) PushServiceOf(address string) string {
	host := pushHostOf(address)
	for _, listed := range w.PushHosts() {
		if host == listed || strings.HasPrefix(listed, "*.") && strings.HasSuffix(host, listed[1:]) {
			return listed
		}
	}
	return ""
}

// MayPushTo reports whether an address is at one of the PushHosts.
func (w Web) MayPushTo(address string) bool { return w.PushServiceOf(address) != "" }
