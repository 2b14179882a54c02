package localapi

import (
	"cmp"
	"net/url"
	"strconv"
	"strings"

	"tideline.example/driftwood/device"
)

// Content is what a message in either direction may have beyond its body.
type Content struct {
	Conversation string    `json:"conversation,omitempty"`
	Order        uint64    `json:"order,omitempty"`
	Team         string    `json:"team,omitempty"`
	TeamID       string    `json:"team_id,omitempty"`
	ReplyTo      string    `json:"reply_to,omitempty"`
	Location     *Location `json:"location,omitempty"`

	Attachments []Attachment `json:"attachments,omitempty"`
}

// Location is a place on WGS 84.
type Location struct {
	Latitude  float64 `json:"lat"`
	Longitude float64 `json:"lon"`
	Accuracy  float64 `json:"accuracy_m,omitempty"`
}

func content(peer, teamID string, order uint64, replyTo string, location *device.Location) Content {
	return Content{cmp.Or(teamID, peer), order, teamName(teamID), teamID, replyTo, (*Location)(location), nil}
}

// ParseLocation reads a latitude, a longitude and perhaps an accuracy in metres, as a map or a geo: link
// gives them.
func ParseLocation(typed string) (*device.Location, error) {
	numbers, isLink := strings.CutPrefix(strings.ToLower(strings.TrimSpace(typed)), "geo:")
	if isLink {
		var query string
		numbers, query, _ = strings.Cut(numbers, "?")
		// Android puts a pin in the query, and the link's own place is then 0,0 or only the middle of the map.
		if asked, _ := url.ParseQuery(query); asked.Has("q") {
			numbers, _, _ = strings.Cut(asked.Get("q"), "(")
			if strings.Count(numbers, ",") != 1 {
				numbers = ""
			}
		}
		place, parameters, _ := strings.Cut(numbers, ";")
		parts := strings.Split(place, ",")
		numbers = strings.Join(parts[:min(len(parts), 2)], ",") // a third is the altitude
		if _, accuracy, found := strings.Cut(parameters, "u="); found {
			numbers += "," + strings.Split(accuracy, ";")[0]
		}
	}
	refusal := badRequest("%q is not a location: give degrees north and east, and perhaps metres of accuracy, as in 33.5138,36.2765,20", typed)
	parts := strings.Split(strings.NewReplacer("−", "-", "°", "", "(", "", ")", "").Replace(numbers), ",")
	if len(parts) < 2 || len(parts) > 3 {
		return nil, refusal
	}
	var values [3]float64
	for i, part := range parts {
		value, err := strconv.ParseFloat(strings.TrimSpace(part), 64)
		if err != nil {
			return nil, refusal
		}
		values[i] = value
	}
	location := &device.Location{Latitude: values[0], Longitude: values[1], Accuracy: values[2]}
	return location, location.Check()
}
