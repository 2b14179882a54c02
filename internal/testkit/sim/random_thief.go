package sim

import (
	"slices"
	"time"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
)

const thiefsText = "written by a thief"

// stealPhone has a thief try to spoil the mail that a phone has saved, until the name is given to another.
func (s *storm) stealPhone() {
	from, to := s.anyDevice(), s.anyDevice()
	doomed := func(d *Device) bool { return d.doomed }
	if from == to || len(s.Devices) >= 12 || len(s.living()) < 3 || slices.ContainsFunc(s.Devices, doomed) {
		return
	}
	if !s.OneIn(4) {
		s.after(s.Between(s.span/2, 2*s.span), s.Confine(to).Heal)
	}
	s.burst(from, to)
	s.after(s.Between(0, 2*time.Second), func() {
		if !slices.Contains(s.living(), from) || len(s.living()) < 2 {
			return
		}
		from.Destroy()
		from.stolen = true
		s.often(s.spoiler(from, s.Bearers[to.Identity.Name]))
		if s.OneIn(2) { // the thief may then reach new owners before the true mail does
			s.after(s.Between(0, time.Second), pick(s, []func(){s.addCell, s.retireCell, s.replaceCell, s.burn}))
		}
		s.mend(func() {
			if s.Bearers[from.Identity.Name] == from { // another fault may have replaced it already
				s.PublishCards(from.Replace().Card)
			}
		})
	})
}

// spoiler returns a step in which a thief writes once, with true signatures or false, through any home relay.
func (s *storm) spoiler(robbed, to *Device) func() {
	t := Thief{device: robbed, pairs: proof.NewPairs(robbed.Identity.Key, 16)}
	var greeted bool
	return func() {
		if t.Rogue == nil || t.Dropped {
			t.Rogue, greeted = startRogue(s.Network, robbed.Key, pick(s, robbed.Home())), false
		}
		if t.Link == nil {
			return
		}
		if !greeted {
			t.Link.Send(&wire.Hello{Card: robbed.Card.Bytes()})
			greeted = true
		}
		var written []*Letter
		for _, m := range s.Messages {
			if m.From == robbed {
				written = append(written, m.Letters...)
			}
		}
		upload := s.forge(t, to, pick(s, written[max(len(written)-4, 0):]))
		if s.OneIn(6) {
			upload.Letter.Sig[0]++
			t.Tag(upload)
		}
		t.Link.Send(upload)
	}
}

// forge writes a rival of a true letter, which may be nil, or a text that claims any place around it.
func (s *storm) forge(t Thief, to *Device, near *Letter) *wire.Upload {
	if near == nil {
		return t.Write(to, wire.Ref{}, []byte(thiefsText))
	}
	if s.OneIn(2) {
		return t.Rival(near)
	}
	shift := pick(s, []time.Duration{-time.Hour, -time.Microsecond, 0, time.Microsecond, 365 * day})
	l := wire.Letter{Again: s.OneIn(2), Break: s.OneIn(2), Date: near.Ref.Date.Add(shift)}
	l.After = pick(s, []wire.Ref{{}, near.Ref, near.Sent.After, {Date: 1, ID: near.Ref.ID}})
	return t.Seal(near.To, l, (&label.Label{Data: []byte(thiefsText)}).Bytes())
}
