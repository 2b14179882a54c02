package bulk

import (
	"cmp"
	"container/heap"
	"slices"
)

// Any number of downloads may be started. Only the first few are running, and the others stand in a line that
// costs the same to join or leave however long it is.

// mostRunning leaves room for the doubted downloads, which take no place, and for those whose last grants are still on their way.
const mostRunning = 8 * mostAtOnce

// byTurn puts bodies first, then the blob with the least left, and then the one that has waited longest.
func byTurn(a, b *download) int {
	return cmp.Or(byUrgency(a, b), a.left()-b.left(), cmp.Compare(a.number, b.number))
}

// A line is a heap, by turn.
type line []*download

func (l line) Len() int           { return len(l) }
func (l line) Less(i, j int) bool { return byTurn(l[i], l[j]) < 0 }
func (l line) Swap(i, j int)      { l[i], l[j], l[i].place, l[j].place = l[j], l[i], j, i }
func (l *line) Push(d any)        { d.(*download).place, *l = len(*l), append(*l, d.(*download)) }

func (l *line) Pop() any {
	last := len(*l) - 1
	d := (*l)[last]
	*l = slices.Delete(*l, last, last+1)
	return d
}

func (l line) has(d *download) bool { return d.place < len(l) && l[d.place] == d }

// fix follows a change in a download's turn.
func (l *line) fix(d *download) {
	if l.has(d) {
		heap.Fix(l, d.place)
	}
}

func (x *Downloader) joinLine(d *download) {
	x.joined++
	d.number = x.joined
	heap.Push(&x.line, d)
}

// withdraw takes a download out of whichever list it waits in.
func (x *Downloader) withdraw(d *download) {
	if x.line.has(d) {
		heap.Remove(&x.line, d.place)
	}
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
