package localapi

import (
	"net/http"
	"time"

	"tideline.example/driftwood/device"
)

// Found is the staff directory's answer to a search.
type Found struct {
	Colleagues []Colleague `json:"colleagues"`
	More       bool        `json:"more"`
}

// A Colleague is someone whom it has found.
type Colleague struct {
	Name     string `json:"name"`
	DeskName string `json:"desk_name"`
	Job      string `json:"job,omitempty"`
	Station  string `json:"station,omitempty"`
}

// StaffList describes what a device of the directory answers from.
type StaffList struct {
	People int       `json:"people"`
	Signed time.Time `json:"signed,omitzero"`
}

func (s *server) routeDirectory(mux *http.ServeMux) {
	directory := s.device.StaffDirectory()
	// It is no GET, since each one is counted.
	mux.Handle("POST /v1/directory/search", route(func(c *call) error {
		found, err := directory.Find(c.Context(), c.query.Get("q"))
		if err != nil {
			return err
		}
		line := Found{Colleagues: []Colleague{}, More: found.More}
		for _, one := range found.Colleagues {
			line.Colleagues = append(line.Colleagues, Colleague(one))
		}
		return c.line(line)
	}, "q"))
	mux.Handle("GET /v1/directory", route(func(c *call) error { return c.staffList(directory.List()) }))
	mux.Handle("PUT /v1/directory", route(func(c *call) error {
		file, err := c.body(device.MaxStaffList)
		if err != nil {
			return err
		}
		return c.staffList(directory.Load(c.lasting(), file))
	}))
}

func (c *call) staffList(l device.StaffList, err error) error {
	if err != nil {
		return err
	}
	return c.line(StaffList{l.People, l.Signed.UTC()})
}
