package device

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
)

type (
	// Post is the tally of one send to a team or a list: its ID, and how many Recipients it
	// has, of whom so many are Queued, Saved, Delivered, Cancelled and Abandoned.
	Post = report.Post
	// Filter chooses the sent messages that are in one of some States, To a name, or of a Post. What is
	// left empty chooses all.
	Filter = report.Filter
)

// Sent yields the sent messages that pass a filter, from the first whose position is above after. It can
// be read once, and an error is the last thing that it yields.
func (d *Device) Sent(f Filter, after uint64) iter.Seq2[Outgoing, error] {
	const atOnce = 256
	if f.Post != "" { // an empty list would read as "nobody lacks it"
		if _, err := d.Posts().Find(f.Post); err != nil {
			return failing[Outgoing](fmt.Errorf("post %s: %w", f.Post, err))
		}
	}
	return paged(d, func() []Outgoing {
		page := d.core.Index().Sent(f, after, atOnce)
		if len(page) > 0 {
			after = page[len(page)-1].Pos
		}
		return page
	})
}

// SentBody returns the body of the message at an outbox position, which must not be modified.
func (d *Device) SentBody(pos uint64) ([]byte, error) {
	sent, err := d.Outgoing(pos)
	if err != nil {
		return nil, err
	}
	body, err := read(d, func() []byte { return d.core.Index().Body(sent) })
	if err == nil && len(body) != sent.Size {
		err = ErrNoCopy
	}
	return body, err
}

// Posts is the sends to many. To see who has one, give its id to Sent in a Filter.
type Posts struct{ d *Device }

// Posts returns the calls about posts.
func (d *Device) Posts() Posts { return Posts{d} }

// Find returns a post's tally, or ErrNoMessage.
func (p Posts) Find(id string) (Post, error) {
	parsed, err := rows.ParseID(id)
	if err != nil {
		return Post{}, err
	}
	post, err := read(p.d, func() Post {
		post, _ := p.d.core.Index().Post(parsed)
		return post
	})
	if post.ID == "" {
		return post, cmp.Or(err, ErrNoMessage)
	}
	return post, nil
}

// Wait yields each of a post's messages as it comes as far as state. When ctx ends, it yields the rest
// as they stand. One result stands for all that were cancelled and then erased, and one for those abandoned.
// A message whose recipient has no device is not waited for, and comes with ErrNoDevice.
func (p Posts) Wait(ctx context.Context, id string, state State) iter.Seq2[Result, error] {
	parsed, err := rows.ParseID(id)
	if err != nil {
		return failing[Result](err)
	}
	return p.d.track(ctx, state, nil, func(t *tracker) {
		p.d.host.Do(func() {
			tally, _ := p.d.core.Index().Post(parsed)
			erased := map[State]int{Cancelled: tally.Cancelled, Abandoned: tally.Abandoned}
			held := p.d.core.Index().Sent(Filter{Post: id}, 0, math.MaxInt)
			for _, sent := range held {
				t.add(sent)
				erased[sent.State]--
			}
			for _, ended := range []State{Cancelled, Abandoned} {
				if len(held) > 0 && erased[ended] > 0 {
					reason := fmt.Sprintf("%d more were %v, and have been erased", erased[ended], ended)
					t.report(Result{Outgoing: Outgoing{To: held[0].Team, State: ended, Post: id, Erased: true, Reason: reason}, Err: endedBy(ended)})
				}
			}
		})
	})
}

func (p Posts) positions(id string, states ...State) (positions []uint64, err error) {
	if _, err := p.Find(id); err != nil {
		return nil, err
	}
	for sent, err := range p.d.Sent(Filter{Post: id, States: states}, 0) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, sent.Pos)
	}
	return positions, nil
}

// Cancel takes back each of a post's messages that has not left the device. The tally shows how many
// that was.
func (p Posts) Cancel(ctx context.Context, id string) (Post, error) {
	parsed, err := rows.ParseID(id)
	if err == nil {
		_, err = change(ctx, p.d, func() (any, error) { p.d.rollCalls.Withdraw(parsed); return nil, nil })
	}
	if err != nil {
		return Post{}, err
	}
	positions, err := p.positions(id, Queued)
	if err != nil {
		return Post{}, err
	}
	_, err = change(ctx, p.d, func() (any, error) {
		for _, pos := range positions {
			p.d.core.Cancel(pos, func(Outgoing, error) {})
		}
		return nil, nil
	})
	if err != nil {
		return Post{}, err
	}
	return p.Find(id)
}

// Delete is DeleteSent for all of a post's messages.
func (p Posts) Delete(ctx context.Context, id string) error {
	positions, err := p.positions(id)
	if err != nil {
		return err
	}
	return unlessGone(p.d.DeleteSent(ctx, positions...))
}
