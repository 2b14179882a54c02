package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"

	"tideline.example/driftwood/internal/lab/jsonl"
)

// Append appends an event to b as one line, with the fields that its kind uses.
func Append(b []byte, e *Event) []byte {
	l := line(append(b, `{"ev":"`...))
	l = append(append(l, e.Kind...), '"').number("at", e.At)
	id, device := int64(e.ID), int64(e.Device)
	switch e.Kind {
	case Send:
		l = l.message(e).number("due", e.Due).number("size", int64(e.Size))
		if e.AttachmentSum != "" {
			l = l.number("attachment", int64(e.Attachment)).text("attachment_sum", e.AttachmentSum)
		}
	case Attachment:
		l = l.number("id", id).number("to", int64(e.To)).text("sum", e.Sum)
	case Received:
		l = l.message(e).count("pos", e.Pos)
	case Accepted:
		l = l.number("id", id)
		if e.Pos != 0 {
			l = l.count("pos", e.Pos)
		}
	case Delivered:
		l = l.number("id", id)
	case Refused:
		l = l.number("id", id).text("why", e.Why)
	case Saved:
		l = l.number("id", id).names("relays", e.Relays)
	case Published:
		l = l.count("version", e.Version).text("sum", e.Sum).number("expires", e.Expires).names("burned", e.Burned)
		if e.Cells != nil {
			l = l.key("cells").value(e.Cells)
		}
		if e.Homes != nil {
			l = l.key("homes").value(e.Homes)
		}
	case Roster:
		l = l.number("device", device).count("version", e.Version).text("sum", e.Sum)
	case Wrote:
		l = l.number("device", device).text("relay", e.Relay)
	case Settled:
		l = l.count("version", e.Version)
	case Start:
		if e.Header != nil {
			l = l.key("header").value(e.Header)
		}
	case Step:
		l = l.fields(e.Step.Step).fields(e.Step.Resolved)
	case Up, Destroyed:
		l = l.number("device", device)
	case Status:
		l = l.number("device", device).flag("can_send", e.CanSend).flag("cut_off", e.CutOff).number("connected", int64(e.Connected))
	case Gap:
		l = l.number("device", device).number("from", int64(e.From))
	case Gone:
		l = l.text("relay", e.Relay)
	case Skew:
		l = l.text("host", e.Host).number("offset", e.Offset)
	case Machine:
		l = l.text("host", e.Host).key("hardware").value(e.Hardware)
	case Used:
		l = l.text("host", e.Host).key("usage").value(e.Usage)
	}
	return append(l, "}\n"...)
}

// A line is a JSON object that has a field and is not yet closed. It is built
// by hand because the devices under test share their cores with this code.
type line []byte

func (l line) key(k string) line             { return append(append(append(l, `,"`...), k...), `":`...) }
func (l line) number(k string, n int64) line { return strconv.AppendInt(l.key(k), n, 10) }
func (l line) count(k string, n uint64) line { return strconv.AppendUint(l.key(k), n, 10) }
func (l line) flag(k string, on bool) line   { return strconv.AppendBool(l.key(k), on) }
func (l line) text(k, s string) line         { return l.key(k).quoted(s) }

func (l line) message(e *Event) line {
	return l.number("id", int64(e.ID)).number("from", int64(e.From)).number("to", int64(e.To)).text("sum", e.Sum)
}

func (l line) quoted(s string) line {
	if strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }) {
		return l.value(s)
	}
	return append(append(append(l, '"'), s...), '"')
}

func (l line) names(k string, names []string) line {
	l = append(l.key(k), '[')
	for i, name := range names {
		if i > 0 {
			l = append(l, ',')
		}
		l = l.quoted(name)
	}
	return append(l, ']')
}

func (l line) value(v any) line {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // an event holds only plain values
	}
	return append(l, data...)
}

// fields adds the fields of another object.
func (l line) fields(v any) line {
	object := line(nil).value(v)
	if inside := object[1 : len(object)-1]; len(inside) > 0 {
		return append(append(l, ','), inside...)
	}
	return l
}

// A Writer buffers events. It is safe for concurrent use. Flush and Close
// report the first error of any write.
type Writer struct {
	mu   sync.Mutex
	out  *bufio.Writer
	file io.Closer
}

// NewWriter returns a writer to w, which it does not close.
func NewWriter(w io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(w, 64<<10)} }

// Create returns a writer to a new file, compressed if its name ends in .gz.
func Create(path string) (*Writer, error) {
	f, err := jsonl.Create(path)
	if err != nil {
		return nil, err
	}
	w := NewWriter(f)
	w.file = f
	return w, nil
}

// Write adds an event.
func (w *Writer) Write(e *Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out.Write(Append(w.out.AvailableBuffer(), e))
}

// WriteLines adds whole lines that Append made, perhaps in another process.
func (w *Writer) WriteLines(lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out.Write(lines)
}

// Flush writes out the buffer.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Flush()
}

// Close flushes, and closes the file that Create opened.
func (w *Writer) Close() error {
	if w.file == nil {
		return w.Flush()
	}
	return errors.Join(w.Flush(), w.file.Close())
}
