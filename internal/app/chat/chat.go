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
	mux := Calls(d)
	mux.Handle("/", http.FileServerFS(Page()))
	return mux
}

// Calls is Handler for a host that has the page's files already.
func Calls(d *device.Device) *http.ServeMux {
	mux := http.NewServeMux()
	gate := newLock(d)
	mux.Handle("/v1/", gate.guard(localapi.Handler(d)))
	mux.Handle("GET /keys", gate.guard(keys(d)))
	mux.HandleFunc("POST /lock", gate.lock)
	mux.HandleFunc("GET /waiting", gate.waiting)
	mux.HandleFunc("POST /help", gate.press)
	mux.HandleFunc("GET /help", gate.followPress)
	mux.HandleFunc("POST /unlock", gate.unlock)
	return mux
}
