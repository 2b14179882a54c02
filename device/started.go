package device

import (
	"context"
	"errors"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/unsent"
	"tideline.example/driftwood/internal/protocol/lists"
)

// errPassed is why a post stays unsent. It could neither go ahead of an answer, nor follow it and still be in order.
var errPassed = errors.New("your answer to a roll call left while this waited for the team's list: send it again if it still holds")

// A startedSend is an unsent message that has its place in line, and that the device is moving to the outbox by itself.
type startedSend struct {
	id, key string // of its conversation, and its own
	check   bool
	turn    uint64
	resumed bool               // an earlier run started it
	unknown bool               // two relays have said that no device has its recipient's name
	stop    context.CancelFunc // ends its waits
	over    bool               // it is in the outbox, or has been refused for good
}

// Start is Send for an app that must not wait. It returns once the message's place among the device's sends is on disk, and the device
// does the rest, even if it is locked or restarted meanwhile. The message shows as Started until it has left the list, or has its Refusal.
// That is ErrUnknownName if the relays say that no device has ever had its recipient's name.
//
// Set check unless the writer has been warned of a new key. After a Conversations.Check, the message is then refused with
// ErrKeyChanged if its recipient's key is not confirmed, or if that of a team's member is not and the post would be unprotected.
func (u Unsent) Start(conversation, key string, check bool) error {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return err
	}
	_, err = change(context.Background(), u.d, func() (any, error) {
		if _, found := u.d.core.Unsent().Find(id, key); !found {
			return nil, ErrNoUnsent
		}
		if !u.isStarted(id, key) {
			start := unsent.Start{Conversation: id, Key: key, Turn: 1, Check: check}
			if ahead := u.d.line.started; len(ahead) > 0 {
				start.Turn += ahead[len(ahead)-1].turn
			}
			u.d.core.Unsent().NoteStart(start)
			u.begin(start, false)
		}
		return nil, nil
	})
	return err
}

// resume gives the sends that the last run had started their places, before any other call can take one.
func (u Unsent) resume() {
	u.d.turn(func() {
		for _, start := range u.d.core.Unsent().Starts() {
			u.begin(start, true)
		}
	})
}

// begin runs on the loop.
func (u Unsent) begin(start unsent.Start, resumed bool) {
	ctx, stop := context.WithCancel(context.Background())
	s := &startedSend{id: start.Conversation, key: start.Key, check: start.Check, turn: start.Turn, resumed: resumed, stop: stop}
	u.d.line.started = append(u.d.line.started, s)
	go u.finish(ctx, s, u.join(s.id))
}

func (u Unsent) isStarted(id, key string) bool {
	return slices.ContainsFunc(u.d.line.started, func(s *startedSend) bool { return s.id == id && s.key == key })
}

// finish has no caller to tell of an error. The message stays unsent, and says why.
func (u Unsent) finish(ctx context.Context, s *startedSend, p *place) {
	if u.isMistyped(ctx, s.id) {
		u.d.turn(func() { s.unknown = true })
	} else if s.check {
		u.d.Conversations().Check(ctx, s.id)
	}
	u.sendAt(ctx, p, s)
	u.d.turn(func() { u.end(s) })
}

// isMistyped spares a name that has had a device, since mail may wait for a lost phone's successor.
func (u Unsent) isMistyped(ctx context.Context, id string) bool {
	if known, _ := read(u.d, func() bool { return u.d.core.HasHadDevice(id) }); known || isTeam(id) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	return errors.Is(u.d.ask(ctx, id), ErrUnknownName)
}

// end runs on the loop, and may be repeated.
func (u Unsent) end(s *startedSend) {
	if !s.over {
		u.d.core.Unsent().NoteStart(unsent.Start{Conversation: s.id, Key: s.key})
		u.d.core.Sync(func() {})
	}
	s.stop()
	s.over, u.d.line.started = true, lists.Without(u.d.line.started, s)
}

// hurry runs on the loop, before an answer to a roll call is stored. An answer waits for nothing, and must not overtake what its
// user has sent to the caller. So each of those messages enters the outbox now or stays unsent, as do all before them, which they
// must not overtake in turn.
func (u Unsent) hurry(caller string) {
	core, ahead := u.d.core, u.d.line.started
	reachesCaller := func(s *startedSend) bool {
		return s.id == caller || slices.Contains(core.Conversation(s.id).Team.Everyone(), caller)
	}
	for len(ahead) > 0 && !reachesCaller(ahead[len(ahead)-1]) {
		ahead = ahead[:len(ahead)-1]
	}
	for _, s := range slices.Clone(ahead) {
		if isTeam(s.id) && u.awaitsList(s.id) {
			core.Unsent().NoteRefusal(s.id, s.key, errPassed.Error())
		} else {
			u.move(s, func(Outgoing, error) {})
		}
		u.end(s)
	}
}

// awaitsList reports whether the relays may be about to show that a team's list has someone who was removed.
func (u Unsent) awaitsList(id string) bool {
	status := u.d.core.Status()
	awaitsHome := !u.d.offline && len(status.Connected) < 2 && !status.CutOff && time.Since(u.d.opened) < listWait
	return awaitsHome || (len(status.Connected) > 0 && !u.d.core.Teams().HasJudgedAll(id))
}
