//go:build js

package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"syscall/js"

	"tideline.example/driftwood/roster"
)

// webClient asks mirrors with the browser's fetch. It sends none of a request's headers, since each would need the
// mirror's leave first. So every answer is the whole roster, which no cache can hide.
type webClient struct{}

func (webClient) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodGet {
		return nil, errors.ErrUnsupported
	}
	answered := make(chan *http.Response, 1)
	done := js.FuncOf(func(_ js.Value, args []js.Value) any {
		answered <- &http.Response{StatusCode: args[0].Int(), Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(toGo(args[1]))), Request: request}
		return nil
	})
	defer done.Release()
	abort := browser.Call("fetchFile", request.URL.String(), roster.MaxSize, done)
	defer context.AfterFunc(request.Context(), func() { abort.Invoke() })()
	if response := <-answered; response.StatusCode != 0 {
		return response, nil
	}
	return nil, errors.New("the browser gave no answer: the server is down, or does not let other sites read it")
}
