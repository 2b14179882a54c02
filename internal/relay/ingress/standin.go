package ingress

import (
	"container/list"
	"time"

	"tideline.example/driftwood/internal/platform/recent"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/internal/relay/timers"
)

// While a cell is down, each of its devices listens at the next cell in line for its name. That cell stands in: it joins
// senders to the device, and passes their frames on. It stores nothing and gives no receipt, so nothing becomes saved.

// These bound a stand-in's memory to about 40 MB. A call that is pushed out is made again.
const (
	mostCalls    = 1 << 16
	mostPassages = 1 << 15
)

type standIn struct {
	in        *Ingress
	listeners map[string]*listener
	inboxes   map[string]*callers // by recipient
	calls     map[caller]*call
	oldest    list.List // of all the calls
	passages  *recent.Map[passageKey, *passage]
	alarms    passedAlarms
}

// A listener is the latest session of a name that has asked for calls.
type listener struct {
	*session
	wanted      int // calls
	readsAlarms bool
}

// callers are the calls for one name. Each stays until she accepts it, since her link may be dead unseen.
type callers struct {
	line list.List
	next *list.Element // the first that her listener has not been given, or nil
}

// A caller has one call at a time. The entry relay is part of it, so that no liar can replace a call that came through another.
type caller struct {
	from, to string
	entry    host.Link
}

type call struct {
	caller
	frame         wire.Passing // without its card, which many share
	card          *card.Card
	origin        node.Origin
	at            time.Duration
	inLine, inAll *list.Element
}

type passageKey struct {
	route wire.Route
	call  wire.PassageNonce
}

// A passage is a call that a listener has been given.
type passage struct {
	origin node.Origin
	to     *session
	credit int // the bytes that may go to her before she speaks again
}

func newStandIn(in *Ingress) *standIn {
	return &standIn{
		in: in, listeners: make(map[string]*listener), inboxes: make(map[string]*callers), calls: make(map[caller]*call),
		passages: recent.New[passageKey, *passage](mostPassages),
	}
}

// Listeners counts the devices of other cells for which this relay stands in.
func (in *Ingress) Listeners() int { return len(in.standIn.listeners) }

func (s *session) isOver() bool { return sessionOn(s.contact) != s }

// mayPass is false if either key has lost its name, or if the relay may lack an end that says so.
func (st *standIn) mayPass(route *wire.Route) bool {
	cards := st.in.cards
	return st.in.ready() && cards.Complete() && !cards.View(route.From).Excludes(route.FromKey) && !cards.View(route.To).Excludes(route.ToKey)
}

// TakePassing takes a sender's frame from an entry relay, which may be lying about who sent it. The recipient can tell.
func (in *Ingress) TakePassing(from node.Origin, f *wire.Passing) {
	st := in.standIn
	if f.Back {
		return
	}
	if f.Kind == wire.Call {
		st.takeCall(from, f)
		return
	}
	key := passageKey{f.Route, f.Call}
	p, _ := st.passages.Get(key)
	if p != nil && p.origin != from {
		return
	}
	passes := p != nil && !p.to.isOver() && !p.to.congested() && f.Size() <= p.credit && st.mayPass(&f.Route)
	if passes && (f.Kind == wire.Data || f.Kind == wire.HangUp) {
		p.credit -= f.Size()
		p.to.contact.Send(f)
	}
	if !passes || f.Kind != wire.Data {
		st.passages.Delete(key)
	}
	if !passes && f.Kind == wire.Data {
		in.owner.Reply(from, f.HungUp())
	}
}

func (st *standIn) takeCall(from node.Origin, f *wire.Passing) {
	cards, route := st.in.cards, &f.Route
	sender := cards.Check(f.Card)
	switch {
	case sender == nil || sender.Name != route.From || sender.KeyID() != route.FromKey || cards.MayUpload(sender) != wire.None:
		return
	case cards.View(route.To).Excludes(route.ToKey):
		st.in.owner.Reply(from, cards.Answer(route.To))
		return
	}
	c := &call{caller: caller{route.From, route.To, from.Entry}, frame: *f, card: cards.View(route.From).Holder, origin: from, at: st.in.node.Host.Now()}
	c.frame.Card = nil
	if earlier := st.calls[c.caller]; earlier != nil {
		st.drop(earlier)
	} else if len(st.calls) == mostCalls {
		st.drop(st.oldest.Front().Value.(*call))
	}
	waiting := st.inboxes[c.to]
	if waiting == nil {
		waiting = new(callers)
		st.inboxes[c.to] = waiting
	}
	st.calls[c.caller], c.inLine, c.inAll = c, waiting.line.PushBack(c), st.oldest.PushBack(c)
	if waiting.next == nil {
		waiting.next = c.inLine
	}
	st.giveCalls(c.to)
}

func (st *standIn) drop(c *call) {
	waiting := st.inboxes[c.to]
	if waiting.next == c.inLine {
		waiting.next = c.inLine.Next()
	}
	waiting.line.Remove(c.inLine)
	if waiting.line.Len() == 0 {
		delete(st.inboxes, c.to)
	}
	st.oldest.Remove(c.inAll)
	delete(st.calls, c.caller)
}

// listen takes a device's word that its link has room for more calls. A new session is given all that wait.
func (st *standIn) listen(s *session, calls int, readsAlarms bool) {
	name := s.card.Name
	if st.in.node.Owns(name) {
		return
	}
	l := st.listeners[name]
	if l == nil || l.session != s {
		l = &listener{session: s, readsAlarms: readsAlarms}
		st.listeners[name] = l
		if waiting := st.inboxes[name]; waiting != nil {
			waiting.next = waiting.line.Front()
		}
	}
	l.wanted = min(l.wanted+calls, wire.MaxCalls)
	st.giveCalls(name)
}

func (st *standIn) giveCalls(name string) {
	l, waiting := st.listeners[name], st.inboxes[name]
	for l != nil && !l.isOver() && l.wanted > 0 && waiting != nil && waiting.next != nil {
		c := waiting.next.Value.(*call)
		waiting.next = waiting.next.Next()
		key := passageKey{c.frame.Route, c.frame.Call}
		if p, _ := st.passages.Get(key); c.frame.Route.ToKey != l.key || !st.mayPass(&key.route) || p != nil && p.to == l.session {
			continue
		}
		st.passages.Put(key, &passage{origin: c.origin, to: l.session})
		given := c.frame
		given.Card = c.card.Bytes()
		l.contact.Send(&given)
		l.wanted--
	}
}

// passBack takes what a recipient says to a sender.
func (st *standIn) passBack(s *session, f *wire.Passing) {
	key := passageKey{f.Route, f.Call}
	p, _ := st.passages.Get(key)
	if p == nil || p.to != s || !st.mayPass(&f.Route) {
		if f.Kind != wire.HangUp {
			s.Tell(f.HungUp())
		}
		return
	}
	if c := st.calls[caller{f.Route.From, f.Route.To, p.origin.Entry}]; c != nil && c.frame.Call == f.Call {
		st.drop(c)
	}
	p.credit = f.Window + wire.MaxPassed + 1<<10 // one frame may overrun a window, and those that only say Seen take none of it
	if f.Kind == wire.HangUp {
		st.passages.Delete(key)
	}
	st.in.owner.Reply(p.origin, f)
}

func (st *standIn) housekeep() {
	for e := st.oldest.Front(); e != nil && st.in.node.Host.Now() > e.Value.(*call).at+timers.CallLife; e = st.oldest.Front() {
		st.drop(e.Value.(*call))
	}
	for name, l := range st.listeners {
		if l.isOver() {
			delete(st.listeners, name)
		}
	}
}
