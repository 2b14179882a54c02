package sim

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A meddler stands between a machine and its links.
type Meddler struct {
	host.Host
	inner host.Machine
	open  []meddledLink
	Speak func(host.Link, wire.Frame)
	Hear  func(host.Link, wire.Frame) // if it is set, it sees each frame before the machine does
}

func (m *Meddler) Layer(h host.Host, start func(host.Host) host.Machine) host.Machine {
	m.Host, m.open = h, nil
	m.inner = start(m)
	return m
}

func (m *Meddler) Dial(route host.Route) host.Link { return meddledLink{m.Host.Dial(route), m} }

func (m *Meddler) Opened(l host.Link) {
	m.open = append(m.open, meddledLink{l, m})
	m.inner.Opened(meddledLink{l, m})
}

func (m *Meddler) Received(l host.Link, f wire.Frame) {
	if m.Hear != nil {
		m.Hear(l, f)
	}
	m.inner.Received(meddledLink{l, m}, f)
}

func (m *Meddler) Closed(l host.Link, err error) {
	meddledLink{l, m}.forget()
	m.inner.Closed(meddledLink{l, m}, err)
}

type meddledLink struct {
	host.Link
	by *Meddler
}

func (l meddledLink) forget() {
	l.by.open = slices.DeleteFunc(l.by.open, func(other meddledLink) bool { return other == l })
}

func (l meddledLink) Send(f wire.Frame) { l.by.Speak(l.Link, f) }

func (l meddledLink) Close() { l.forget(); l.Link.Close() }

func (l meddledLink) Splice(addresses []string) { l.forget(); l.Link.Splice(addresses) }
