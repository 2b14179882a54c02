package main

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"tideline.example/driftwood/internal/platform/localweb"
)

// A chatPage is a running device's one page. It takes a port only once someone asks for it.
// Every link leads to the same handler, so a page that is locked stays locked when it is opened again.
type chatPage struct {
	address string
	handler atomic.Pointer[http.Handler]
	ctx     context.Context // ends when the page does
	stop    context.CancelFunc

	mu      sync.Mutex
	site    *localweb.Site
	serving sync.WaitGroup
	err     error
}

func newChatPage(ctx context.Context, address string) *chatPage {
	p := &chatPage{address: cmp.Or(address, "127.0.0.1:0")}
	p.ctx, p.stop = context.WithCancel(ctx)
	return p
}

// show sets what answers from now on.
func (p *chatPage) show(handler http.Handler) { p.handler.Store(&handler) }

func (p *chatPage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	(*p.handler.Load()).ServeHTTP(w, r)
}

func (p *chatPage) open() (*localweb.Site, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.site != nil || p.ctx.Err() != nil {
		return p.site, p.ctx.Err()
	}
	site, err := localweb.Listen(p.address)
	if err != nil {
		return nil, err
	}
	p.site = site
	p.serving.Go(func() {
		defer p.stop()
		p.err = site.Serve(p.ctx, p)
	})
	return site, nil
}

func (p *chatPage) ticket() (string, error) {
	site, err := p.open()
	if err != nil {
		return "", err
	}
	return site.Ticket(), nil
}

func (p *chatPage) close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stop()
	p.serving.Wait()
	return p.err
}
