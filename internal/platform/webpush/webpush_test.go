package webpush

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A service answers in place of the network, and keeps what it was asked.
type service struct {
	status int
	asked  []*http.Request
}

func (s *service) RoundTrip(r *http.Request) (*http.Response, error) {
	s.asked = append(s.asked, r)
	header := http.Header{"Location": {"https://other.example.org/elsewhere"}, "Retry-After": {"600"}}
	return &http.Response{StatusCode: s.status, Header: header, Body: io.NopCloser(strings.NewReader("")), Request: r}, nil
}

func TestAPostIsEmptyAndGoesNowhereElse(t *testing.T) {
	t.Cleanup(func() { client.Transport = nil })
	for _, status := range []int{201, 301, 302, 303, 307, 308, 404, 410, 429, 500} {
		s := &service{status: status}
		client.Transport = s
		err := Post(t.Context(), "https://push.example.org/farah", [32]byte{1}, "https://app.example.org")
		if len(s.asked) != 1 || s.asked[0].URL.Host != "push.example.org" || s.asked[0].Body != nil {
			t.Errorf("with the answer %d, the requests are %v", status, s.asked)
		}
		if (err == nil) != (status == 201) || (err == ErrGone) != (status == 404 || status == 410) {
			t.Errorf("the answer %d gives %v", status, err)
		}
		if err != nil && strings.Contains(err.Error(), "farah") {
			t.Errorf("the error names the address: %v", err)
		}
	}
}

func TestAServicesPauseIsPassedOnAndItsTokenIsUsedAgain(t *testing.T) {
	t.Cleanup(func() { client.Transport = nil })
	synctest.Test(t, func(t *testing.T) {
		s := &service{status: http.StatusTooManyRequests}
		client.Transport = s
		for range 2 {
			err := Post(t.Context(), "https://push.example.org/farah", [32]byte{1}, "https://app.example.org")
			if rejection, is := errors.AsType[*Rejection](err); !is || rejection.Pause != 10*time.Minute || rejection.BlamesSubscription() {
				t.Errorf("got %#v", err)
			}
			time.Sleep(time.Hour)
		}
		if s.asked[0].Header.Get("Authorization") != s.asked[1].Header.Get("Authorization") {
			t.Error("each post has a token of its own")
		}
	})
}
