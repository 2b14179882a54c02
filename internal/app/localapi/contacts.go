package localapi

import (
	"context"
	"time"

	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/roster"
)

// Contact is a name that the device has written to, heard from or looked up, or shares a team with.
type Contact struct {
	Name        string          `json:"name"`
	DisplayName string          `json:"display_name"`
	DeskName    string          `json:"desk_name,omitempty"`
	Teams       []string        `json:"teams"`
	Key         string          `json:"key,omitempty"`
	KeyChanged  bool            `json:"key_changed"`
	Devices     []PersonsDevice `json:"devices,omitempty"`
}

func (s *server) contacts(c *call) error {
	for contact, err := range s.device.Contacts().Find(c.query.Get("match"), "") {
		if err == nil {
			shown := Contact{contact.Name, shownAs(contact.Name, contact.DisplayName), contact.DeskName, []string{}, contact.Key, contact.KeyChanged, mapped(contact.Devices, personsDevice)}
			for _, id := range contact.Teams {
				shown.Teams = append(shown.Teams, teamName(id))
			}
			err = c.line(shown)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *server) confirmKey(c *call) error {
	return s.device.Contacts().ConfirmKey(c.Context(), text.Name(c.PathValue("name")), c.query.Get("key"))
}

func (s *server) lookUp(c *call) error {
	const patience = 10 * time.Second
	name := text.Name(c.PathValue("name"))
	if err := roster.CheckName(name); err != nil {
		return badRequest("%v", err)
	}
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	return s.device.Lookup(ctx, name)
}
