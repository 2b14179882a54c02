package pace

// A Line is a queue that an item can leave from any place, at a cost that does not depend on its length.
type Line[T any] struct {
	first, last *Place[T]
	length      int
}

// A Place is where one item stands. It is in at most one Line, and must not be copied while it is.
type Place[T any] struct {
	line          *Line[T]
	before, after *Place[T]
	item          T
}

// Join gives an item the last place, unless it is in this line already. It leaves any other.
func (l *Line[T]) Join(p *Place[T], item T) {
	if p.line == l {
		return
	}
	p.Leave()
	*p = Place[T]{line: l, before: l.last, item: item}
	if l.last == nil {
		l.first = p
	} else {
		l.last.after = p
	}
	l.last = p
	l.length++
}

// Leave takes the item out of its line, if it is in one.
func (p *Place[T]) Leave() {
	l := p.line
	if l == nil {
		return
	}
	if p.before == nil {
		l.first = p.after
	} else {
		p.before.after = p.after
	}
	if p.after == nil {
		l.last = p.before
	} else {
		p.after.before = p.before
	}
	l.length--
	*p = Place[T]{}
}

// Waits reports whether the item is in a line.
func (p *Place[T]) Waits() bool { return p.line != nil }

// Len counts the items that wait.
func (l *Line[T]) Len() int { return l.length }

// First is the item that has waited longest, or the zero value if the line is empty.
func (l *Line[T]) First() (item T) {
	if l.first != nil {
		item = l.first.item
	}
	return item
}

// Rotate moves the first item to the last place. The line must not be empty.
func (l *Line[T]) Rotate() {
	p, item := l.first, l.first.item
	p.Leave()
	l.Join(p, item)
}
