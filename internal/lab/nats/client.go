package nats

import (
	"context"
	"encoding/json"
	"net"
	"strconv"
	"strings"
	"sync"
	"time"

	natsgo "github.com/nats-io/nats.go"

	"tideline.example/driftwood/internal/lab/system"
)

const (
	retryAfterSilence = time.Second
	retryAfterRefusal = 250 * time.Millisecond
)

// A client keeps one publish in flight for each recipient, since a retry could
// otherwise overtake. It passes on whatever it is delivered, repeats included.
type client struct {
	system.Device
	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	read   uint64 // owned by the delivery subscription

	mu     sync.Mutex
	conn   *natsgo.Conn // nil until subscribed
	queues map[int]*queue
}

// A queue is the unsaved mail for one recipient. Its first message is in flight.
type queue struct {
	messages []system.Message
	retry    *time.Timer
}

// Open starts a device's client.
func (System) Open(site system.Site, device system.Device) (system.Client, error) {
	options, err := connectOptions(site)
	if err != nil {
		return nil, err
	}
	c := &client{Device: device, queues: map[int]*queue{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	options.CustomDialer = dialer(func(network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(c.ctx, options.Timeout)
		defer cancel()
		return device.Dial(ctx, network, address)
	})
	options.ReconnectedCB = func(*natsgo.Conn) { c.publishAll() }
	options.AsyncErrorCB = func(_ *natsgo.Conn, _ *natsgo.Subscription, err error) {
		c.Log.Warn("NATS client error", "error", err)
	}
	go func() {
		if err := c.connect(options); err != nil && c.ctx.Err() == nil {
			c.Log.Error("NATS client cannot start", "error", err)
		}
	}()
	return c, nil
}

type dialer func(network, address string) (net.Conn, error)

func (d dialer) Dial(network, address string) (net.Conn, error) { return d(network, address) }

func (c *client) connect(options natsgo.Options) error {
	conn, err := options.Connect()
	if err != nil {
		return err
	}
	context.AfterFunc(c.ctx, conn.Close)
	if _, err := conn.Subscribe(deliverySubject(c.Number), c.onDelivery); err != nil {
		return err
	}
	if _, err := conn.Subscribe(receiptPrefix(c.Number)+"*.*", c.onReceipt); err != nil {
		return err
	}
	c.mu.Lock()
	c.conn = conn
	c.mu.Unlock()
	c.publishAll()
	for conn.Flush() != nil { // the server has the subscriptions once it answers
		select {
		case <-c.ctx.Done():
			return nil
		case <-time.After(retryAfterRefusal):
		}
	}
	c.Connected()
	return nil
}

func (c *client) Send(m system.Message) {
	if len(m.Body) > maxBody {
		c.Refused(m.ID, "too large")
		return
	}
	c.Accepted(m.ID, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	if q := c.queues[m.To]; q != nil {
		q.messages = append(q.messages, m)
		return
	}
	q := &queue{messages: []system.Message{m}}
	q.retry = time.AfterFunc(retryAfterSilence, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.publishLocked(q)
	})
	c.queues[m.To] = q
	c.publishLocked(q)
}

func (c *client) publishAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, q := range c.queues {
		c.publishLocked(q)
	}
}

// publishLocked sends a queue's first message. The stream knows a repeat by its id, which also names the sender.
func (c *client) publishLocked(q *queue) {
	if len(q.messages) == 0 || c.ctx.Err() != nil {
		return
	}
	q.retry.Reset(retryAfterSilence)
	if c.conn == nil {
		return
	}
	m := q.messages[0]
	// A failure is as good as silence.
	_ = c.conn.PublishMsg(&natsgo.Msg{
		Subject: mailboxSubject(m.To),
		Reply:   receiptPrefix(c.Number) + pair(m.To, m.ID),
		Header:  natsgo.Header{natsgo.MsgIdHdr: {pair(c.Number, m.ID)}},
		Data:    m.Body,
	})
}

func (c *client) onReceipt(reply *natsgo.Msg) {
	to, id := parsePair(strings.TrimPrefix(reply.Subject, receiptPrefix(c.Number)))
	var receipt struct {
		Seq   uint64
		Error json.RawMessage
	}
	stored := json.Unmarshal(reply.Data, &receipt) == nil && receipt.Error == nil && receipt.Seq > 0

	c.mu.Lock()
	defer c.mu.Unlock()
	q := c.queues[to]
	if q == nil || q.messages[0].ID != id {
		return // the answer to a repeat
	}
	if !stored {
		q.retry.Reset(retryAfterRefusal)
		return
	}
	c.Saved(id, nil) // the stream's leader speaks for a majority, and names nobody
	q.messages = q.messages[1:]
	if len(q.messages) == 0 {
		q.retry.Stop()
		delete(c.queues, to)
	}
	c.publishLocked(q)
}

func (c *client) onDelivery(m *natsgo.Msg) {
	from, _ := parsePair(m.Header.Get(natsgo.MsgIdHdr))
	c.read++
	c.Received(from, c.read, m.Data)
	// The shortest acknowledgement. If it is lost, the message comes again.
	_ = m.Respond(nil)
}

func (c *client) Close() error {
	c.cancel()
	return nil
}

func pair(device, id int) string { return short(device) + "." + short(id) }

// parsePair reads what pair wrote; no other program is on the lab's cluster.
func parsePair(text string) (device, id int) {
	first, second, _ := strings.Cut(text, ".")
	d, _ := strconv.ParseInt(first, 36, 0)
	i, _ := strconv.ParseInt(second, 36, 0)
	return int(d), int(i)
}
