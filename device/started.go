package device

import (
	"context"
	"slices"

	"tideline.example/driftwood/internal/protocol/lists"
)

// A startedSend is an unsent message that has its place in line, and that the device is moving to the outbox by itself.
type startedSend struct {
	id, key string // of its conversation, and its own
	check   bool
}

// Start is Send for an app that must not wait. It returns once the message has its place among the device's sends, and the device
// does the rest, even if it is locked meanwhile. The message shows as Started until it has left the list, or has its Refusal.
//
// Set check unless the writer has been warned of a new key. After a Conversations.Check, the message is then refused with
// ErrKeyChanged if its recipient's key is not confirmed, or if that of a team's member is not and the post would be unprotected.
func (u Unsent) Start(conversation, key string, check bool) error {
	id, err := u.d.Conversations().storedID(conversation)
	if err != nil {
		return err
	}
	found, err := read(u.d, func() bool {
		_, found := u.d.core.Unsent().Find(id, key)
		if found && !u.isStarted(id, key) {
			s := &startedSend{id, key, check}
			u.d.line.started = append(u.d.line.started, s)
			go u.finish(s, u.join(id))
		}
		return found
	})
	if err == nil && !found {
		err = ErrNoUnsent
	}
	return err
}

func (u Unsent) isStarted(id, key string) bool {
	return slices.ContainsFunc(u.d.line.started, func(s *startedSend) bool { return s.id == id && s.key == key })
}

// finish has no caller to tell of an error. The message stays unsent, and says why.
func (u Unsent) finish(s *startedSend, p *place) {
	ctx := context.Background()
	if s.check {
		u.d.Conversations().Check(ctx, s.id)
	}
	u.sendAt(ctx, p, s)
	u.d.turn(func() { u.d.line.started = lists.Without(u.d.line.started, s) })
}

// hurry runs on the loop, before an answer to a roll call is stored. An answer waits for nothing, and must not overtake what its
// user has sent to the caller. So those messages cease to wait for word of new keys, as do all before them, which they must not
// overtake in turn. A post still needs its team's list.
func (u Unsent) hurry(caller string) {
	core, ahead := u.d.core, u.d.line.started
	reachesCaller := func(s *startedSend) bool {
		return s.id == caller || slices.Contains(core.Conversation(s.id).Team.Everyone(), caller)
	}
	for len(ahead) > 0 && !reachesCaller(ahead[len(ahead)-1]) {
		ahead = ahead[:len(ahead)-1]
	}
	for _, s := range ahead {
		if isTeam(s.id) && (core.AwaitsWord() || len(core.Status().Connected) < 2 || !core.Teams().HasJudgedAll(s.id)) {
			return
		}
		u.move(s, func(Outgoing, error) {})
	}
}
