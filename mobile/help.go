package mobile

import (
	"context"

	"tideline.example/driftwood/device"
)

// A HelpCall is one device's latest call for help.
type HelpCall struct {
	CallID           string
	From, FromDevice string
	DeskName         string
	Mine, Revoked    bool
	Text             string
	Location         *Location
	Since, Updated   int64
	Hindrance        string // no_duty, no_dispatcher, expired or revoked, if the user's call can reach no dispatcher
	Withheld         bool   // some address gets her words and her place only once she calls again
	State            string // not_sent, saved, delivered, taken or closed
	Ringing          bool
	Alerts           int64 // changes whenever a dispatcher should look again

	// Once it is taken or closed:
	By, ByName, Reply string
}

func helpCall(c device.HelpCall, err error) (*HelpCall, error) {
	if err != nil {
		return nil, err
	}
	return &HelpCall{
		CallID: c.ID, From: c.From, FromDevice: c.Device, DeskName: c.DeskName, Mine: c.Mine, Revoked: c.Revoked, Text: c.Text, Location: (*Location)(c.Location),
		Hindrance: string(c.Hindrance), Withheld: len(c.Withheld) > 0, Updated: millis(c.Updated),
		Since: millis(c.Since), State: c.State.String(), Ringing: c.Ringing, Alerts: int64(c.Alerts), By: c.By, ByName: c.ByName, Reply: c.Reply,
	}, nil
}

// A HelpCallList has those that ring first.
type HelpCallList struct{ items []*HelpCall }

// Len is how many there are.
func (l *HelpCallList) Len() int64 { return int64(len(l.items)) }

// At returns one, from 0, or nil past the last.
func (l *HelpCallList) At(index int64) *HelpCall { return at(l.items, index) }

// Help is the user's calls for help. On a device of a duty address, it is everyone's.
type Help struct{ device *device.Device }

// Help returns the calls about those.
func (d *Device) Help() *Help { return &Help{d.device} }

// List returns them.
func (h *Help) List() (*HelpCallList, error) {
	calls, err := h.device.HelpCalls().List()
	if err != nil {
		return nil, err
	}
	list := new(HelpCallList)
	for _, c := range calls {
		one, _ := helpCall(c, nil)
		list.items = append(list.items, one)
	}
	return list, nil
}

// Call calls the user's duty addresses. While her call is open, a text or a location adds to it, and a call with neither rings everywhere again.
func (h *Help) Call(text string, location *Location) (*HelpCall, error) {
	return helpCall(h.device.HelpCalls().Call(context.Background(), text, (*device.Location)(location)))
}

// Take tells the caller that a dispatcher attends to her. Only a person's touch may lead to it.
func (h *Help) Take(callID, text string) (*HelpCall, error) {
	return helpCall(h.device.HelpCalls().Take(context.Background(), callID, text))
}

// CloseCall ends a call, unless she has added to it since it had that id.
func (h *Help) CloseCall(callID, text string) (*HelpCall, error) {
	return helpCall(h.device.HelpCalls().Close(context.Background(), callID, text))
}

// A HelpListener is told when to read the list again.
type HelpListener interface {
	OnHelp()
}

// Listen tells a listener of each change from now until the device is closed.
func (h *Help) Listen(listener HelpListener) {
	watch(h.device, listener.OnHelp, func(e device.Event) {
		if e.Kind == device.HelpChanged {
			listener.OnHelp()
		}
	})
}
