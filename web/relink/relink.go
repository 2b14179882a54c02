// Package relink rewrites a WebAssembly program from Go's linker, so that it downloads, starts and runs faster in a browser.
// What the program does stays the same, down to its stack traces. See journal/the-web-apps-speed.md.
package relink

import (
	"bytes"
	"fmt"
	"slices"
)

const importSection, functionSection, globalSection, codeSection, dataSection = 2, 3, 6, 10, 11

// A vector is the body of a section: a count, and so many items.
type vector struct {
	count int
	items []byte
}

func vectorOf(section []byte) vector {
	r := &reader{section}
	return vector{r.number(), slices.Clip(r.rest)}
}

func (v *vector) add(item ...byte) (number int) {
	v.count, v.items = v.count+1, append(v.items, item...)
	return v.count - 1
}

func (v vector) bytes() []byte { return append(appendNumber(nil, v.count), v.items...) }

// Program returns the module without its data, and the first contents of its memory, which the caller must put there.
// A browser keeps all of a module's bytes for as long as it runs, and Go's data is a third of them.
func Program(module []byte) (code, memory []byte, err error) { return relink(module, pieceLength) }

func relink(module []byte, pieceLength int) (code, memory []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			code, memory, err = nil, nil, fmt.Errorf("the program is not laid out as Go's linker used to do: %v", cause)
		}
	}()
	r := &reader{module}
	code = append(code, r.bytes(len("\x00asm\x01\x00\x00\x00"))...)
	var ids []byte
	var bodies [][]byte
	for len(r.rest) > 0 {
		ids, bodies = append(ids, r.byte()), append(bodies, r.sized())
	}
	section := func(id byte) *[]byte { return &bodies[bytes.IndexByte(ids, id)] }

	l := linker{pieceLength: pieceLength, imported: vectorOf(*section(importSection)).count, types: vectorOf(*section(functionSection)), globals: vectorOf(*section(globalSection))}
	*section(codeSection) = l.rewrite(vectorOf(*section(codeSection))).bytes()
	*section(functionSection), *section(globalSection) = l.types.bytes(), l.globals.bytes()
	memory, *section(dataSection) = layOut(vectorOf(*section(dataSection))), vector{}.bytes()
	for i, id := range ids {
		code = appendSized(append(code, id), bodies[i])
	}
	return code, memory, nil
}

func layOut(segments vector) (memory []byte) {
	r := &reader{segments.items}
	for range segments.count {
		r.expect(0, opI32Const)
		at := r.number()
		r.expect(opEnd)
		data := r.sized()
		memory = append(memory, make([]byte, max(at+len(data)-len(memory), 0))...)
		copy(memory[at:], data)
	}
	return memory
}

// A linker adds functions and globals after Go's own, whose numbers therefore stay.
type linker struct {
	pieceLength    int
	imported       int // Go imports nothing but functions
	types, globals vector
	carriers       map[byte][]int // by their type, the globals that carry locals between pieces
}

func (l *linker) rewrite(functions vector) (out vector) {
	var pieces [][]byte
	bodies, types := &reader{functions.items}, &reader{l.types.items}
	for range functions.count {
		body, kind := bodies.sized(), types.number()
		r := &reader{body}
		var locals []byte
		for range r.number() {
			count := r.number()
			locals = append(locals, bytes.Repeat(r.bytes(1), count)...)
		}
		declarations := slices.Clip(body[:len(body)-len(r.rest)])
		finish := func(code []instruction) []byte { return appendSized(nil, encode(declarations, returnAtOnce(code))) }

		code := decode(r)
		if f := parse(code); f == nil {
			out.add(finish(code)...)
		} else if cuts := f.cuts(l.pieceLength); len(cuts) == 2 {
			out.add(finish(f.whole())...)
		} else {
			out.add(finish(f.caller(cuts, l.imported+l.types.count))...)
			for i, from := range cuts[:len(cuts)-1] {
				l.types.add(appendNumber(nil, kind)...)
				pieces = append(pieces, finish(f.piece(from, cuts[i+1], l.carry(locals))))
			}
		}
	}
	for _, piece := range pieces {
		out.add(piece...)
	}
	return out
}

// carry returns a global for each local, by its type. All functions share them, since nothing runs between two pieces.
func (l *linker) carry(locals []byte) (globals []int) {
	const mutable = 1
	zero := map[byte][]byte{0x7f: {opI32Const, 0}, 0x7e: {opI64Const, 0}, 0x7d: {opF32Const, 4: 0}, 0x7c: {opF64Const, 8: 0}}
	if l.carriers == nil {
		l.carriers = make(map[byte][]int)
	}
	for i, kind := range locals {
		nth := bytes.Count(locals[:i], []byte{kind})
		if nth == len(l.carriers[kind]) {
			l.carriers[kind] = append(l.carriers[kind], l.globals.add(slices.Concat([]byte{kind, mutable}, zero[kind], []byte{opEnd})...))
		}
		globals = append(globals, l.carriers[kind][nth])
	}
	return globals
}
