package bulk

import (
	"cmp"
	"container/heap"
	"slices"
)

// Any number of downloads may be started. Only the first few are running, and the others stand in a line.

// mostRunning leaves room for the doubted downloads, which take no place, and for those whose last grants are still on their way.
const mostRunning = 8 * mostAtOnce

// byTurn puts bodies first, then the blob with the least left, and then the one that has waited longest.
func byTurn(a, b *download) int {
	return cmp.Or(bodiesFirst(a.urgent, b.urgent), a.left()-b.left(), cmp.Compare(a.number, b.number))
}

func (d *download) compare(other *download) int { return byTurn(d, other) }

func (x *Downloader) joinLine(d *download) {
	x.joined++
	d.number = x.joined
	heap.Push(&x.line, d)
}

// withdraw takes a download out of whichever list it waits in.
func (x *Downloader) withdraw(d *download) {
	x.line.remove(d)
	x.running = slices.DeleteFunc(x.running, func(other *download) bool { return other == d })
	x.rota.remove(d)
}

// callUp makes the running downloads the first by turn, in that order.
func (x *Downloader) callUp() {
	slices.SortFunc(x.running, byTurn)
	for len(x.line) > 0 && (len(x.running) < mostRunning || byTurn(x.line[0], x.running[mostRunning-1]) < 0) {
		d := heap.Pop(&x.line).(*download)
		at, _ := slices.BinarySearchFunc(x.running, d, byTurn)
		x.running = slices.Insert(x.running, at, d)
	}
	for at := len(x.running) - 1; at >= mostRunning; at-- {
		if d := x.running[at]; len(d.flights) == 0 {
			x.running = slices.Delete(x.running, at, at+1)
			heap.Push(&x.line, d)
		}
	}
}
