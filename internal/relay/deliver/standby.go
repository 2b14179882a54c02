package deliver

import (
	"slices"
	"sort"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/pace"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/timers"
)

// Every owner watches for the answers to a connected device's letters, so a relay that stalls or withholds costs
// about one round trip. A letter that arrives gets a watch, and a stream that has none left gets one for its first.

type watcher struct {
	watches       []watch
	alarm         host.Alarm
	stepIns       pace.Ration
	steppedAt     time.Duration
	needlessUntil time.Duration // see AnsweredAgain
	rescued       int           // bytes pushed unasked since the last answer
}

type watch struct {
	pace.Flight
	stream *stream
	ref    wire.Ref
}

// notices is how far a stream has backed off, since its mail stays unanswered.
type notices struct {
	watches        int
	progressAt     time.Duration // when one of its letters was last answered
	rounds         int           // in which it was found late
	backedOffUntil time.Duration
	wake           host.Alarm
	pastVoid       wire.Ref   // all letters before it are void
	voidSearch     host.Alarm // goes on past a long run of those
	searched       wire.Ref   // where the search for the starts of chains goes on
	searchedAll    bool       // it has been through the whole queue
}

const (
	noticesAtOnce = 8       // one is enough to make the device turn here
	rescueBytes   = 2 << 10 // pushed unasked to a device that shows no sign of life
	allWatches    = 1 << 18 // in all feeds, beyond one for each stream
	refsANotice   = 4       // of the front of a queue
	startsANotice = 16      // of other chains, which few queues have
)

// retryTimeout is longest at rank 0, where a notice only repairs what the device has dropped.
func (f *Feed) retryTimeout() time.Duration {
	least := time.Millisecond
	if f.all.node.Overloaded() {
		least = timers.OverloadedStandby
	}
	return max(f.prefer.RetryTimeout, least) * [...]time.Duration{4, 1, 2}[f.prefer.Rank]
}

func (f *Feed) watch(st *stream, e mailbox.Entry, from time.Duration) {
	w := &f.watcher
	if e.Ref.IsKeyLetter() {
		f.awaitQuiet(st)
		return
	}
	if st.watches > 0 && f.all.watches >= f.all.mostWatches {
		return // the letter gets its watch when it comes to the front
	}
	ahead := max(int(f.mailbox.Bytes())-e.Size, 0)
	w.watches = append(w.watches, watch{pace.Flight{At: from, Size: sizeOf(e), Ahead: ahead}, st, e.Ref})
	st.watches++
	f.all.watches++
	if !w.alarm.IsSet() {
		w.alarm.Set(f.host, f.due(w.watches[0]), f.checkWatches)
	}
}

// adoptWatch takes the watch of a letter that has aged, which may have begun before others.
func (f *Feed) adoptWatch(adopted watch) {
	w := &f.watcher
	at := len(w.watches)
	for at > 0 && w.watches[at-1].At > adopted.At {
		at--
	}
	w.watches = slices.Insert(w.watches, at, adopted)
	adopted.stream.watches++
	f.all.watches++
	w.alarm.NoLater(f.host, f.due(w.watches[0]), f.checkWatches)
}

// watchFront watches the first letter that the device could take, if there is one.
func (f *Feed) watchFront(st *stream, from time.Duration) {
	st.queue.Next(wire.Ref{}) // keeps the front in memory
	before := st.pastVoid
	if front := st.front(1); len(front) > 0 {
		f.watch(st, front[0], from)
	} else if st.pastVoid != before {
		st.voidSearch.NoLater(f.host, f.host.Now()+10*timers.Breather, func() { f.watchFront(st, from) })
	}
}

// front lists the first few letters that are not void. It passes over only so many that are, and the next call goes on from there.
func (st *stream) front(most int) (letters []mailbox.Entry) {
	if !st.queue.Deliverable() {
		return nil
	}
	skips := 0
	st.queue.Each(st.pastVoid, func(e mailbox.Entry) bool {
		if !e.Void() {
			letters = append(letters, e)
		} else if skips++; len(letters) == 0 {
			st.pastVoid = e.Ref
		}
		return len(letters) < most && skips < skipsATurn
	})
	return letters
}

