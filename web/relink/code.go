package relink

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The opcodes that this package tells apart. See https://webassembly.github.io/spec/core/binary/instructions.html.
const (
	opBlock, opLoop, opIf, opElse, opEnd   = 0x02, 0x03, 0x04, 0x05, 0x0b
	opBr, opBrIf, opBrTable, opReturn      = 0x0c, 0x0d, 0x0e, 0x0f
	opCall, opCallIndirect                 = 0x10, 0x11
	opLocalGet, opLocalSet, opLocalTee     = 0x20, 0x21, 0x22
	opGlobalGet, opGlobalSet               = 0x23, 0x24
	opUnreachable, opNop, opDrop, opSelect = 0x00, 0x01, 0x1a, 0x1b
	opI32GeS, opI32Add, opI32Sub           = 0x4e, 0x6a, 0x6b
	firstLoad, lastStore                   = 0x28, 0x3e
	opMemorySize, opMemoryGrow             = 0x3f, 0x40
	opI32Const, opI64Const                 = 0x41, 0x42
	opF32Const, opF64Const                 = 0x43, 0x44
	firstNumeric, lastNumeric              = 0x45, 0xc4
	opPrefix                               = 0xfc

	noResult = 0x40 // the type of a block
)

// A reader panics at its input's end, and Program recovers from that.
type reader struct{ rest []byte }

func (r *reader) bytes(n int) (taken []byte) {
	taken, r.rest = r.rest[:n:len(r.rest)], r.rest[n:]
	return taken
}

func (r *reader) byte() byte { return r.bytes(1)[0] }

// number reads LEB128. A signed one is right only if it is not negative.
func (r *reader) number() (n int) {
	for shift := 0; ; shift += 7 {
		b := r.byte()
		if n |= int(b&0x7f) << shift; b < 0x80 {
			return n
		}
	}
}

func (r *reader) expect(want ...byte) {
	if found := r.bytes(len(want)); !bytes.Equal(found, want) {
		panic(fmt.Sprintf("found %x in place of %x", found, want))
	}
}

func (r *reader) sized() []byte { return r.bytes(r.number()) }

func appendNumber(out []byte, n int) []byte { return binary.AppendUvarint(out, uint64(n)) }

func appendSized(out, body []byte) []byte { return append(appendNumber(out, len(body)), body...) }

// An instruction names the block that it opens, ends or branches to by a label, which is that block's place in the function.
// So branches stay right while blocks around them go.
type instruction struct {
	op     byte
	raw    []byte // all of it, unless it branches
	value  int    // a label, a local's number or a constant
	labels []int  // of a table, with the default last
}

// These label the block that a function's body is, and one that this package puts around a piece.
const wholeFunction, elsewhere = -1, -2

func (in instruction) is(op byte, value int) bool { return in.op == op && in.value == value }

func plain(op byte) instruction { return instruction{op: op, raw: []byte{op}} }
func opening(op byte, label int) instruction {
	return instruction{op: op, raw: []byte{op, noResult}, value: label}
}
func closing(label int) instruction { return instruction{op: opEnd, raw: []byte{opEnd}, value: label} }
func indexed(op byte, number int) instruction {
	return instruction{op: op, raw: appendNumber([]byte{op}, number), value: number}
}

// constant is for a number that is not negative. Its last byte must not look like a sign.
func constant(n int) instruction {
	in := indexed(opI32Const, n)
	if last := &in.raw[len(in.raw)-1]; *last&0x40 != 0 {
		*last |= 0x80
		in.raw = append(in.raw, 0)
	}
	return in
}

func decode(r *reader) (code []instruction) {
	open := []int{wholeFunction}
	label := func() int { return open[len(open)-1-r.number()] }
	for len(open) > 0 {
		start := r.rest
		in := instruction{op: r.byte()}
		switch op := in.op; {
		case op == opBlock, op == opLoop, op == opIf:
			r.byte()
			in.value, open = len(code), append(open, len(code))
		case op == opEnd:
			in.value, open = open[len(open)-1], open[:len(open)-1]
		case op == opBr, op == opBrIf:
			in.value = label()
		case op == opBrTable:
			for range r.number() + 1 {
				in.labels = append(in.labels, label())
			}
		case op == opCall, op >= opLocalGet && op <= opGlobalSet, op >= opMemorySize && op <= opI64Const:
			in.value = r.number()
		case op == opCallIndirect, op >= firstLoad && op <= lastStore:
			r.number()
			r.number()
		case op == opF32Const:
			r.bytes(4)
		case op == opF64Const:
			r.bytes(8)
		case op == opPrefix:
			skipPrefixed(r)
		case op == opUnreachable, op == opNop, op == opElse, op == opReturn, op == opDrop, op == opSelect, op >= firstNumeric && op <= lastNumeric: // these have no operands
		default:
			panic(fmt.Sprintf("unknown opcode %#x", op))
		}
		in.raw = start[:len(start)-len(r.rest)]
		code = append(code, in)
	}
	return code
}

func skipPrefixed(r *reader) {
	const lastTruncation, memoryCopy, memoryFill = 7, 10, 11
	switch op := r.number(); {
	case op == memoryCopy:
		r.bytes(2)
	case op == memoryFill:
		r.bytes(1)
	case op > lastTruncation:
		panic(fmt.Sprintf("unknown opcode 0xfc %d", op))
	}
}

func encode(out []byte, code []instruction) []byte {
	level, levels := 0, map[int]int{wholeFunction: 0}
	for _, in := range code {
		switch in.op {
		case opBr, opBrIf:
			out = appendNumber(append(out, in.op), level-levels[in.value])
			continue
		case opBrTable:
			out = appendNumber(append(out, in.op), len(in.labels)-1)
			for _, label := range in.labels {
				out = appendNumber(out, level-levels[label])
			}
			continue
		case opBlock, opLoop, opIf:
			level++
			levels[in.value] = level
		case opEnd:
			level--
		}
		out = append(out, in.raw...)
	}
	return out
}
