package relink

import "slices"

// A browser compiles a function whole, and again with care once it has run a few times. For one of SQLite's that takes seconds,
// and hundreds of megabytes. So a long function is cut into pieces, of which most never run.
//
// A piece returns as its function does, or else with the next place plus firstPlace, and with its locals left in globals.
// The function itself only calls the piece that has each place.
const firstPlace = 2

// pieceLength is in instructions.
const pieceLength = 4000

// cuts returns the number of each piece's first part, and then that of all parts.
func (f *function) cuts(pieceLength int) []int {
	cuts, length := []int{0}, 0
	for number, p := range f.parts {
		if length > pieceLength {
			cuts, length = append(cuts, number), 0
		}
		length += len(p.code)
	}
	if len(cuts) < 3 { // two pieces would gain little
		cuts = cuts[:1]
	}
	return append(cuts, len(f.parts))
}

// piece takes the global that carries each local after the first.
func (f *function) piece(from, to int, globals []int) []instruction {
	var load, store []instruction
	for i, global := range globals {
		load = append(load, indexed(opGlobalGet, global), indexed(opLocalSet, 1+i))
		store = append(store, indexed(opLocalGet, 1+i), indexed(opGlobalSet, global))
	}
	fallThrough := []instruction{plain(opUnreachable)}
	if to < len(f.parts) {
		fallThrough = []instruction{constant(f.parts[to].place), indexed(opLocalSet, placeLocal)}
	}
	leave := []instruction{indexed(opLocalGet, placeLocal), constant(firstPlace), plain(opI32Add), plain(opReturn)}
	return slices.Concat(load, f.head, []instruction{opening(opBlock, elsewhere)}, f.loopOver(from, to), fallThrough,
		[]instruction{closing(elsewhere)}, store, leave, f.tail)
}

// caller takes the number of the first piece among the module's functions. The others follow that.
func (f *function) caller(cuts []int, firstPiece int) []instruction {
	const loop, called, firstLabel = 0, 1, 2
	pieces := len(cuts) - 1
	code := []instruction{opening(opLoop, loop), opening(opBlock, called)}
	for piece := pieces - 1; piece >= 0; piece-- {
		code = append(code, opening(opBlock, firstLabel+piece))
	}
	table := instruction{op: opBrTable}
	for _, number := range f.places {
		after, _ := slices.BinarySearch(cuts, number+1)
		table.labels = append(table.labels, firstLabel+after-1)
	}
	place := indexed(opLocalGet, placeLocal)
	code = append(code, place, table)
	for piece := range pieces {
		code = append(code, closing(firstLabel+piece), place, indexed(opCall, firstPiece+piece), indexed(opLocalSet, placeLocal), instruction{op: opBr, value: called})
	}
	return append(code, closing(called),
		place, constant(firstPlace), plain(opI32Sub), indexed(opLocalTee, placeLocal), constant(0), plain(opI32GeS), instruction{op: opBrIf, value: loop},
		closing(loop), place, constant(firstPlace), plain(opI32Add), closing(wholeFunction))
}
