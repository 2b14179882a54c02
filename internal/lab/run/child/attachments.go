package child

import (
	"bytes"
	"context"
	"errors"
	"strconv"

	product "tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/lab/history"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/lab/workload"
)

// A PostCopy says which send of a post is for a device. All have the text of the first.
type PostCopy struct{ First, To, ID int32 }

// idOf is the id of the send that brought a device a body.
func (d *device) idOf(body []byte) int {
	id, _ := workload.BodyID(body)
	if own, isPost := d.posts[id]; isPost {
		return own
	}
	return id
}

// attachmentOf is noise that no body has.
func attachmentOf(s plan.Send) []byte { return workload.Body(^int(s.First), int(s.Attachment)) }

// handPost hands over a send with an attachment, or all the sends of a post, in one call.
func (d *device) handPost(sends []plan.Send) {
	p, first := d.pack, sends[0]
	body, attachment := workload.Body(int(first.First), int(first.Size)), attachmentOf(first)
	event := history.Event{Kind: history.Send, From: d.number, Due: p.start.Add(first.At).UnixMicro(), Size: len(body), Sum: history.Sum(body)}
	if len(attachment) > 0 {
		event.Attachment, event.AttachmentSum = len(attachment), history.Sum(attachment)
	}
	var names []string
	ids := make(map[string]int)
	for _, s := range sends {
		if !d.take() {
			return
		}
		event.ID, event.To, names = int(s.ID), int(s.To), append(names, plan.DeviceName(int(s.To)))
		ids[names[len(names)-1]] = event.ID
		if !p.inDoubt[event.ID] {
			d.record(event)
		}
	}
	c := d.client.(*driftwood) // no other system is given such a workload
	var terms product.Terms
	if p.job.MayCrash {
		terms.Key = strconv.Itoa(int(first.First))
	}
	if len(attachment) > 0 {
		file, err := c.Attachments().Store(context.Background(), product.About{Name: "photo.jpg"}, bytes.NewReader(attachment))
		if err != nil {
			c.refuseAll(sends, err)
			return
		}
		defer file.Close()
		terms.Attachments = []product.File{file.File}
	}
	err := c.QueueToList(names, body, terms, func(name string, o product.Outgoing, err error) { c.answered(ids[name], o, err) })
	if errors.Is(err, product.ErrTooLarge) {
		c.refuseAll(sends, err)
	}
}

func (c *driftwood) refuseAll(sends []plan.Send, why error) {
	for _, s := range sends {
		c.answered(int(s.ID), product.Outgoing{}, why)
	}
}

// noteAttachment records an attachment that is whole. After a restart it may do so again.
func (c *driftwood) noteAttachment(e *endpoint.Endpoint, in report.Incoming) {
	if len(in.Attachments) == 0 || in.Attachments[0].State != product.Complete {
		return
	}
	if found, err := e.Attachments().Received(in.Pos, 0); err == nil {
		contents := e.Attachments().Shelf().Read(found.Secret)
		c.lab.record(history.Event{Kind: history.Attachment, ID: c.lab.idOf(in.Body), To: c.lab.number, Sum: history.Sum(contents)})
	}
}
