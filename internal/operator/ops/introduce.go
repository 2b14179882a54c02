package ops

import (
	"context"
	"crypto/hmac"
	"errors"

	"tideline.example/driftwood/internal/protocol/firstboot"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

var errNoTicket = errors.New("what answers there did not boot from this folder's script for it")

// ErrOtherKey reports a server that has lost the key which it proved before.
var ErrOtherKey = errors.New("it answers with another key than it did before")

// FetchKey returns the key of the new server at some addresses, which proves it with its ticket.
// One that has proved a key before need only have it still.
func (c Client) FetchKey(ctx context.Context, addresses []string, ticket firstboot.Ticket, proved *roster.Key) (roster.Key, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*c.patience())
	defer cancel()
	conn, err := c.connect(ctx, roster.Relay{Addresses: addresses}, 0)
	if err != nil {
		return roster.Key{}, err
	}
	defer conn.Close()
	key := conn.Peer()
	if proved != nil && key != *proved {
		return roster.Key{}, ErrOtherKey
	} else if proved != nil {
		return key, nil
	}
	err = conn.Send(&wire.Desk{Payload: ticket.Challenge(key)})
	for err == nil {
		var frame wire.Frame
		frame, err = conn.Receive()
		if answer, ok := frame.(*wire.Desk); ok {
			if hmac.Equal(answer.Payload, ticket.Proof(key)) {
				return key, nil
			}
			break
		}
	}
	if ctx.Err() != nil {
		return roster.Key{}, errSilent
	}
	return roster.Key{}, errNoTicket
}
