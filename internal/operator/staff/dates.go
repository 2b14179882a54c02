package staff

import (
	"bytes"
	"encoding/csv"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A dateOrder says what comes first in a date such as 02/01/2027.
type dateOrder int

const (
	eitherOrder dateOrder = iota
	dayFirst
	monthFirst
)

// learnOrder reads ahead through the rows that follow a header. The order is settled if some of their dates fit only one, and none only the other.
func (e *employment) learnOrder(rows []byte, separator rune) {
	columns := slices.Concat(e.exits, e.ends, e.starts)
	if columns == nil {
		return
	}
	ahead := csv.NewReader(bytes.NewReader(rows))
	ahead.Comma, ahead.FieldsPerRecord, ahead.TrimLeadingSpace, ahead.ReuseRecord = separator, -1, separator != '\t', true
	var needsDay, needsMonth bool
	for row, err := ahead.Read(); err == nil; row, err = ahead.Read() {
		for _, column := range columns {
			if column < len(row) {
				_, fitsDay := dayFirst.readDate(row[column])
				_, fitsMonth := monthFirst.readDate(row[column])
				needsDay, needsMonth = needsDay || fitsDay && !fitsMonth, needsMonth || fitsMonth && !fitsDay
			}
		}
	}
	switch {
	case needsDay && !needsMonth:
		e.order = dayFirst
	case needsMonth && !needsDay:
		e.order = monthFirst
	}
}

var (
	dateLayouts = []string{"2006 1 2", "20060102", "2 1 2006", "1 2 2006", "2 1 06", "1 2 06", "2 Jan 2006", "2 Jan 06", "Jan 2 2006", "2 January 2006", "January 2 2006"}
	timeOfDay   = regexp.MustCompile(`[T ]\d\d?:\d\d.*`)
)

// readDate returns each day that a field may mean. That is none for a blank, and for the ancient dates that databases write for one.
// A year of two digits that is not of this century may be 9999 cut short, and one from 1300 to 1599 is of a Hijri calendar.
func (o dateOrder) readDate(field string) (readings []time.Time, ok bool) {
	plain := strings.Join(strings.FieldsFunc(timeOfDay.ReplaceAllString(field, ""), func(r rune) bool { return strings.ContainsRune(" -/.,", r) }), " ")
	ok = isBlank(field) || strings.Trim(plain, "0 ") == ""
	for _, layout := range dateLayouts {
		if o == dayFirst && strings.HasPrefix(layout, "1 2 ") || o == monthFirst && strings.HasPrefix(layout, "2 1 ") {
			continue
		}
		day, err := time.Parse(layout, plain)
		if year := day.Year(); err != nil || year <= 2000 && !strings.Contains(layout, "2006") || year >= 1300 && year < 1600 {
			continue
		}
		if ok = true; day.Year() > 1970 {
			readings = append(readings, day)
		}
	}
	return readings, ok
}
