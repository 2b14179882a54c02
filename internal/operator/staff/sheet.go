package staff

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"tideline.example/driftwood/internal/app/invite"
)

// Sheet is the list again, with each person's invitation. Those whose invitation is nil are left out.
func (l *List) Sheet(invitations []*invite.Invitation) []byte {
	var out bytes.Buffer
	w := csv.NewWriter(&out)
	w.UseCRLF = true
	if l.Separator == ';' {
		w.Comma = ';' // the sheet came from a locale that will open nothing else
	}
	w.Write(inert(l.Header, "invited_as", "invitation", "qr_file", "invitation_expires"))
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

// inert keeps a spreadsheet from running a field as a formula. Telephone numbers stay as they are.
func inert(fields []string, more ...string) []string {
	row := slices.Concat(fields, more)
	for i, field := range row {
		if strings.IndexAny(field, "=+-@") == 0 && strings.Trim(field[1:], "0123456789 ()-.") != "" {
			row[i] = "'" + field
		}
	}
	return row
}
