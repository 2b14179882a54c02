package jsonl

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func numbers(r io.Reader) (all []int, err error) {
	err = Scan(r, func(line []byte, n *int) error { return json.Unmarshal(line, n) }, func(n *int) error {
		if *n < 0 {
			return errors.New("negative")
		}
		all = append(all, *n)
		return nil
	})
	return all, err
}

func TestFilesAsEditorsSaveThem(t *testing.T) {
	for _, text := range []string{"1\n2\n", "1\n2", "\xef\xbb\xbf1\r\n2\r\n", "\n 1 \n\n\t2\n\n", "\xff\xfe1\x00\r\x00\n\x002\x00"} {
		if got, err := numbers(strings.NewReader(text)); err != nil || !slices.Equal(got, []int{1, 2}) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestOrderAndLineNumbersAcrossBatches(t *testing.T) {
	const lines = 200_000
	var text strings.Builder
	for n := range lines {
		fmt.Fprintln(&text, n)
	}
	for _, bad := range []string{"x\n", "-1\n"} {
		got, err := numbers(strings.NewReader(text.String() + bad + text.String()))
		if len(got) != lines || !slices.IsSorted(got) || err == nil || !strings.HasPrefix(err.Error(), "line 200001:") {
			t.Errorf("%q: got %d numbers and %v", bad, len(got), err)
		}
	}
}

func TestEndlessLine(t *testing.T) {
	if _, err := numbers(strings.NewReader("1\n" + strings.Repeat("2", MaxLine+1))); err == nil || !strings.Contains(err.Error(), "line 2 is longer") {
		t.Errorf("got %v", err)
	}
}

func TestDamagedGzip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "n.gz")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	io.WriteString(w, "1\n2\n")
	w.Close()
	whole, _ := os.ReadFile(path)
	for _, data := range [][]byte{whole[:len(whole)-4], []byte("1\n2\n")} {
		os.WriteFile(path, data, 0o600)
		r, err := Open(path)
		if err == nil {
			_, err = numbers(r)
			r.Close()
		}
		if err == nil {
			t.Errorf("%q was read as a whole file", data)
		}
	}
}