// leadMayLag reports whether a standby should judge letters by their age. A lead that lags still makes steady progress, so a busy
// mailbox's letters would never count as late. On a slow link that is as it should be. The overload itself lengthens the
// device's timeout, so only its shortest shows the link.
func (f *Feed) leadMayLag() bool {
	return f.all.node.MateLags() && !f.leads() && f.quickest < timers.OverloadedStandby
}

func (f *Feed) exceedsWindow() bool { return f.mailbox.Bytes() > int64(2*f.window.Size()) }

// noticeNewestLate is for such a lead, when more waits than its window holds. The device mostly has the oldest letters, whose acks the lead has yet to read, and only
// one that it lacks makes it turn here.
func (f *Feed) noticeNewestLate(besides *stream) {
	watches, now := f.watcher.watches, f.host.Now()
	late := sort.Search(len(watches), func(i int) bool { return f.due(watches[i]) > now })
	for _, w := range slices.Backward(watches[max(late-noticesAtOnce, 0):late]) {
		if e, waits := w.stream.queue.Find(w.ref); waits && w.stream != besides && !w.stream.follows(e) {
			f.offer(w.stream, []mailbox.Entry{e})
			return
		}
	}
}

func (f *Feed) due(w watch) time.Duration {
	if f.leadMayLag() {
		return w.At + time.Duration(f.prefer.Rank)*timers.LaggingOwner
	}
	return w.DueAt(f.retryTimeout(), f.rate(), f.window.ProgressAt)
}

func (f *Feed) takeWatch() watch {
	first := f.watcher.watches[0]
	f.watcher.watches = pace.Shift(f.watcher.watches)
	first.stream.watches--
	f.all.watches--
	return first
}

// dropMetWatches reports whether the first watch is left unmet. If many are met, it goes on in another turn.
func (f *Feed) dropMetWatches() (unmet bool) {
	for w, looks := &f.watcher, pace.LooksATurn; len(w.watches) > 0; looks-- {
		if looks == 0 {
			w.alarm.Set(f.host, f.host.Now()+timers.Breather, f.checkWatches)
			return false
		}
		st := w.watches[0].stream
		if _, waits := st.queue.Find(w.watches[0].ref); waits {
			return true
		}
		f.takeWatch()
		if !st.ended() && st.watches == 0 && !st.wake.IsSet() {
			f.watchFront(st, st.progressAt)
		}
	}
	f.watcher.alarm.Stop()
	return false
}

func (f *Feed) checkWatches() {
	now := f.host.Now()
	for steps := 0; f.dropMetWatches(); {
		w := f.watcher.watches[0]
		due, resting := f.due(w), now < w.stream.backedOffUntil
		if steps == noticesAtOnce || (due <= now && !resting && !f.mayStepIn()) {
			due = now + f.retryTimeout()
		}
		if due > now {
			f.watcher.alarm.Set(f.host, due, f.checkWatches)
			return
		}
		f.takeWatch()
		if !resting {
			f.watcher.steppedAt = now
			f.stepIn(w)
			f.backOff(w.stream)
			if steps++; steps == 1 && f.leadMayLag() && f.exceedsWindow() {
				f.noticeNewestLate(w.stream)
			}
		}
	}
}

// mayStepIn rations steps. A failed relay needs one for each device, but overload makes every
// letter late, and then stepping in only adds to it. A device's first steps are outside the
// relay's ration, so that no other relay can use that up and then withhold.
func (f *Feed) mayStepIn() bool {
	now := f.host.Now()
	// Each needless notice brings an ack for all three owners. A liar can make steps seem needless, so it only spaces them out.
	if now < min(f.watcher.needlessUntil, f.watcher.steppedAt+timers.NeedlessStepIn) && f.all.node.Overloaded() && !f.exceedsWindow() {
		return false
	}
	if f.watcher.stepIns.Take(now, timers.DeviceStepIn, 2) {
		return true
	}
	return now >= f.watcher.needlessUntil && f.all.stepIns.Take(now, timers.RelayStepIn, 500)
}

// AnsweredAgain follows an answer that this relay had already. So its letter was not lost, and this relay is only
// behind with its reading. More steps would bring more such answers, and put it further behind.
func (f *Feed) AnsweredAgain() { f.watcher.needlessUntil = f.host.Now() + timers.DeviceStepIn }

