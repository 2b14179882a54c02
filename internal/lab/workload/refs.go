package workload

import (
	"encoding/json"
	"errors"
	"fmt"
)

// Cell names a cell by its number, or as the home of a device.
type Cell struct {
	Number int // the device's if Home is set
	Home   bool
}

// HomeOf names the cell where a device lives when the step runs.
func HomeOf(device int) Cell { return Cell{Number: device, Home: true} }

// Seat names whichever relay holds a seat of the cell when the step runs.
func (c Cell) Seat(seat int) Relay { return Relay{Cell: c, Seat: seat} }

func (c Cell) MarshalJSON() ([]byte, error) {
	if c.Home {
		return fmt.Appendf(nil, `{"home":%d}`, c.Number), nil
	}
	return json.Marshal(c.Number)
}

func (c *Cell) UnmarshalJSON(data []byte) error {
	var number *int
	var of struct{ Home *int }
	switch {
	case json.Unmarshal(data, &number) == nil && number != nil:
		*c = Cell{Number: *number}
	case json.Unmarshal(data, &of) == nil && of.Home != nil:
		*c = HomeOf(*of.Home)
	default:
		return errors.New(`a cell is a number or {"home":DEVICE}`)
	}
	return nil
}

// Relay names a relay by its seat or, if Name is set, by an earlier step's "as".
type Relay struct {
	Name string
	Cell Cell
	Seat int
}

func (r Relay) MarshalJSON() ([]byte, error) {
	if r.Name != "" {
		return json.Marshal(r.Name)
	}
	return json.Marshal([]any{r.Cell, r.Seat})
}

func (r *Relay) UnmarshalJSON(data []byte) error {
	*r = Relay{}
	if json.Unmarshal(data, &r.Name) == nil && r.Name != "" {
		return nil
	}
	var pair []json.RawMessage
	if json.Unmarshal(data, &pair) != nil || len(pair) != 2 || json.Unmarshal(pair[1], &r.Seat) != nil {
		return errors.New(`a relay is [CELL,SEAT] or a name that an earlier step gave with "as"`)
	}
	return json.Unmarshal(pair[0], &r.Cell)
}

// Devices is a list of devices or, if Cell is set, all who live in that cell.
type Devices struct {
	List []int
	Cell *Cell
}

// IsZero reports whether the field was left out.
func (d Devices) IsZero() bool { return d.List == nil && d.Cell == nil }

func (d Devices) MarshalJSON() ([]byte, error) {
	if d.Cell != nil {
		return json.Marshal(map[string]*Cell{"cell": d.Cell})
	}
	return json.Marshal(d.List)
}

func (d *Devices) UnmarshalJSON(data []byte) error {
	var list []int
	var of struct{ Cell *Cell }
	switch {
	case json.Unmarshal(data, &list) == nil:
		*d = Devices{List: list}
	case json.Unmarshal(data, &of) == nil && of.Cell != nil:
		*d = Devices{Cell: of.Cell}
	default:
		return errors.New(`devices are a list of numbers or {"cell":CELL}`)
	}
	return nil
}
