package localapi_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/lab/diskless"
	"tideline.example/driftwood/internal/platform/live"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

type api struct {
	t   *testing.T
	url string
}

func serve(t *testing.T, d *device.Device) api {
	server := httptest.NewServer(localapi.Handler(d))
	t.Cleanup(server.Close)
	return api{t, server.URL}
}

func (a api) call(line, body string) *http.Response {
	method, path, _ := strings.Cut(line, " ")
	response := dt.Must(http.DefaultClient.Do(dt.Must(http.NewRequestWithContext(dt.Context(a.t), method, a.url+path, strings.NewReader(body)))))
	a.t.Cleanup(func() { response.Body.Close() })
	return response
}

func lines[T any](response *http.Response) (objects []T) {
	for decoder := json.NewDecoder(response.Body); decoder.More(); {
		var object T
		dt.Check(decoder.Decode(&object))
		objects = append(objects, object)
	}
	return objects
}

func TestSendReadAndDelete(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := serve(t, n.Device("amina")), serve(t, n.Device("bilal"))
	events := json.NewDecoder(bilal.call("GET /v1/events", "").Body)
	bodies := []string{"<script>alert(1)</script>", "\x89PNG\r\n\x1a\n\xff", ""}
	for _, body := range bodies {
		if o := lines[localapi.Outgoing](amina.call("POST /v1/send?to=bilal&wait=delivered", body))[0]; o.State != "delivered" {
			t.Fatalf("sent %+v", o)
		}
	}
	for want := bodies; len(want) > 0; {
		var e localapi.Event
		dt.Check(events.Decode(&e))
		if e.Event == "incoming" {
			if string(e.Incoming.Bytes()) != want[0] {
				t.Errorf("the event has %q, not %q", e.Incoming.Bytes(), want[0])
			}
			want = want[1:]
		}
	}
	if page := lines[localapi.Incoming](bilal.call("GET /v1/inbox?after=1&limit=1", "")); len(page) != 1 || string(page[0].Base64) != bodies[1] {
		t.Errorf("the second message is %+v", page)
	}
	for i, kind := range []string{"application/octet-stream", "image/png"} {
		response := bilal.call(fmt.Sprintf("GET /v1/inbox/%d/body", i+1), "")
		if got := response.Header.Get("Content-Type"); got != kind || !bytes.Equal(dt.Must(io.ReadAll(response.Body)), []byte(bodies[i])) {
			t.Errorf("body %d is served as %s", i+1, got)
		}
	}
	bilal.call("DELETE /v1/inbox/1", "")
	if page := lines[localapi.Incoming](bilal.call("GET /v1/inbox?max_body=1&follow=false", "")); len(page) != 2 || page[0].Pos != 2 || page[0].Base64 != nil {
		t.Errorf("after a deletion: %+v", page)
	}
	if status := bilal.call("GET /v1/inbox/1/body", "").StatusCode; status != http.StatusNotFound {
		t.Errorf("a deleted body: %d", status)
	}
}

func TestAlertReportsEachRecipientOnce(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 2)
	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprint("staff", i))
	}
	n.Absent(names...)
	amina := serve(t, n.Device("amina"))
	request := dt.Must(json.Marshal(localapi.Alert{To: append(names, "staff0", "nobody"), Body: localapi.BodyOf([]byte("flood"))}))
	for range 2 {
		tally := make(map[string]int)
		for _, o := range lines[localapi.Outgoing](amina.call("POST /v1/alert?id=flood", string(request))) {
			tally[o.State+" "+o.Code]++
		}
		if len(tally) != 2 || tally["saved "] != len(names) || tally["refused unknown_name"] != 1 {
			t.Errorf("got %v", tally)
		}
	}
	if outbox := lines[localapi.Outgoing](amina.call("GET /v1/outbox", "")); len(outbox) != len(names) {
		t.Errorf("the outbox has %d messages", len(outbox))
	}
}

