package radio

import (
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"tideline.example/driftwood/internal/lab/run/netns"
)

const ethernetHeader = 14

// A Cable is a bad link between two namespaces that are routed by the kernel, not by a Network.
// Each gets an Ethernet interface of the given name, which its owner configures.
type Cable struct{ ends [2]*os.File }

// NewCable carries frames both ways until it is closed.
func NewCable(name string, near, far *netns.Namespace, quality Quality) (*Cable, error) {
	c := &Cable{}
	for i, namespace := range []*netns.Namespace{near, far} {
		var err error
		if c.ends[i], err = newTAP(namespace, name); err != nil {
			c.Close()
			return nil, err
		}
	}
	up, down := newChannels(rand.Uint64())
	go up.pump(c.ends[0], c.ends[1], quality)
	go down.pump(c.ends[1], c.ends[0], quality)
	return c, nil
}

// Close loses what is on its way.
func (c *Cable) Close() error { return errors.Join(c.ends[0].Close(), c.ends[1].Close()) }

func (c *channel) pump(from, to *os.File, quality Quality) {
	began := time.Now()
	flying := make(chan flight, deviceQueue)
	defer close(flying)
	go func() {
		for f := range flying {
			time.Sleep(f.arrives - time.Since(began))
			to.Write(f.packet) // a failure is a lost frame
		}
	}()
	for {
		frame := make([]byte, ethernetHeader+mtu)
		size, err := from.Read(frame)
		if err != nil {
			return
		}
		if at, fate := c.carry(size-ethernetHeader, time.Since(began), quality); fate == arrives {
			flying <- flight{frame[:size], at}
		}
	}
}
