package live

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A device takes an HTTPS mirror's word that there is no newer roster, so nobody else may give that word.
func TestAnAnswerThatLeftHTTPSBringsItsRosterWithAnError(t *testing.T) {
	plain, secure := httptest.NewServer(http.HandlerFunc(staticFile)), httptest.NewTLSServer(http.HandlerFunc(staticFile))
	defer plain.Close()
	defer secure.Close()
	for _, c := range []struct {
		serve func(http.Handler) *httptest.Server
		to    string
		sound bool
	}{
		{httptest.NewTLSServer, secure.URL, true},
		{httptest.NewTLSServer, plain.URL, false},
		{httptest.NewServer, plain.URL, true},
	} {
		mirror := c.serve(http.RedirectHandler(c.to, http.StatusFound))
		defer mirror.Close()
		h := New(Config{roots: trusting(secure)})
		defer h.Close()
		ended := make(chan error, 1)
		var got []byte
		h.Do(func() { h.Fetch(mirror.URL, "", func(body []byte, err error) { got = body; ended <- err }) })
		if err := next(t, ended); (err == nil) != c.sound || !bytes.Equal(got, staticRoster) {
			t.Errorf("from %s to %s: %q, %v", mirror.URL, c.to, got, err)
		}
	}
}
