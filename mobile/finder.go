package mobile

import (
	"context"

	"tideline.example/driftwood/device"
)

// A Colleague is someone whom the staff directory has found, as the desk has signed it.
type Colleague struct {
	Name                   string // to write to
	DeskName, Job, Station string
}

// A ColleagueList has at most five, the best match first.
type ColleagueList struct {
	More bool // others match too, so ask for a further word

	items []*Colleague
}

// Len is how many there are.
func (l *ColleagueList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *ColleagueList) At(index int64) *Colleague { return at(l.items, index) }

// FindColleagues asks the staff directory by name, job or station, and waits for up to a minute. A person has 50 searches
// a day, so do not call it as she types.
func (d *Device) FindColleagues(words string) (*ColleagueList, error) {
	found, err := d.device.StaffDirectory().Find(context.Background(), words)
	if err != nil {
		return nil, err
	}
	return colleagueList(found), nil
}

func colleagueList(found device.Found) *ColleagueList {
	list := &ColleagueList{More: found.More}
	for _, c := range found.Colleagues {
		list.items = append(list.items, (*Colleague)(&c))
	}
	return list
}
