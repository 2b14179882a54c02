package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The shape of everyday traffic.
const (
	teamSize      = 8
	perDispatcher = 200 // devices
	maxAudience   = 50  // of one broadcast

	// Shares of all sends. The rest stays within a team.
	broadcastShare = 0.05
	dispatchShare  = 0.20
	reportShare    = 0.15

	attachmentShare = 0.005
	maxAttachment   = 256 << 10

	// benchSize is the body of the comparisons with other systems.
	benchSize = 256
)

// poisson calls send at random times between two shares of the duration, at a rate a second.
func (b *builder) poisson(from, to, rate float64, send func(at float64)) {
	if rate <= 0 {
		return
	}
	perRun := rate * b.Duration().Seconds()
	for at := from + b.traffic.ExpFloat64()/perRun; at < to; at += b.traffic.ExpFloat64() / perRun {
		send(at)
	}
}

// weights draws numbers from 0 with given odds. It holds their running sum.
type weights []float64

func newWeights(n int, weight func(i int) float64) weights {
	w, sum := make(weights, n), 0.0
	for i := range w {
		sum += weight(i)
		w[i] = sum
	}
	return w
}

func (w weights) draw(r *rand.Rand) int {
	i, _ := slices.BinarySearch(w, r.Float64()*w[len(w)-1])
	return i
}

func zipf(n int) weights { return newWeights(n, func(i int) float64 { return 1 / float64(i+1) }) }

// textSize is mostly a line or two, and sometimes a page.
func (b *builder) textSize() int {
	return min(max(int(120*math.Exp(0.9*b.traffic.NormFloat64())), MinSize), 4000)
}

// size is a text or, now and then, an attachment from a Pareto tail.
func (b *builder) size() int {
	if b.traffic.Float64() >= attachmentShare {
		return b.textSize()
	}
	return int(min(4096*math.Exp(b.traffic.ExpFloat64()/1.2), maxAttachment))
}

// dispatchers counts them. They are the first devices, and device n reports to n % dispatchers.
func (b *builder) dispatchers() int { return max(2, b.people/perDispatcher) }

// other returns a device from first up to last that is not the given one.
func (b *builder) other(not, first, last int) int {
	for {
		if n := first + b.traffic.IntN(last-first); n != not {
			return n
		}
	}
}

// talk fills the run with everyday traffic: a few very busy dispatchers, teams
// whose members differ widely in how much they write, and broadcasts.
func (b *builder) talk() { b.talkAt(0, 1, b.rate) }

// talkAt is talk at a rate, between two shares of the duration.
func (b *builder) talkAt(begin, end, rate float64) {
	dispatchers := b.dispatchers()
	workers := newWeights(b.people-dispatchers, func(int) float64 { return math.Exp(0.8 * b.traffic.NormFloat64()) })
	b.poisson(begin, end, rate*(1-broadcastShare), func(at float64) {
		n := dispatchers + workers.draw(b.traffic)
		switch kind := b.traffic.Float64() * (1 - broadcastShare); {
		case kind < dispatchShare:
			b.send(at, n%dispatchers, n, b.size())
		case kind < dispatchShare+reportShare:
			b.send(at, n, n%dispatchers, b.size())
		default:
			first := max(min(n-n%teamSize, b.people-teamSize), 0)
			b.send(at, n, b.other(n, first, min(first+teamSize, b.people)), b.size())
		}
	})
	area := b.people/dispatchers - 1
	audience := min(area, maxAudience)
	b.poisson(begin, end, rate*broadcastShare/float64(audience), func(at float64) {
		from, first, size := b.traffic.IntN(dispatchers), b.traffic.IntN(area), b.textSize()
		for i := range audience {
			b.send(at, from, from+dispatchers*(1+(first+i)%area), size)
		}
	})
}

// everyday is talk with 5% of the workers absent: some to the end, some at first, some for a while.
func (b *builder) everyday() {
	b.talk()
	first := b.dispatchers()
	absent := b.traffic.Perm(b.people - first)[:min(b.portion(0.05), b.people-first)]
	for i := range absent {
		absent[i] += first
	}
	hands := deal(absent, 3)
	b.StartOffline = slices.Concat(b.StartOffline, hands[0], hands[1])
	b.do(0.7, Online, Args{Devices: list(hands[0]...)})
	b.do(0.2, Offline, Args{Devices: list(hands[2]...)})
	b.do(0.6, Online, Args{Devices: list(hands[2]...)})
}

// chat gives some devices steady traffic of their own with a partner each, both ways.
func (b *builder) chat(devices []int, rate float64) {
	for _, n := range devices {
		partner := b.other(n, 0, b.people)
		b.poisson(0, 1, rate, func(at float64) { b.send(at, n, partner, b.textSize()) })
		b.poisson(0, 1, rate, func(at float64) { b.send(at, partner, n, b.textSize()) })
	}
}

// couriers makes mail that only the relays hold. At each time a wave of devices
// writes, mostly to others that stay away until the run settles, and is
// destroyed as soon as it sees "saved". It comes before the common traffic.
func (b *builder) couriers(times ...float64) {
	const lettersEach, most = 24, 300 // more would swamp the rate that a large workload is meant to have
	sleepers := b.reserve(min(b.portion(0.1), most))
	b.StartOffline = append(b.StartOffline, sleepers...)
	waves := deal(b.reserve(max(len(times), min(b.portion(0.15), most))), len(times))
	for i, wave := range waves {
		for _, n := range wave {
			to := []int{pick(b.traffic, sleepers), pick(b.traffic, sleepers), pick(b.traffic, sleepers), b.traffic.IntN(b.dispatchers())}
			for range lettersEach {
				b.send(times[i]-0.02*b.traffic.Float64(), n, pick(b.traffic, to), b.size())
			}
		}
		b.do(times[i], DestroyDevice, Args{Devices: list(wave...), When: "saved"})
	}
}

// zipfPairs returns a source of senders and recipients, each drawn by Zipf's law with s = 1.
func (b *builder) zipfPairs() func() (from, to int) {
	ranks, recipients := zipf(b.people), b.traffic.Perm(b.people)
	return func() (from, to int) {
		for from == to {
			from, to = ranks.draw(b.traffic), recipients[ranks.draw(b.traffic)]
		}
		return from, to
	}
}

// bench sends bodies of one size between pairs.
func (b *builder) bench(from, to, rate float64, pair func() (from, to int)) {
	b.poisson(from, to, rate, func(at float64) {
		sender, recipient := pair()
		b.send(at, sender, recipient, benchSize)
	})
}

// A linkClass is a kind of link, and the share of the workers that have it.
type linkClass struct{ rttMS, kbit, share float64 }

var (
	lte      = linkClass{60, 10000, 0.40}
	thirdGen = linkClass{200, 1000, 0.25}
	edge     = linkClass{700, 100, 0.20}
	thinnest = linkClass{2000, 30, 0.15}
)

func (b *builder) link(class linkClass, devices ...int) {
	b.do(0, Link, Args{Devices: list(devices...), RTTMS: class.rttMS, Kbit: class.kbit})
}

// links gives every device one of the classes. Dispatchers get the first.
func (b *builder) links(classes ...linkClass) {
	odds := newWeights(len(classes), func(i int) float64 { return classes[i].share })
	members := make([][]int, len(classes))
	members[0] = numbers(0, b.dispatchers())
	for n := b.dispatchers(); n < b.Devices; n++ {
		i := odds.draw(b.traffic)
		members[i] = append(members[i], n)
	}
	for i, class := range classes {
		b.link(class, members[i]...)
	}
}
