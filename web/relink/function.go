package relink

import "slices"

// Go compiles a function to a loop around a table, which picks the part to run by the function's first local, its place:
//
//	HEAD; loop; block; ... block; local.get 0; br_table; end; PART; end; PART ... end; TAIL
//
// Each jump sets that local and goes round the loop, and a goroutine that resumes is called with it set.
// The function returns 1 if its goroutine has stopped, and otherwise 0.
const placeLocal = 0

type function struct {
	head, tail []instruction
	loop       int
	parts      []part
	places     []int // the part that each place is in
}

// A part starts where the block with its label ends.
type part struct {
	label, place int
	code         []instruction
}

// parse returns nil for a function that has no such loop.
func parse(code []instruction) *function {
	loop := slices.IndexFunc(code, func(in instruction) bool { return in.op == opLoop })
	table := loop + 1
	for code[table].op == opBlock {
		table++
	}
	if loop < 0 || !code[table].is(opLocalGet, placeLocal) || code[table+1].op != opBrTable {
		return nil
	}
	f, at := &function{head: code[:loop], loop: loop}, table+2
	for label := table - 1; label > loop; label-- {
		start := at + 1
		for at = start; !code[at].is(opEnd, label-1); at++ {
		}
		f.parts = append(f.parts, part{label: label, code: code[start:at]})
	}
	f.tail = code[at+1:]
	for place, label := range code[table+1].labels {
		number := table - 1 - label
		if place == 0 || number != f.places[place-1] {
			f.parts[number].place = place
		}
		f.places = append(f.places, number)
	}
	return f
}

// whole is the function with its jumps made direct.
func (f *function) whole() []instruction {
	return slices.Concat(f.head, f.loopOver(0, len(f.parts)), f.tail)
}

// loopOver is the loop for some of the parts. For any other place it leaves the block elsewhere, which must then be around it.
func (f *function) loopOver(from, to int) []instruction {
	code := []instruction{opening(opLoop, f.loop)}
	for _, p := range slices.Backward(f.parts[from:to]) {
		code = append(code, opening(opBlock, p.label))
	}
	table := instruction{op: opBrTable}
	for _, number := range f.places[f.parts[from].place:] {
		if number < to {
			table.labels = append(table.labels, f.parts[number].label)
		}
	}
	code = append(code, indexed(opLocalGet, placeLocal))
	if to-from < len(f.parts) {
		code, table.labels = append(code, constant(f.parts[from].place), plain(opI32Sub)), append(table.labels, elsewhere)
	}
	code = append(code, table)
	for number := from; number < to; number++ {
		code = append(append(code, closing(f.parts[number].label)), f.straighten(number, to)...)
	}
	return append(code, closing(f.loop))
}

// straighten makes a part's jumps to later parts, up to some limit, branches out of the blocks that end there.
func (f *function) straighten(number, limit int) (out []instruction) {
	last := func(back int) instruction {
		if back > len(out) {
			return instruction{}
		}
		return out[len(out)-back]
	}
	for _, in := range f.parts[number].code {
		switch {
		case in.is(opBr, f.loop) && last(1).is(opLocalSet, placeLocal) && last(2).op == opI32Const:
			if target := f.places[last(2).value]; target > number && target < limit {
				out, in.value = out[:len(out)-2], f.parts[target].label
			}
		case in.op == opEnd && last(1).op == opBr && last(2).is(opIf, in.value):
			out, in = out[:len(out)-2], instruction{op: opBrIf, value: last(1).value}
		}
		out = append(out, in)
	}
	return out
}

// returnAtOnce replaces the branches to a function's last lines, which only return 1. One follows each call, and each has
// another depth, so they compress badly.
func returnAtOnce(code []instruction) []instruction {
	end := len(code) - 3
	if end < 0 || code[end].op != opEnd || !code[end+1].is(opI32Const, 1) {
		return code
	}
	exit := code[end].value
	if slices.ContainsFunc(code, func(in instruction) bool { return in.is(opLoop, exit) }) { // a branch to a loop goes to its start
		return code
	}
	for i, in := range code {
		if in.is(opBrIf, exit) {
			code[i] = instruction{raw: []byte{opIf, noResult, opI32Const, 1, opReturn, opEnd}}
		}
	}
	return code
}
