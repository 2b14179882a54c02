package playground

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"time"
)

type relay struct {
	name, key, address string
	*program
}

// Relays names those that have a seat, cell by cell.
func (n *Network) Relays() (names []string) {
	for _, r := range n.seated {
		names = append(names, r.name)
	}
	return names
}

// Kill ends a relay without warning, and leaves it in the roster.
func (n *Network) Kill(name string) error {
	seat, err := n.seatOf(name)
	if err != nil {
		return err
	}
	n.seated[seat].Kill()
	return nil
}

// Burn gives a relay's seat to the spare, sends a message meanwhile, and tells of each step.
func (n *Network) Burn(ctx context.Context, name string, story io.Writer) error {
	seat, err := n.seatOf(name)
	if err != nil {
		return err
	}
	burned, successor := n.seated[seat], n.spare
	// The next spare starts from the old roster, or it would be the one to publish the new.
	if err := n.startSpare(ctx); err != nil {
		return err
	}
	sign := fmt.Sprintf("driftwood-root burn %s --with %s.relay --out v%d.roster", name, successor.name, n.version+1)
	fmt.Fprintln(story, "On the signer: ", sign)
	if _, err := n.run(ctx, sign+" --dir signer --yes"+unlocked); err != nil {
		return err
	}
	n.version++
	n.seated[seat] = successor

	publish := "driftwood-ops publish --wait " + n.roster()
	fmt.Fprintln(story, "On the desk:   ", publish)
	publishing, err := n.start(publish + " --dir desk")
	if err != nil {
		return err
	}
	if err := n.send(ctx, "Sent while "+name+" was being burned"); err != nil {
		return err
	}
	fmt.Fprintf(story, "Meanwhile %s wrote to %s, and it was delivered.\n", Amina, Chen)
	if err := publishing.wait(ctx); err != nil {
		return err
	}
	burned.Kill()
	fmt.Fprintf(story, "%s\n%s has taken over, and %s is destroyed.\n", publishing.printed(), successor.name, name)
	return os.RemoveAll(n.path(name))
}

// seatOf finds the relay that is to be lost. It allows one fault at a time, as an operator should.
func (n *Network) seatOf(name string) (int, error) {
	seat := slices.Index(n.Relays(), name)
	if seat < 0 {
		return 0, fmt.Errorf("no relay is called %q: choose one of %s", name, strings.Join(n.Relays(), ", "))
	}
	for _, r := range n.seated {
		if r.name != name && r.ended() {
			return 0, fmt.Errorf("%s is down: burn it first", r.name)
		}
	}
	return seat, nil
}

// startRelays returns once every cell has settled.
func (n *Network) startRelays(ctx context.Context) error {
	for _, r := range n.seated {
		if err := n.startRelay(r); err != nil {
			return err
		}
	}
	if err := n.startSpare(ctx); err != nil {
		return err
	}
	for ctx.Err() == nil {
		if _, err := n.run(ctx, "driftwood-ops publish --dir desk --wait --timeout 5s v1.roster"); err == nil {
			return nil
		}
		for _, r := range n.seated {
			if r.ended() {
				return r.failure()
			}
		}
		time.Sleep(pollEvery)
	}
	return ctx.Err()
}

func (n *Network) startSpare(ctx context.Context) error {
	n.sparesMade++
	spare, err := n.newRelay(ctx, fmt.Sprint("spare-", n.sparesMade))
	if err != nil {
		return err
	}
	if err := n.startRelay(spare); err != nil {
		return err
	}
	n.spare = spare
	return nil
}

func (n *Network) newRelay(ctx context.Context, name string) (*relay, error) {
	// On 127.0.0.1, any outgoing connection might take the port before the relay does.
	free, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 128+rand.IntN(127), rand.IntN(256)))
	if err != nil {
		return nil, err
	}
	defer free.Close()
	r := &relay{name: name, address: free.Addr().String()}
	r.key, err = n.makeKey(ctx, fmt.Sprintf("driftwood-relay init --dir %[1]s --name %[1]s --address %s --out %[1]s.relay", name, r.address))
	return r, err
}

func (n *Network) startRelay(r *relay) (err error) {
	r.program, err = n.start(fmt.Sprintf("driftwood-relay run --dir %s --listen %s --roster %s", r.name, r.address, n.roster()))
	return err
}
