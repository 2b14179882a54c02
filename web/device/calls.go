//go:build js

package main

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"log"
	"net/http"
	"syscall/js"
)

// partSize is the most that is held in the program's memory of a request's body, or of an answer.
const partSize = 256 << 10

// serveCall starts to answer one of the page's requests, and returns a function that hangs up.
// The answer goes to tell, in parts.
func serveCall(handler http.Handler, request, tell js.Value) any {
	ctx, cancel := context.WithCancel(context.Background())
	hangUp := js.FuncOf(func(js.Value, []js.Value) any { cancel(); return nil })
	go func() {
		defer hangUp.Release()
		defer cancel()
		w := &answer{tell: tell, header: make(http.Header)}
		defer func() {
			// As under package http, a panic costs only its call. One on the device's loop ends the program all the same.
			if cause := recover(); cause != nil {
				log.Println("a call was broken off:", cause)
				tell.Invoke(map[string]any{"broken": true, "last": true})
			}
		}()
		if r, err := readRequest(ctx, request); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else {
			handler.ServeHTTP(w, r)
		}
		w.send(true)
	}()
	return hangUp
}

func readRequest(ctx context.Context, request js.Value) (*http.Request, error) {
	r, err := http.NewRequestWithContext(ctx, request.Get("method").String(), request.Get("path").String(), http.NoBody)
	if err != nil {
		return nil, err
	}
	for headers, i := request.Get("headers"), 0; i < headers.Length(); i++ {
		r.Header.Add(headers.Index(i).Index(0).String(), headers.Index(i).Index(1).String())
	}
	body := request.Get("body")
	var source io.ReaderAt
	if body.InstanceOf(uint8Array) {
		source, r.ContentLength = bytes.NewReader(toGo(body)), int64(body.Length())
	} else {
		source, r.ContentLength = &blob{value: body}, int64(body.Get("size").Float())
	}
	r.Body = blobBody{io.NewSectionReader(source, 0, r.ContentLength)}
	return r, nil
}

type blobBody struct{ *io.SectionReader }

func (blobBody) Close() error { return nil }

// A blob reads a Blob, which may be a file of any size, one part at a time.
type blob struct {
	value js.Value
	part  []byte
	start int64
}

func (b *blob) ReadAt(p []byte, at int64) (n int, _ error) {
	for n < len(p) {
		if at < b.start || at >= b.start+int64(len(b.part)) {
			part, err := try(browser, "readBlob", b.value, at, at+partSize)
			if err != nil {
				return n, err
			}
			if b.part, b.start = toGo(part), at; len(b.part) == 0 {
				return n, io.EOF
			}
		}
		copied := copy(p[n:], b.part[at-b.start:])
		n, at = n+copied, at+int64(copied)
	}
	return n, nil
}

// An answer is an http.ResponseWriter that hands its parts to a JavaScript function.
type answer struct {
	tell    js.Value
	header  http.Header
	status  int
	begun   bool
	pending []byte
}

func (a *answer) Header() http.Header { return a.header }

func (a *answer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *answer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	if a.pending = append(a.pending, p...); len(a.pending) >= partSize {
		a.Flush()
	}
	return len(p), nil
}

func (a *answer) Flush() { a.send(false) }

func (a *answer) send(last bool) {
	part := map[string]any{"data": toJS(a.pending), "last": last}
	if a.WriteHeader(http.StatusOK); !a.begun {
		headers := make(map[string]any)
		for name := range a.header {
			headers[name] = a.header.Get(name)
		}
		part["status"], part["headers"] = a.status, headers
	}
	a.begun, a.pending = true, a.pending[:0]
	a.tell.Invoke(part)
}
