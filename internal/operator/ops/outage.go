package ops

import (
	"fmt"
	"strings"
)

// Outage says what it means for their people that some cells are down, and what the other cells do for them.
func (s *Survey) Outage(cells []string) string {
	text := fmt.Sprintf("Two or three relays do not answer in %s, so no mail can be saved for the people there.", strings.Join(cells, ", "))
	if len(cells) == len(s.Cells) {
		return text
	}
	// A device listens at two or three relays of one cell, so each cell's busiest relay has no device twice.
	var devices int64
	for cell := range s.Cells {
		seats := s.Seats(cell)
		devices += max(seats[0].Status.StandsInFor, seats[1].Status.StandsInFor, seats[2].Status.StandsInFor)
	}
	return fmt.Sprintf("%s Other cells pass it on while sender and recipient are both connected, except to new and restored phones. "+
		"Devices that get their mail that way now: at least %d.", text, devices)
}
