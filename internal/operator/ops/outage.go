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
	var links int64
	for _, relay := range s.Relays {
		links += relay.Status.StandsInFor
	}
	return fmt.Sprintf("%s Other cells pass it on while sender and recipient are both connected, except to new and restored phones. "+
		"Devices that get their mail that way now: about %d.", text, (links+1)/2) // each listens at two relays
}
