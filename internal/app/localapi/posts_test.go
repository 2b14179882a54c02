package localapi_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// leaving is a body whose caller goes once it has been read.
type leaving struct {
	*strings.Reader
	leave func()
}

func (b leaving) Read(p []byte) (int, error) {
	defer b.leave()
	return b.Reader.Read(p)
}

func TestAPostWhoseCallerHasGoneIsNotStoredLater(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal")
	amina := n.Device("amina")
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
	ctx, leave := context.WithCancel(dt.Context(t))
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/send?team=north&wait=queued", leaving{strings.NewReader("Leave the valley"), leave})
	localapi.Handler(amina).ServeHTTP(httptest.NewRecorder(), request)
	if ctx.Err() == nil {
		t.Fatal("the body was not read")
	}
	for sent, err := range amina.Sent(device.Filter{}, 0) {
		if dt.Check(err); sent.Post != "" {
			t.Errorf("the outbox has %+v", sent)
		}
	}
}

// Only they can say that its folder has gone back, to before a member was removed.
func TestAShortTimeoutDoesNotSpareAPostTheWaitForItsRelays(t *testing.T) {
	t.Parallel()
	const wait = 20 * time.Second
	n := dt.Start(t, 1)
	n.Absent("bilal")
	dir, opened := n.Folder("amina"), time.Now()
	amina := dt.Open(t, dir, device.Options{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	dt.Must(amina.Teams().Set(dt.Context(t), "north", []device.Member{{Name: "bilal"}}))
	ctx, leave := context.WithTimeout(dt.Context(t), time.Second)
	defer leave()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/send?team=north&wait=queued&timeout=0s", strings.NewReader("Leave the valley"))
	localapi.Handler(amina).ServeHTTP(httptest.NewRecorder(), request)
	for sent, err := range amina.Sent(device.Filter{}, 0) {
		if dt.Check(err); sent.Post != "" && time.Since(opened) < wait && !dt.Must(amina.Status()).CutOff {
			t.Errorf("the outbox has %+v", sent)
		}
	}
}
