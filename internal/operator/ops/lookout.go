package ops

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/protocol/wire"
)

// An Outlook is what devices would meet, beyond what a survey shows.
type Outlook struct {
	Mirrors      []MirrorState
	Certificates Certificates
	Site         SiteState
	Shut         Shut
	Warnings     []string
}

// LookOut tries the mirrors, the site and each of the relays' addresses, and asks what is left to adopt.
func (c Client) LookOut(ctx context.Context, s *Survey) Outlook {
	var o Outlook
	var mute, unread, unrecovered []string
	var asking sync.WaitGroup
	asking.Go(func() { o.Mirrors = c.Mirrors(ctx, s.Bundle) })
	asking.Go(func() { o.Shut = c.ShutAddresses(ctx, s) })
	asking.Go(func() { mute = c.unadopted(ctx, s) })
	asking.Go(func() { o.Certificates = c.WithoutDown(s).Certificates(ctx, s.Bundle.Roster) })
	asking.Go(func() { o.Site = c.Site(ctx, s.Bundle) })
	asking.Go(func() { unread = c.unreadByBrowsers(ctx, s.Bundle.Roster, "mirror", s.Bundle.Roster.Mirrors) })
	asking.Go(func() {
		unrecovered = c.unreadByBrowsers(ctx, s.Bundle.Roster, "recovery address", s.Bundle.Head().Recovery)
	})
	asking.Wait()
	o.Warnings = slices.Concat(o.Site.Alarms, mute, o.Shut.Warnings(s.Bundle.Roster), o.Certificates.Warnings(s.Bundle.Roster), o.Site.Warnings, unread, unrecovered)
	for _, mirror := range o.Mirrors {
		if fault := mirror.Fault(s.Bundle); fault != "" {
			o.Warnings = append(o.Warnings, fault)
		}
	}
	return o
}

// unadopted names the retired enrollers whose cards, two relays of a cell say, nobody has signed again.
// It also counts the devices that only a disowned one vouches for.
func (c Client) unadopted(ctx context.Context, s *Survey) (warnings []string) {
	r := s.Bundle.Roster
	if len(r.RetiredEnrollers)+len(r.FormerEnrollers) == 0 {
		return nil
	}
	c.Key = nil // an enroller's empty request would be taken for one about no names
	rosters, targets := newTracker(s.Bundle), seated(r)
	said := make([]wire.Records, len(targets))
	c.fanOut(ctx, targets, quorumInEachCell(targets), func(ctx context.Context, i int) error {
		return c.visit(ctx, rosters, targets[i].Relay, false, func(s *session) error {
			answer, err := s.records(nil, new(wire.RecordsRequest))
			if err == nil {
				said[i] = *answer
			}
			return err
		})
	})
	place := func(relay RelayState) int {
		cell, seat, _ := r.Find(relay.Key)
		return 3*cell + seat
	}
	for _, key := range r.RetiredEnrollers {
		if s.witnessed(func(relay RelayState) bool {
			return slices.Contains(said[place(relay)].Uncarried, [4]byte(key.Start()))
		}) {
			warnings = append(warnings, fmt.Sprintf("devices of the retired enroller %s cannot send: run driftwood-ops adopt at an active desk", key))
		}
	}
	var cutOff int64
	for cell := range slices.Chunk(said, 3) {
		counts := []int64{cell[0].Unadopted, cell[1].Unadopted, cell[2].Unadopted}
		slices.Sort(counts)
		cutOff += counts[1]
	}
	if cutOff > 0 {
		warnings = append(warnings, fmt.Sprintf("devices that can neither send nor receive, since their enroller is disowned: %d. "+
			"driftwood-ops devices names them: run driftwood-ops adopt, and revoke those that are not yours", cutOff))
	}
	return warnings
}
