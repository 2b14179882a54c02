package localapi_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAHangUpUsesUpTheTokenOfAStoredMessage(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	n.Absent("bilal")
	amina := n.Device("amina")
	api := localapi.Handler(amina)
	post := func(ctx context.Context, path string) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		api.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, path, strings.NewReader("names")))
		return answer
	}
	var stored localapi.StoredFile
	dt.Check(json.Unmarshal(post(t.Context(), "/v1/attachments?name=list.txt").Body.Bytes(), &stored))
	waiting, hangUp := context.WithCancel(dt.Context(t))
	go func() {
		defer hangUp()
		for sent, _ := amina.Outgoing(1); sent.State != device.Saved && waiting.Err() == nil; sent, _ = amina.Outgoing(1) {
			time.Sleep(5 * time.Millisecond)
		}
	}()
	post(waiting, "/v1/send?to=bilal&wait=delivered&timeout=1h&attach="+stored.Token)
	if again := post(t.Context(), "/v1/send?to=bilal&attach="+stored.Token); again.Code != http.StatusNotFound {
		t.Errorf("a second send gives %s", again.Body)
	}
}
