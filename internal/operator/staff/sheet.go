package staff

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/app/invite"
	"tideline.example/driftwood/internal/platform/text"
)

// added are the columns that end each row of a sheet.
var added = []string{"invited_as", "invitation", "qr_file", "invitation_expires"}

// Sheet is the list again, with each person's invitation. Those whose invitation is nil are left out.
func (l *List) Sheet(invitations []*invite.Invitation) []byte {
	var out bytes.Buffer
	w := csv.NewWriter(&out)
	w.UseCRLF = true
	if l.Separator == ';' {
		w.Comma = ';' // the sheet came from a locale that will open nothing else
	}
	w.Write(inert(l.Header, added...))
	for i, inv := range invitations {
		if inv != nil {
			w.Write(inert(l.People[i].Fields, inv.Name, inv.Text(), inv.Name+".png", inv.Expires.Format(time.RFC3339)))
		}
	}
	w.Flush()
	if !utf8.Valid(out.Bytes()) {
		return out.Bytes() // it goes back in the code page that it came in
	}
	return append([]byte("\ufeff"), out.Bytes()...) // spreadsheets take the mark to mean UTF-8
}

// Covers reports whether a file is an earlier Sheet, of nobody whom this list lacks.
func (l *List) Covers(sheet []byte) bool {
	listed := make(map[string]bool, len(l.People))
	for _, person := range l.People {
		listed[person.Name] = true
	}
	isOfAnother := func(row []string) bool { return len(row) < len(added) || !listed[row[len(row)-len(added)]] }
	for _, comma := range ",;" {
		r := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(sheet, []byte("\ufeff"))))
		r.Comma, r.FieldsPerRecord = comma, -1
		if rows, _ := r.ReadAll(); len(rows) > 0 && slices.Contains(rows[0], added[0]) {
			return !slices.ContainsFunc(rows[1:], isOfAnother)
		}
	}
	return false
}

// inert keeps a spreadsheet from running a field as a formula. Telephone numbers stay as they are.
func inert(fields []string, more ...string) []string {
	row := slices.Concat(fields, more)
	for i, field := range row {
		row[i] = text.GuardInnerFormulas(field)
		if strings.IndexAny(field, "=+-@") == 0 && strings.Trim(field[1:], "0123456789 ()-.") != "" {
			row[i] = "'" + row[i]
		}
	}
	return row
}
