package roster

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

const timeLayout = "2006-01-02T15:04:05Z"

// lines builds a note's text.
type lines []byte

// add writes one line: a keyword, and values with commas between them.
func (l *lines) add(keyword string, values ...string) {
	*l = append(append(append(append(*l, keyword...), ' '), strings.Join(values, ",")...), '\n')
}

func formatNumber(n uint64) string  { return strconv.FormatUint(n, 10) }
func formatTime(t time.Time) string { return t.UTC().Format(timeLayout) }

// values reads the comma-separated values of one line, and keeps the first error.
type values struct {
	rest string
	err  error
}

func (v *values) word() (word string) {
	word, v.rest, _ = strings.Cut(v.rest, ",")
	return word
}

func (v *values) list() []string { return strings.SplitN(v.rest, ",", MaxAddresses+1) }

func (v *values) number() uint64 {
	return read(v, func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

func (v *values) time() time.Time {
	return read(v, func(s string) (time.Time, error) { return time.Parse(timeLayout, s) })
}

func (v *values) checked(kind string) [32]byte {
	return read(v, func(s string) ([32]byte, error) { return decodeChecked(kind, s) })
}

func read[T any](v *values, parse func(string) (T, error)) T {
	value, err := parse(v.word())
	if v.err == nil {
		v.err = err
	}
	return value
}

// readLines hands each line after the first to take, which reports whether it knows the
// keyword. The known lines must then be exactly what write makes of them. That one comparison
// refuses missing, repeated and misplaced lines, and every second spelling of a value.
func readLines(text []byte, kind string, most int, take func(keyword string, v *values) bool, write func() []byte) error {
	if len(text) > most {
		return fmt.Errorf("it is longer than %d bytes", most)
	}
	if bytes.ContainsFunc(text, func(r rune) bool { return r != '\n' && (r < ' ' || r > '~') }) {
		return errors.New("it holds a character that is not printable ASCII")
	}
	first, rest, _ := strings.Cut(string(text), "\n")
	if first != kind+" "+format {
		return fmt.Errorf("it is in the format %.40q, which this version cannot read: upgrade", first)
	}
	known := append(make([]byte, 0, len(text)), first+"\n"...)
	for line := range strings.Lines(rest) {
		keyword, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		v := values{rest: value}
		switch {
		case take(keyword, &v):
			if v.err != nil {
				return fmt.Errorf("the line %.80q is not valid", strings.TrimSpace(line))
			}
			known = append(known, line...)
		case strings.HasPrefix(keyword, "!"):
			return fmt.Errorf("it requires %.40q, which this version does not know: upgrade", keyword)
		}
	}
	if !bytes.Equal(known, write()) {
		return errors.New("a line is missing, repeated, out of order or not in its one valid form")
	}
	return nil
}
