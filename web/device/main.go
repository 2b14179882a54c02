//go:build js

// Command device is the whole device, for a browser's worker. It gives the device its host: files in a volume,
// WebSockets, and the browser's web client. web/app/worker.js starts it, and is the other side of each call here.
package main

import (
	"errors"
	"log/slog"
	"os"
	"syscall"
	"syscall/js"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/app/seam"
	"tideline.example/driftwood/internal/app/webapp"
	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/volume"
)

// browser has what worker.js offers.
var browser = js.Global().Get("browser")

func main() {
	devicedir.Stretch = stretch
	files, err := mount()
	if err != nil {
		end(err)
		return
	}
	handler := webapp.Handler(webapp.Host{
		Dir:     "/device",
		Options: device.Options{Dial: egress.TakingTurns(dialWebSocket), Log: slog.New(slog.NewTextHandler(os.Stderr, nil))},
		Seams:   seam.Seams{Web: webClient{}, Browser: true},
	})
	browser.Call("ready", js.FuncOf(files.serve), js.FuncOf(func(_ js.Value, args []js.Value) any {
		return serveCall(handler, args[0], args[1])
	}))
	select {}
}

// end has the worker stopped, and tells the page which screen explains that.
func end(err error) {
	reason := "failed"
	switch {
	case errors.Is(err, volume.ErrDamaged):
		reason = "damaged"
	case errors.Is(err, syscall.ENOSPC):
		reason = "full"
	}
	browser.Call("end", reason, err.Error())
}

func toGo(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}

var uint8Array = js.Global().Get("Uint8Array")

func toJS(data []byte) js.Value {
	array := uint8Array.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// try turns what JavaScript throws into an error.
func try(object js.Value, method string, args ...any) (result js.Value, err error) {
	defer func() {
		if thrown := recover(); thrown != nil {
			if err, _ = thrown.(error); !errors.As(err, new(js.Error)) {
				panic(thrown)
			}
		}
	}()
	return object.Call(method, args...), nil
}
