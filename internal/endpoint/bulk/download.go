package bulk

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/budget"
	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/lists"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// DownloadHooks connect a Downloader to the inbox.
type DownloadHooks struct {
	Moved   func(wire.Blob) // more of it has come, or all
	Lacking func(wire.Blob) // two owners say that they have no more of it
}

// A Downloader fetches each blob from one home relay, its source, which sends only what it is granted.
//
// If the source falls silent, the next relay is asked, and takes over if it has more.
// A source is dry when it has sent all that it has, since the sender is still uploading. A blob that stays
// dry, or is dry while others wait for their turn, is parked: no relay is granted anything, and each says
// when it has more (listen.go).
type Downloader struct {
	mover
	hooks DownloadHooks

	downloads map[wire.Blob]*download
	running   []*download // see line.go
	line      line[*download]
	opened    []*download // that have ports, the oldest first
	rota      rota
	flushing  bool // it waits for the disk
}

type download struct {
	*shelf.Filling
	transfer
	turn   *list.Element // in the rota
	source *port
	urgent bool // it is the body of a text, and goes before any attachment
	parked bool
	stale  bool          // it is parked, and has stood still for a while
	askAt  time.Duration // when another relay may next be asked whether it is overloaded too
	fed    time.Duration // until when the owners count as bringing it; see Feeding
}

const (
	mostAtOnce   = 6
	mostUnsynced = 8 << 20
	// dryWait is how long a dry source may be silent before another is asked, beyond the link's timeout.
	dryWait = time.Second
	// crawlRest is the pause after each frame while the download crawls.
	crawlRest = 16 * time.Second
	// parkAfter is how many waits in a row bring nothing before a blob is parked.
	parkAfter = 3
	// askAgainAfter is how long a relay's word holds that it has not saved a blob.
	askAgainAfter = 10 * time.Second
)

// NewDownloader returns one with nothing to do.
func NewDownloader(env *env.Env, links *links.Set, shelf *shelf.Shelf, hooks DownloadHooks) *Downloader {
	return &Downloader{mover: mover{env: env, links: links, shelf: shelf}, hooks: hooks, downloads: make(map[wire.Blob]*download)}
}

func (d *download) dry() bool { return d.source != nil && d.source.answered && d.source.have <= d.Have }

func (d *download) doubted() bool { return d.source != nil && d.source.doubted }

func (d *download) left() int { return d.Blob.Chunks() - d.Have }

// Start fetches a blob that is held and not whole. One that is parked is asked for again. Urgent says that a text
// waits for it.
func (x *Downloader) Start(b wire.Blob, urgent bool) {
	switch d := x.downloads[b]; {
	case d == nil:
		d = &download{Filling: x.shelf.Fill(b), urgent: urgent}
		x.downloads[b] = d
		x.joinLine(d)
		x.pump()
	case d.parked:
		d.urgent = urgent
		x.listen(d)
	default:
		d.urgent = urgent
		x.line.fix(d)
	}
}

// Stop keeps what has come.
func (x *Downloader) Stop(b wire.Blob) {
	d := x.downloads[b]
	if d == nil {
		return
	}
	d.alarm.Stop()
	x.hangUp(d)
	delete(x.downloads, b)
	x.withdraw(d)
	x.fillPlaces()
	x.pump()
}

// Save stores all that has come, for a device that is stopping.
func (x *Downloader) Save() {
	for _, d := range slices.SortedFunc(maps.Values(x.downloads), byTurn) {
		d.Save()
	}
}

// Fetched is how many bytes of a blob have come.
func (x *Downloader) Fetched(b wire.Blob) int64 {
	if d := x.downloads[b]; d != nil {
		return b.Bytes(d.Have)
	}
	return x.shelf.Stored(b)
}

// Started reports whether a blob is being fetched, or is parked.
func (x *Downloader) Started(b wire.Blob) bool { return x.downloads[b] != nil }

// Gone reports whether a blob is parked, and two owners say that they have no more of it and expect none from their disks or from other relays.
func (x *Downloader) Gone(b wire.Blob) bool {
	d := x.downloads[b]
	return d != nil && d.stale && len(slices.DeleteFunc(d.dryPorts(), func(p *port) bool { return p.mending })) >= 2
}

// Lacked reports whether a blob is parked, and two owners say that they have no more of it for now.
func (x *Downloader) Lacked(b wire.Blob) bool { return x.Started(b) && x.downloads[b].stranded() }

// Unexpected is Gone, for owners that await no upload of the blob either.
func (x *Downloader) Unexpected(b wire.Blob) bool {
	return x.Lacked(b) && len(slices.DeleteFunc(x.downloads[b].dryPorts(), func(p *port) bool { return p.mending || p.claimed })) >= 2
}

// A Holding is what an owner says of a blob.
type Holding uint8

const (
	Unsaid  Holding = iota
	Whole           // it has all of it
	Mending         // it expects the rest from its disk or from another relay
	Lacking
)

