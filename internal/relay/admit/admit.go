// Package admit decides when a device's uploads, offers, claims and look-ups go on to a cell.
//
// A relay reads every frame as soon as it can, since most of them finish work: receipts, acks and
// letters that another relay has admitted. New work waits here, and goes on only as fast as the
// cell's relays get through it (window.go). So an overloaded cell keeps its best rate. Senders
// take turns, and one that has been quiet goes first (line.go).
package admit

import (
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mesh"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

const (
	// What may wait, for one sender and for all. A sender that has less than leastQueued is
	// never refused, so others cannot crowd it out.
	senderQueued = 6 << 20 // more than a device's largest window
	allQueued    = 32 << 20
	leastQueued  = 8 << 10

	requestOverhead = 256 // bytes of memory beyond a frame's
	bytesAUnit      = 1024
	// An owner looks for an offered letter's answer under a few days, and for an id's under all.
	bytesARef = bytesAUnit / 8
	bytesAnID = bytesAUnit
)

// A Device is a session, as the gate sees it.
type Device interface {
	// Enter passes an admitted request on to its cell.
	Enter(request wire.Frame)
	// Tell sends the device a frame.
	Tell(wire.Frame)
}

// A Gate holds all of a relay's waiting requests.
type Gate struct {
	node *node.Node
	mesh *mesh.Mesh

	lines   []*line // by cell
	windows map[*mesh.Peer]*window
	queued  int // bytes
	review  host.Alarm
	shares  shares

	reported  tally         // at the last report of a line
	busyUntil time.Duration // by the reports that were believed
}

// A Sender is one device's place at the gate.
type Sender struct {
	gate      *Gate
	device    Device
	queues    []*queue // one for each cell for which it has had requests waiting lately
	queued    int      // bytes
	toldUntil time.Duration
}

// A request is an upload, an offer, a claim, a question or a look-up.
type request struct {
	frame wire.Frame
	to    string // the recipient; empty for a look-up
	size  int    // of a letter's seal, or what other work is worth in such bytes
	bytes int    // of the whole frame, if it has to wait
	at    time.Duration
}

func (r *request) memory() int { return requestOverhead + r.bytes }

// forwarded reports whether the request goes to owners. A look-up is answered here, but waits its
// turn too, since it leads to new work.
func (r *request) forwarded() bool { return r.to != "" }

func (r *request) repeats(earlier request) bool {
	switch f := r.frame.(type) {
	case *wire.Upload:
		other, _ := earlier.frame.(*wire.Upload)
		return other != nil && other.Letter.Sig == f.Letter.Sig && other.Letter.ID == f.Letter.ID
	case *wire.OfferClaim:
		other, _ := earlier.frame.(*wire.OfferClaim)
		return other != nil && other.Claim.Sig == f.Claim.Sig
	}
	return false
}

// busy is what tells a sender that the request was refused, or nil if it can only wait for an answer in vain.
func (r *request) busy() wire.Frame {
	switch f := r.frame.(type) {
	case *wire.Upload:
		return &wire.Rejected{Ref: letter.RefOf(&f.Letter), Reason: wire.Busy}
	case *wire.Offer:
		if len(f.Refs) > 0 {
			return &wire.Rejected{Ref: f.Refs[0], Reason: wire.Busy}
		}
	}
	return nil
}

// units is the request's cost in a window, and in turns. A text is one, and bulk several.
func (r *request) units() int { return 1 + r.size/bytesAUnit }

// New returns a gate that admits nothing until FollowRoster.
func New(n *node.Node, links *mesh.Mesh) *Gate { return &Gate{node: n, mesh: links} }

// FollowRoster must come after the mesh has met a roster's peers. What waits goes to its new cell.
func (g *Gate) FollowRoster() {
	old, known := g.lines, g.windows
	g.lines, g.windows = make([]*line, len(g.node.Roster().Cells)), make(map[*mesh.Peer]*window)
	for cell := range g.lines {
		l := &line{gate: g, home: cell == g.node.Cell()}
		for seat, p := range g.mesh.Cell(cell) {
			w := known[p]
			if w == nil {
				w = newWindow(g.node, p)
			}
			w.opened = l.serve
			g.windows[p], l.windows[seat] = w, w
		}
		g.lines[cell] = l
	}
	for _, l := range old {
		for len(l.queues) > 0 {
			q := l.queues[0]
			r := l.take(q)
			g.lineFor(r).add(q.sender, r)
		}
	}
	for _, l := range g.lines {
		l.serve()
	}
}

func (g *Gate) lineFor(r request) *line {
	if !r.forwarded() {
		return g.lines[max(g.node.Cell(), 0)]
	}
	return g.lines[g.node.Roster().Home(r.to)]
}

// Join gives a device its place.
func (g *Gate) Join(d Device) *Sender { return &Sender{gate: g, device: d} }

// Leave drops what the device has waiting. It offers that again over its next link.
func (s *Sender) Leave() {
	for _, q := range s.queues {
		for q.len() > 0 {
			q.line.take(q)
		}
	}
}

// Upload admits a letter now, or later. A copy goes now or never.
func (s *Sender) Upload(f *wire.Upload) {
	r := request{frame: f, to: f.Letter.To, size: len(f.Letter.Seal)}
	if l := s.gate.lineFor(r); f.Copy && !l.roomForCopy() {
		s.gate.node.Counters.Surplus++
		l.warn(s)
		return
	}
	s.submit(r)
}

// Offer admits an offer now, or later.
func (s *Sender) Offer(f *wire.Offer) {
	s.submit(request{frame: f, to: f.Route.To, size: len(f.Refs) * bytesARef})
}

// Claim admits a claim now, or later.
func (s *Sender) Claim(f *wire.OfferClaim) { s.submit(request{frame: f, to: f.Claim.Route.To}) }

// Ask admits a question about some ids now, or later.
func (s *Sender) Ask(question wire.Frame, to string, ids int) {
	s.submit(request{frame: question, to: to, size: ids * bytesAnID})
}

// Lookup admits a look-up now, or later.
func (s *Sender) Lookup(f *wire.Lookup) { s.submit(request{frame: f}) }

// Warn tells the device if this relay is overloaded. It is for frames that a device sends when its
// answers are late.
func (s *Sender) Warn() { s.gate.lineFor(request{}).warn(s) }

func (s *Sender) submit(r request) {
	g, l := s.gate, s.gate.lineFor(r)
	l.warn(s)
	if len(l.queues) == 0 && l.open() && !l.rests() {
		l.admit(s, r)
		return
	}
	r.bytes = len(wire.Append(nil, r.frame))
	switch {
	case s.queued > senderQueued || s.queued+r.bytes > leastQueued && g.queued > allQueued:
		g.node.Counters.Refused[wire.Busy]++
		if refusal := r.busy(); refusal != nil {
			s.device.Tell(refusal)
		}
	default:
		r.at = g.node.Host.Now()
		l.add(s, r)
		l.serve()
		g.reviewSoon()
	}
}

// MayUnpack reports whether all the letters of a bundle could wait. If not it is refused whole, before the work that it
// stands for, which is up to forty times its own size. Its sender's timeout brings it again.
func (s *Sender) MayUnpack() bool {
	const unpacked = 2 * wire.MostUnpacked // with the letters' headers
	if s.queued+unpacked > senderQueued || s.queued > 0 && s.gate.queued > allQueued {
		s.gate.node.Counters.Refused[wire.Busy]++
		s.Warn()
		return false
	}
	return true
}

func (g *Gate) reviewSoon() {
	g.review.NoLater(g.node.Host, g.node.Host.Now()+timers.AdmissionReview, g.reviewLines)
}

// reviewLines looks for overload. It also serves lines whose
// owners have since fallen silent or lost their links.
func (g *Gate) reviewLines() {
	for _, l := range g.lines {
		l.serve()
		l.review()
		if len(l.queues) > 0 {
			g.reviewSoon()
		}
	}
}

// slowDown says nothing until most of the last wait is over.
func (s *Sender) slowDown(wait time.Duration) {
	now := s.gate.node.Host.Now()
	wait = min(max(wait, timers.LeastSlowDown), wire.MaxSlowDown)
	if s.toldUntil < now+wait/4 {
		s.toldUntil = now + wait
		s.device.Tell(&wire.SlowDown{Wait: wait})
	}
}
