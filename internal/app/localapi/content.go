package localapi

import (
	"cmp"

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

func content(peer, teamID string, order uint64, replyTo string, location *device.Location) Content {
	return Content{cmp.Or(teamID, peer), order, teamName(teamID), teamID, replyTo, (*Location)(location), nil}
}
