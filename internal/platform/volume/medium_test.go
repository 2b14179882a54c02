package volume

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
)

const sector = 512

var errPowerCut = errors.New("the power is off")

// A shakyMedium loses, at a power cut, any of the sectors and changes of size that were not flushed.
type shakyMedium struct {
	data    []byte
	flushed []byte
	pending []change

	quota    int64 // zero is none
	stepsOn  int   // if positive, the power goes off at that write, change of size or flush from now
	off      bool
	flushErr error
}

// A change is a write within one sector or, with no data, a new size.
type change struct {
	at   int64
	data []byte
}

func (c change) applyTo(data []byte) []byte {
	if end := c.at + int64(len(c.data)); end > int64(len(data)) {
		data = append(data, make([]byte, end-int64(len(data)))...)
	}
	if c.data == nil {
		return data[:c.at]
	}
	copy(data[c.at:], c.data)
	return data
}

func (m *shakyMedium) step(changes ...change) error {
	if m.off {
		return errPowerCut
	}
	for _, c := range changes {
		m.data, m.pending = c.applyTo(m.data), append(m.pending, c)
	}
	if m.stepsOn--; m.stepsOn == 0 {
		m.off = true
		return errPowerCut
	}
	return nil
}

func (m *shakyMedium) Size() (int64, error) { return int64(len(m.data)), nil }

func (m *shakyMedium) ReadAt(p []byte, at int64) (int, error) {
	n := copy(p, m.data[min(at, int64(len(m.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (m *shakyMedium) WriteAt(p []byte, at int64) (int, error) {
	var changes []change
	for rest := slices.Clone(p); len(rest) > 0; {
		part := rest[:min(int64(len(rest)), sector-at%sector)]
		changes, rest, at = append(changes, change{at, part}), rest[len(part):], at+int64(len(part))
	}
	return len(p), m.step(changes...)
}

func (m *shakyMedium) Truncate(size int64) error {
	if m.quota > 0 && size > m.quota {
		return syscall.ENOSPC
	}
	return m.step(change{at: size})
}

func (m *shakyMedium) Flush() error {
	if err := errors.Join(m.step(), m.flushErr); err != nil {
		return err
	}
	for _, c := range m.pending {
		m.flushed = c.applyTo(m.flushed)
	}
	m.pending = nil
	return nil
}

// kill ends only the program, so what it has written stays in the system's memory.
func (m *shakyMedium) kill() { m.off, m.stepsOn = false, 0 }

// cutPower keeps some of what was pending, and leaves rubbish in a head that was being written.
func (m *shakyMedium) cutPower(random *rand.Rand) {
	share := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, c := range m.pending {
		if c.data != nil && c.at < headCount*chunkSize && random.IntN(3) == 0 {
			m.flushed = change{c.at, slices.Repeat([]byte{0xee}, len(c.data))}.applyTo(m.flushed)
		} else if random.Float64() < share {
			m.flushed = c.applyTo(m.flushed)
		}
	}
	m.data, m.pending = slices.Clone(m.flushed), nil
	m.kill()
}
