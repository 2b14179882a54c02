// Package chat is the page for people who use a device on a laptop.
package chat

import (
	"embed"
	"io/fs"
	"net/http"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

//go:embed page
var files embed.FS

// Page has the page's own files, which the web app shows too.
func Page() fs.FS {
	page, _ := fs.Sub(files, "page") // the name is a valid one
	return page
}

// Handler serves the page and, while that is not locked, the local API.
func Handler(d *device.Device) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(Page()))
	gate := newLock(d)
	mux.Handle("/v1/", gate.guard(localapi.Handler(d)))
	mux.Handle("GET /keys", gate.guard(keys(d)))
	mux.HandleFunc("POST /lock", gate.lock)
	mux.HandleFunc("GET /waiting", gate.waiting)
	mux.HandleFunc("POST /unlock", gate.unlock)
	return mux
}
