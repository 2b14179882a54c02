package staff

import (
	"bytes"
	"encoding/csv"
	"io"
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
	heading, rows := SplitSheet(sheet)
	return heading != nil && !slices.ContainsFunc(rows, func(row SheetRow) bool { return !listed[row.Name] })
}

// A SheetRow is one person's part of a Sheet. A part that cannot be read has only its bytes.
type SheetRow struct {
	Name, Invitation string
	Bytes            []byte
}

// SplitSheet cuts a file into its heading and its rows. It returns none if the file is no Sheet.
func SplitSheet(sheet []byte) (heading []byte, rows []SheetRow) {
	unmarked := bytes.TrimPrefix(sheet, []byte("\ufeff"))
	for _, comma := range ",;" {
		r := csv.NewReader(bytes.NewReader(unmarked))
		r.Comma, r.FieldsPerRecord = comma, -1
		if fields, _ := r.Read(); !slices.Contains(fields, added[0]) {
			continue
		}
		heading = sheet[:len(sheet)-len(unmarked[r.InputOffset():])]
		for {
			from := r.InputOffset()
			fields, err := r.Read()
			if err == io.EOF {
				return heading, rows
			}
			row := SheetRow{Bytes: unmarked[from:r.InputOffset()]}
			if at := len(fields) - len(added); err == nil && at >= 0 {
				row.Name, row.Invitation = fields[at], fields[at+1]
			}
			rows = append(rows, row)
		}
	}
	return nil, nil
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