// Holdings has the word of the owners that have given any. A relay does not say unasked that it has the rest, so each
// call also asks those whose word is missing or old.
func (x *Downloader) Holdings(b wire.Blob) map[roster.Key]Holding {
	d, words := x.downloads[b], make(map[roster.Key]Holding)
	if d == nil {
		return nil
	}
	for _, path := range x.owners() {
		p := d.portOn(path)
		if p != nil {
			words[path.Relay().Key] = p.holding
		}
		if p == nil || (p != d.source && p.holding != Whole && p.answered && x.env.Now() > p.askedAt+askAgainAfter) {
			x.open(d, path, 0)
		}
	}
	return words
}

func holdingOf(p *port, b wire.Blob) Holding {
	switch {
	case p.have == b.Chunks():
		return Whole
	case p.mending:
		return Mending
	}
	return Lacking
}

// Mender returns an owner that expects the rest of a blob from its disk or from another relay. It is not believed if the other two are
// sure that they never had it. Then it was not saved, or two of the three have failed.
func (x *Downloader) Mender(b wire.Blob) (owner roster.Key, found bool) {
	if d := x.downloads[b]; d != nil && len(slices.DeleteFunc(d.dryPorts(), func(p *port) bool { return p.mending || !p.sure })) < 2 {
		if p := lists.Find(d.ports, func(p *port) bool { return p.mending }); p != nil {
			return p.path.Relay().Key, true
		}
	}
	return owner, false
}

// owners lists the paths to the home relays, the best first.
func (x *Downloader) owners() []*links.Path {
	return slices.DeleteFunc(slices.Clone(x.links.Ranked()), func(p *links.Path) bool { return !p.AtHome() })
}

// PathsChanged follows a path that has opened or closed.
func (x *Downloader) PathsChanged() {
	for _, d := range x.opened {
		d.ports = slices.DeleteFunc(d.ports, func(p *port) bool { return p.path.Closed() })
		if d.source != nil && d.source.path.Closed() {
			d.source, d.flights = nil, nil
			d.alarm.Stop()
		}
		x.rota.follow(d)
	}
	x.opened = slices.DeleteFunc(x.opened, func(d *download) bool { return !d.isOpen() })
	for _, d := range x.opened {
		for _, path := range x.owners() {
			if d.parked && d.portOn(path) == nil {
				x.open(d, path, 0)
			}
		}
	}
	x.fillPlaces()
	x.pump()
}

// open starts a transfer afresh, with a grant of so many chunks. The relay always answers.
func (x *Downloader) open(d *download, path *links.Path, chunks int) {
	if !d.isOpen() {
		x.admit(d)
	}
	p := d.portOn(path)
	if p == nil {
		x.lastHandle++
		p = &port{path: path, handle: x.lastHandle}
		d.ports = append(d.ports, p)
	}
	if p.answered || p.askedAt == 0 { // or else the next answer may be to the earlier question
		p.askedAt = x.env.Now()
	}
	p.answered, p.got, p.until = false, d.Have, min(d.Have+chunks, d.Blob.Chunks())
	path.Send(&wire.Fetch{Handle: p.handle, Blob: &d.Blob, From: d.Have, Until: p.until, Run: x.window.Run(), Body: d.urgent})
}

// pump grants what the window allows. A dry blob's grant takes nothing from the others, and nor does the
// one run that a doubted source gets.
func (x *Downloader) pump() {
	owners := x.owners()
	x.callUp()
	if len(x.running) == 0 || len(owners) == 0 || x.waitsForDisk() || !x.links.HasRoom(budget.Chunks, &x.unheld, x.pump) {
		return
	}
	x.window.Begin(x.env.Now(), x.links.Budget().RoundTrip(), x.links.Budget().DownRate())
	x.window.StartWithin(x.links.Budget().BlindRoom())
	x.makeWay()
	flying := 0
	for _, d := range x.running {
		if !d.dry() && !d.doubted() {
			flying += d.flying()
		}
	}
	if crawls, at := x.crawls(); crawls && (flying > 0 || x.env.Now() < at+crawlRest) {
		x.pause(at+crawlRest, x.pump)
		return
	}
	places := mostAtOnce
	for _, d := range x.running {
		if !d.doubted() {
			places--
		}
		if places < 0 {
			break
		}
		switch until := d.postponed(); {
		case until > x.env.Now():
			d.audit.at, d.audit.chunks = until, d.Have
			x.pause(until, x.pump)
		case d.dry() || d.doubted():
			x.grant(d, owners, d.flying())
		default:
			flying = x.grant(d, owners, flying)
		}
	}
	x.pause(x.window.HeldUntil(), x.pump)
}

// crawls reports a link that seems to have become one of the thinnest, while the budget still has its old rate. The search for a
// roster then counts on time that the link lacks, and its datagrams would be dropped behind the chunks (P3).
func (x *Downloader) crawls() (crawls bool, landedAt time.Duration) {
	crawls, landedAt = x.window.Crawls()
	return crawls && x.links.Budget().BestRate() > 3*pace.LeastRate, landedAt
}

func (x *Downloader) waitsForDisk() bool {
	if store := x.env.Store; !x.flushing && (store.Unsynced() > mostUnsynced || store.Failing() != nil) {
		x.flushing = true
		store.Sync(func() {
			x.flushing = false
			x.pump()
		})
	}
	return x.flushing
}

