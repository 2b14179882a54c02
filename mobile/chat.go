package mobile

import (
	"context"
	"net/http"
	"sync"

	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/platform/localweb"
)

// A chatPage has one handler for as long as its device is open, so that serving a locked page anew does not unlock it.
type chatPage struct {
	mu      sync.Mutex
	handler http.Handler
	stop    func() // returns once the port is closed
}

// ServeChat serves the chat page on a port of this phone alone, and returns the link for a web view. Whoever has the
// link can read and send the device's mail, so give it to no other app. It works until StopChat, Close or the next
// ServeChat, which is how an app gets a new port after the system has taken the last.
func (d *Device) ServeChat() (string, error) {
	d.page.mu.Lock()
	defer d.page.mu.Unlock()
	if err := d.device.Err(); err != nil {
		return "", err
	}
	site, err := localweb.Listen("127.0.0.1:0")
	if err != nil {
		return "", err
	}
	if d.page.handler == nil {
		d.page.handler = chat.Handler(d.device)
	} else {
		d.page.stop()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { site.Serve(ctx, d.page.handler) })
	serving.Go(func() {
		select {
		case <-d.device.Done():
			cancel()
		case <-ctx.Done():
		}
	})
	d.page.stop = func() { cancel(); serving.Wait() }
	return site.URL(), nil
}

// StopChat closes the chat page's port. The device runs on.
func (d *Device) StopChat() {
	d.page.mu.Lock()
	defer d.page.mu.Unlock()
	if d.page.stop != nil {
		d.page.stop()
	}
}