func TestBadCallsStoreNothing(t *testing.T) {
	t.Parallel()
	d := dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true})
	amina := serve(t, d)
	alert := func(names, size int) string {
		a := localapi.Alert{Body: localapi.BodyOf(bytes.Repeat([]byte("x"), size))}
		for i := range names {
			a.To = append(a.To, fmt.Sprint("staff", i))
		}
		return string(dt.Must(json.Marshal(a)))
	}
	for _, c := range []struct{ call, body, code string }{
		{"POST /v1/alert", alert(localapi.MaxRecipients+1, 1), "bad_request"},
		{"POST /v1/send", "x", "bad_request"},
		{"POST /v1/send?to=../x", "x", "bad_request"},
		{"POST /v1/send?to=bilal&wiat=delivered", "x", "bad_request"},
		{"POST /v1/send?to=bilal&wait=read", "x", "bad_request"},
		{"POST /v1/send?to=bilal&timeout=5", "x", "bad_request"},
		{"POST /v1/send?to=bilal&id=a;b", "x", "bad_request"},
		{"POST /v1/send?to=bilal", strings.Repeat("x", device.MaxBody+1), "too_large"},
		{"POST /v1/send?to=bilal&to=chen", "x", "bad_request"},
		{"POST /v1/send?to=bilal&id=", "x", "bad_request"},
		{"POST /v1/alert", "{\"to\":[\"bilal\"],\"body\":\"caf\xe9\"}", "bad_request"},
		{"POST /v1/alert", `{"to":["bilal"],"body":"x"} {"to":["chen"],"body":"y"}`, "bad_request"},
		{"POST /v1/alert", `{"to":["bilal"]}`, "bad_request"},
		{"POST /v1/alert?wait=queued", `{"to":["bilal"],"To":["chen"],"body":"x"}`, "bad_request"},
		{"POST /v1/rollcalls?wait=queued", `{"text":"Safe?","to":["bilal"],"to":["chen"]}`, "bad_request"},
		{"PUT /v1/teams", `{"north":{"members":[{"name":"bilal"}]},"north":{"members":[{"name":"chen"}]}}`, "bad_request"},
		{"PUT /v1/teams/north", `{"members":[{"name":"bilal","name":"chen"}]}`, "bad_request"},
		{"POST /v1/deals", `[{"to":"bilal","to":"chen","link":"x"}]`, "bad_request"},
		{"PUT /v1/lending", `{"cap":1,"cap":0}`, "bad_request"},
		{"POST /v1/passphrase", `{"none":true} {"new_passphrase":"seven quiet herons"}`, "bad_request"},
		{"POST /v1/alert", `{"to":[],"body":"x"}`, "bad_request"},
		{"POST /v1/alert", `{"to":["bilal","Not A Name"],"body":"x"}`, "bad_request"},
		{"GET /v1/inbox?after=-1", "", "bad_request"},
		{"GET /v1/inbox?follow=maybe", "", "bad_request"},
		{"GET /v1/send?to=bilal", "", "unknown_call"},
		{"POST /v1/sned", "x", "unknown_call"},
		{"DELETE /v1/inbox/7", "", "no_message"},
		{"POST /v1/roster", "garbage", "roster_refused"},
	} {
		response := amina.call(c.call, c.body)
		if got := lines[localapi.Error](response); response.StatusCode < 400 || got[0].Code != c.code {
			t.Errorf("%s: %d %+v", c.call, response.StatusCode, got)
		}
	}
	if outbox := dt.Must(d.Outbox(0, 1)); len(outbox) > 0 {
		t.Errorf("stored %+v", outbox)
	}
	response := amina.call("POST /v1/send?to=bilal&timeout=0s", "x")
	if o := lines[localapi.Outgoing](response)[0]; response.StatusCode != http.StatusAccepted || o.State != "queued" || o.Code != "timeout" {
		t.Errorf("a send that timed out: %d %+v", response.StatusCode, o)
	}
}

// No call stops the device, and one that is refused as a bad request stores nothing.
func FuzzCalls(f *testing.F) {
	n, identity := dt.New(f, 1), dt.Must(card.NewIdentity("amina", rand.Reader))
	pass := n.Enrol(identity.Public())[0]
	f.Add("POST /v1/send?to=bilal&id=a&wait=queued&timeout=1s", []byte("Road north is open"))
	f.Add("POST /v1/alert?id=b&wait=queued", []byte(`{"to":["bilal","chen"],"body_base64":"AAE="}`))
	f.Add("POST /v1/roster", n.Renew(time.Hour).Bytes())
	for _, line := range []string{"GET /v1/inbox?after=1&limit=2&max_body=3&follow", "GET /v1/inbox/1/body", "GET /v1/outbox?after=1&limit=2",
		"DELETE /v1/inbox/1,2", "DELETE /v1/inbox?through=3", "GET /v1/events?max_body=1", "GET /v1/status", "GET /v1/gaps", "GET /v1/roster"} {
		f.Add(line, []byte{})
	}
	for line, body := range map[string]string{
		"POST /v1/attachments?name=a.jpg&type=image/jpeg&preview=AAE=":                  "a photo",
		"POST /v1/send?team=north&attach=A&expires_in=1h&location=33.5,36.2&reply_to=a": "Road north is open",
		"PUT /v1/teams/north?format=csv&column=name":                                    "name,team\nbilal,north\n",
		"PUT /v1/teams/south":                          `{"members":[{"name":"bilal","display_name":"Bilal"}]}`,
		"PUT /v1/conversations/bilal/draft?reply_to=a": "half a thought",
		"POST /v1/passphrase":                          `{"passphrase":"a","new_passphrase":"b"}`,
	} {
		f.Add(line, []byte(body))
	}
	for _, line := range []string{"GET /v1/inbox/1/attachments/0", "DELETE /v1/inbox/1/attachments/0", "POST /v1/inbox/1/attachments/0/fetch",
		"GET /v1/outbox/1/attachments/0", "POST /v1/fetch-limit?bytes=1", "GET /v1/outbox?state=queued&to=bilal&post=a", "POST /v1/outbox/1/cancel",
		"DELETE /v1/outbox/1,2", "GET /v1/posts/00", "GET /v1/conversations?before=2&limit=1", "GET /v1/conversations/north@amina/messages",
		"POST /v1/conversations/bilal/read?through=1", "GET /v1/search?q=a&conversation=bilal", "GET /v1/contacts?match=b",
		"POST /v1/contacts/bilal/confirm?key=00", "POST /v1/teams/north/accept", "POST /v1/backup"} {
		f.Add(line, []byte{})
	}
	f.Fuzz(func(t *testing.T, line string, body []byte) {
		method, target, _ := strings.Cut(line, " ")
		address, err := url.ParseRequestURI(target)
		if err != nil {
			return
		}
		d := dt.Must(device.OpenWith("", device.Options{Offline: true}, seam.Seams{Parts: dt.Must(diskless.Parts(identity, pass, live.SystemClock()))}))
		defer d.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond) // some calls wait for ever
		defer cancel()
		request, answer := httptest.NewRequestWithContext(ctx, "GET", "/", bytes.NewReader(body)), httptest.NewRecorder()
		request.Method, request.URL = method, address
		localapi.Handler(d).ServeHTTP(answer, request)
		if status, err := d.Status(); err != nil || answer.Code == http.StatusBadRequest && status.Unsaved > 0 {
			t.Fatalf("after %d %s: %+v, %v", answer.Code, answer.Body, status, err)
		}
	})
}
