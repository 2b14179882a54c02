package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"tideline.example/driftwood/internal/platform/text"
)

// JSON writes a value as one line, which is safe to show on a terminal.
func JSON(w io.Writer, value any) error {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	var safe []byte
	for _, r := range line.String() {
		if r >= unicode.MaxASCII && text.Controls(r) { // the encoder has escaped the lower ones
			safe = fmt.Appendf(safe, `\u%04x`, r)
		} else {
			safe = utf8.AppendRune(safe, r)
		}
	}
	_, err := w.Write(safe)
	return err
}

// Remarkf writes a line to standard error.
func Remarkf(format string, args ...any) { fmt.Fprintf(Stderr, format+"\n", args...) }

// Confirm asks a question on standard error, and returns an error unless the answer is yes.
func Confirm(question string) error {
	fmt.Fprintf(os.Stderr, "%s [y/N] ", question)
	var answer string
	if _, err := fmt.Scanln(&answer); errors.Is(err, io.EOF) && !Attended() {
		fmt.Fprintln(os.Stderr)
		return errors.New("nothing was done, because nobody answered: pass --yes to go ahead without the question")
	}
	answer = strings.ToLower(answer)
	if answer != "y" && answer != "yes" {
		return errors.New("nothing was done")
	}
	return nil
}

// ConfirmCount is Confirm for work so large that a habit of saying yes must not be enough. The answer is the number.
func ConfirmCount(question string, count int) error {
	fmt.Fprintf(os.Stderr, "%s Type %d to go on: ", question, count)
	var answer string
	fmt.Scanln(&answer) // no answer is a refusal
	if answer != strconv.Itoa(count) {
		return errors.New("nothing was done")
	}
	return nil
}

// Attended reports whether a person is there to be asked. A script is taken at its word.
func Attended() bool { return IsTerminal(os.Stdin) && IsTerminal(os.Stderr) }