// grant returns the bytes that are then on their way.
func (x *Downloader) grant(d *download, owners []*links.Path, flying int) int {
	now, idle, granted := x.env.Now(), len(d.flights) == 0, d.Have
	if !idle {
		granted = d.flights[len(d.flights)-1].end
	}
	until := granted
	for until < d.Blob.Chunks() && x.window.Room(flying, now) > 0 && !(d.doubted() && len(d.flights) > 0) {
		end := min(until+x.window.Run(), d.Blob.Chunks())
		size := int(d.Blob.Bytes(end) - d.Blob.Bytes(until))
		d.flights = append(d.flights, flight{x.window.Launch(size, flying, now), end})
		until, flying = end, flying+size
		x.links.Budget().Expect(size)
	}
	switch {
	case until == granted:
		return flying
	case d.source == nil:
		path := owners[max(slices.Index(owners, x.favourite), 0)]
		x.open(d, path, until-d.Have)
		d.source, d.audit.at, d.audit.chunks = d.portOn(path), now, d.Have
		if d.fed == 0 {
			d.fed = now + x.feedingGrace()
		}
	default:
		d.source.until = max(d.source.until, until)
		d.source.path.Send(&wire.Fetch{Handle: d.source.handle, From: d.Have, Until: d.source.until, Run: x.window.Run()})
	}
	// It may have waited for its turn, which says nothing of its source. But a source can bring about a crawl.
	if crawls, _ := x.crawls(); idle && now > d.stall.since && !crawls {
		d.audit.at, d.audit.chunks = now, d.Have
	}
	if idle {
		d.stall.end(now)
	}
	x.watch(d)
	return flying
}

// TakeChunks takes true chunks from any relay that was asked.
func (x *Downloader) TakeChunks(from *links.Path, f *wire.Chunks) {
	d := lists.Find(x.opened, func(d *download) bool { return d.addressee(from, f.Handle) != nil })
	if d == nil {
		return
	}
	p, end := d.portOn(from), f.First+blob.Count(f.Data)
	first, now := !p.answered, x.env.Now()
	if first || end > p.got && end <= p.until {
		from.Earned()
	}
	if first || f.Have > p.have { // a relay that takes back its word is silent, not dry
		p.have = min(f.Have, d.Blob.Chunks())
	}
	p.answered, p.got = true, max(p.got, min(end, p.until))
	p.busyUntil, p.mending, p.claimed, p.sure = now+f.Wait, f.Mending, f.Claimed, f.Sure
	p.holding = holdingOf(p, d.Blob)
	if p == d.former && len(f.Data) > 0 {
		d.former, d.stall.mistakes = nil, d.stall.mistakes+1
	}
	fresh := 0
	if len(f.Data) > 0 && x.env.Store.Failing() == nil {
		fresh, _ = d.Add(f) // a false run counts as silence
		p.doubted = p.doubted && fresh == 0
		x.links.Budget().NoteBulk()
	}
	if fresh > 0 {
		x.noteFed(d, fresh)
		x.rota.quiet = 0
		x.line.fix(d)
	}
	timed := func(flight) bool { return p == d.source && !f.Waited }
	switch parked := d.parked; {
	case d.Whole():
		x.land(&d.transfer, d.Have, timed)
		x.favourite = from
		x.Stop(d.Blob)
	case parked && (p.have > d.Have || fresh > 0):
		x.unpark(d, p)
	case d.stranded():
		x.hooks.Lacking(d.Blob)
	case fresh > 0:
		x.land(&d.transfer, d.Have, timed)
		x.advance(d, p)
	case !first || parked || !d.stall.blamesRelay(p, &x.window, now) || f.Wait > 0:
	case p.have > d.Have:
		x.turn(d, p)
	case d.source != nil:
		d.source.doubted = d.source.doubted || !d.dry()
		d.source.have = d.Have // its sender may have withdrawn the blob, so it counts as dry
	}
	// One overloaded relay holds nothing up, so a second is asked.
	if p == d.source && f.Wait > 0 && !d.Whole() && d.postponed() <= now && now >= d.askAt {
		d.askAt = now + max(f.Wait/2, x.links.Budget().RetryTimeout())
		x.probe(d)
	}
	if fresh > 0 {
		x.hooks.Moved(d.Blob)
	}
	x.pump()
}

func (d *download) stranded() bool { return d.stale && len(d.dryPorts()) >= 2 }

// dryPorts are those whose relays say that they have no more than the device.
func (d *download) dryPorts() []*port {
	return slices.DeleteFunc(slices.Clone(d.ports), func(p *port) bool { return !p.answered || p.have > d.Have })
}

// advance follows new chunks.
func (x *Downloader) advance(d *download, from *port) {
	if from == d.source {
		x.review(d)
	}
	if d.source != nil {
		x.favourite = d.source.path
	}
	d.stall.end(x.env.Now())
	x.watch(d)
}

// Busy reports whether a relay has, or may have, more of a blob that is being fetched.
func (x *Downloader) Busy() bool {
	return len(x.line) > 0 || slices.ContainsFunc(x.running, func(d *download) bool { return !d.dry() })
}