// stepIn sends a notice. If the letters are hardly larger than that, and nothing at all is being
// answered, it sends them instead, which saves the device a round trip.
func (f *Feed) stepIn(w watch) {
	st := w.stream
	bytes := int(min(st.queue.Bytes(), 2*rescueBytes)) - st.queue.Len()*mailbox.LetterOverhead/2
	untried := st.rounds == 0 && st.flying == 0 && len(st.postponed) == 0
	if f.prefer.Rank != 1 || !untried || f.window.ProgressAt > w.At || st.queue.Bytes() >= 2*rescueBytes || f.watcher.rescued+bytes > rescueBytes {
		f.sendNotice(st, w.ref)
		return
	}
	f.watcher.rescued, f.granted = f.watcher.rescued+bytes, largeForAWant
	for _, e := range slices.DeleteFunc(st.front(mostAsked), isKeyLetter) {
		st.ask(e.Ref)
	}
	f.enqueue(st)
	f.pump()
}

// sendNotice lists the letters that the device may be able to take at once: the first few, and those that start
// other chains. A letter that is stuck for good thus hides none behind it.
func (f *Feed) sendNotice(st *stream, late wire.Ref) {
	front, starts := refsANotice, startsANotice
	// In an overload the answers are mostly on their way, and each ref would bring one more.
	if len(st.shelved) > 0 || f.all.node.Overloaded() {
		front, starts = 1, 1
	}
	letters := slices.Concat(st.front(front), st.chainStarts(starts))
	if e, _ := st.queue.Find(late); !st.follows(e) && !e.Void() {
		letters = append(letters, e)
	}
	slices.SortFunc(letters, func(a, b mailbox.Entry) int { return a.Ref.Compare(b.Ref) })
	f.offer(st, slices.DeleteFunc(slices.Compact(letters), isKeyLetter))
}

func (f *Feed) offer(st *stream, letters []mailbox.Entry) {
	to := f.mailbox.Address()
	var offer *wire.Offer
	for _, e := range letters {
		route := wire.Route{From: st.queue.From(), FromKey: e.Sender().KeyID(), To: to.Name, ToKey: to.Key}
		if offer != nil && offer.Route != route {
			f.link.Send(offer)
			offer = nil
		}
		if offer == nil {
			offer = &wire.Offer{Route: route}
		}
		offer.Refs = append(offer.Refs, e.Ref)
	}
	if offer != nil {
		f.link.Send(offer)
	}
}

// chainStarts lists letters that do not come straight behind their after, each with the next few of its chain.
// Each call searches another stretch of a long queue.
func (st *stream) chainStarts(most int) (starts []mailbox.Entry) {
	from, before, looked := st.searched, st.searched, 0
	st.searched = wire.Ref{}
	left := 0 // of the present chain
	st.queue.Each(from, func(e mailbox.Entry) bool {
		if looked == skipsATurn || len(starts) == most {
			st.searched = before
			return false
		}
		if e.Ref != from && e.After != before {
			left = refsANotice
		}
		if left > 0 && !e.Void() {
			starts, left = append(starts, e), left-1
		}
		before, looked = e.Ref, looked+1
		return true
	})
	st.searchedAll = st.searchedAll || st.searched.IsZero()
	return starts
}

// follows reports whether a letter's after still waits.
func (st *stream) follows(e mailbox.Entry) bool {
	_, waits := st.queue.Find(e.After)
	return waits
}

// backOff rests a late stream, and then watches it again. The rests grow only once every chain has been noticed.
func (f *Feed) backOff(st *stream) {
	if st.searchedAll || st.rounds == 0 {
		st.rounds++
	}
	st.backedOffUntil = f.host.Now() + pace.Backoff(f.retryTimeout(), 2*st.rounds-1, timers.SlowestNotice)
	st.wake.Set(f.host, st.backedOffUntil, func() { f.watchFront(st, f.host.Now()) })
}

// tryAfresh ends a stream's rest once the device may have what it lacked, since the next notice could be
// minutes away. It reports whether the stream was resting, and the caller must then watch it.
func (st *stream) tryAfresh() (rested bool) {
	rested = st.wake.IsSet()
	st.wake.Stop()
	st.rounds, st.backedOffUntil = 0, 0
	return rested
}
