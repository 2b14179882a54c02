package localapi_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tideline.example/driftwood/internal/app/localapi"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestATokenThatACallIsUsingServesNoOther(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1) // no relay answers, so the first call waits
	d := n.Device("amina")
	amina := serve(t, d)
	token := lines[localapi.StoredFile](amina.call("POST /v1/attachments?name=map", "a map"))[0].Token
	events := d.Watch(dt.Context(t))
	first := make(chan *http.Response)
	go func() { first <- amina.call("POST /v1/send?lookup=false&timeout=5m&to=bilal&attach="+token, "one") }()
	for e := range events {
		if e.Conversation == "bilal" {
			break
		}
	}
	if got := amina.call("POST /v1/send?lookup=false&wait=queued&to=chen&attach="+token, "two").StatusCode; got != http.StatusNotFound {
		t.Errorf("the second call gave %d", got)
	}
	dt.Must(d.Cancel(dt.Context(t), 1))
	<-first
}

func TestARangeBeyondAFileIsRefusedInALineOfJSON(t *testing.T) {
	t.Parallel()
	d := dt.New(t, 1).Device("amina")
	amina := serve(t, d)
	token := lines[localapi.StoredFile](amina.call("POST /v1/attachments?name=map", "a map"))[0].Token
	amina.call("POST /v1/send?lookup=false&wait=queued&to=bilal&attach="+token, "")
	request, answer := httptest.NewRequest("GET", "/v1/outbox/1/attachments/0", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes=900-")
	localapi.Handler(d).ServeHTTP(answer, request)
	if answer.Code != http.StatusRequestedRangeNotSatisfiable || !strings.HasPrefix(answer.Body.String(), `{"error":`) || strings.Count(answer.Body.String(), "\n") != 1 {
		t.Errorf("%d: %s", answer.Code, answer.Body)
	}
}
