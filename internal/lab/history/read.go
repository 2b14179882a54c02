package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tideline.example/driftwood/internal/lab/jsonl"
)

// Parse parses one line. A number that names a message or a device is -1 if
// the line leaves it out.
func Parse(line []byte, e *Event) error {
	*e = Event{ID: -1, From: -1, To: -1, Device: -1}
	// A step uses some of the same names for other things, so an error counts only once the kind is known.
	err := json.Unmarshal(line, e)
	if e.Kind == Step {
		*e = Event{Kind: Step, At: e.At, Step: new(Done)}
		err = errors.Join(e.Step.Step.UnmarshalJSON(line), json.Unmarshal(line, &e.Step.Resolved))
	}
	if err == nil && (e.Kind == "" || e.At == 0) {
		return errors.New(`an event needs "ev" and "at"; is this file a history?`)
	}
	return err
}

// Scan calls use for each event in order, and holds few in memory.
func Scan(r io.Reader, use func(*Event) error) error { return jsonl.Scan(r, Parse, use) }

// ScanFile is Scan on a file, which may be compressed.
func ScanFile(path string, use func(*Event) error) error {
	f, err := jsonl.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := Scan(f, use); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read returns all the events. For a large history, use Scan.
func Read(r io.Reader) ([]Event, error) {
	var events []Event
	err := Scan(r, func(e *Event) error {
		events = append(events, *e)
		return nil
	})
	return events, err
}
