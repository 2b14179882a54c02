package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
)

// What the users at both ends do with attachments, and see of them.

// A File is an attachment, which several messages may share.
type File struct {
	Size int

	name    string
	sealed  report.File // as its sender last stored it
	wholeAt []*Device   // when they declined it, or since
}

func (f *File) cameTo(d *Device) bool {
	return slices.Contains(f.wholeAt, d) || d.Endpoint.Attachments().Shelf().Whole(f.sealed.Blob)
}

func (m *Message) declined(d *Device, index int) bool {
	return slices.Contains(m.filesDeclined, fileAt{d, index})
}

func (f *File) contents() []byte {
	var seed [32]byte
	copy(seed[:], f.name)
	data := make([]byte, f.Size)
	rand.NewChaCha8(seed).Read(data)
	return data
}

// SendFiles sends each recipient a text with the same attachments, of the given sizes.
func (d *Device) SendFiles(sizes []int, to ...*Device) (messages []*Message) {
	files := d.newFiles(sizes)
	for _, recipient := range to {
		messages = append(messages, d.send(recipient, 100, files))
	}
	return messages
}

func (d *Device) newFiles(sizes []int) (files []*File) {
	for i, size := range sizes {
		files = append(files, &File{Size: size, name: fmt.Sprintf("m%d-%d", len(d.Net.Messages), i)})
	}
	return files
}

// SendFile is SendFiles for one of each.
func (d *Device) SendFile(to *Device, size int) *Message { return d.SendFiles([]int{size}, to)[0] }

// SendLongWithFile is SendFile with a text of any size.
func (d *Device) SendLongWithFile(to *Device, textSize, fileSize int) *Message {
	return d.send(to, textSize, []*File{{Size: fileSize, name: fmt.Sprintf("m%d-0", len(d.Net.Messages))}})
}

// storeFiles puts a message's files on the shelf, unless they are there. The drafts must be closed.
func (d *Device) storeFiles(m *Message) (files []report.File, drafts []*shelf.Draft) {
	store := d.Endpoint.Attachments().Shelf()
	for _, f := range m.Files {
		if f.sealed.Name == "" || !store.Whole(f.sealed.Blob) {
			sealed, draft := store.Seal(f.contents())
			f.sealed, drafts = report.File{Attachment: label.Attachment{Name: f.name, Secret: sealed.Secret}, Sum: sealed.Sum}, append(drafts, draft)
		}
		files = append(files, f.sealed)
	}
	return files, drafts
}

// Attachments is how a device that has received the message shows its files just now.
func (d *Device) Attachments(m *Message) []report.Attachment {
	at := slices.Index(d.Inbox, m)
	if at < 0 {
		return nil
	}
	return d.Endpoint.Inbox(d.Places[at]-1, 1)[0].Attachments
}

// HasFiles reports whether the message is in the device's inbox, and each file is there or declined.
func (d *Device) HasFiles(m *Message) bool {
	return slices.Contains(d.Inbox, m) && !slices.ContainsFunc(d.Attachments(m), func(a report.Attachment) bool {
		return a.State != report.Complete && a.State != report.Declined
	})
}

// Decline gives up a file of a message that the device has received.
func (d *Device) Decline(m *Message, index int) {
	d.Net.Logf("%s declines file %d of %s", d, index, m)
	d.Do(func() {
		if at := slices.Index(d.Inbox, m); at >= 0 {
			m.noteFile(d, index)
			m.filesDeclined = append(m.filesDeclined, fileAt{d, index})
			if in, err := d.Endpoint.Attachments().Received(d.Places[at], index); err == nil && d.Endpoint.Attachments().Shelf().Whole(in.Blob) {
				m.Files[index].wholeAt = append(m.Files[index].wholeAt, d)
			}
			d.Net.Must(d.Endpoint.Attachments().Decline(d.Places[at], index))
		}
	})
}

// SetFetchLimit lasts until the device stops.
func (d *Device) SetFetchLimit(bytes int64) {
	d.Do(func() { d.Endpoint.Attachments().SetLimit(bytes) })
}

// A fileAt is one of a message's files, at one phone.
type fileAt struct {
	phone *Device
	index int
}

func (m *Message) noteFile(d *Device, index int) {
	if !slices.Contains(m.filesHad, fileAt{d, index}) {
		m.filesHad = append(m.filesHad, fileAt{d, index})
	}
}

// checkFiles is P2 for what a recipient shows of a message's attachments.
func (d *Device) checkFiles(m *Message, in report.Incoming) {
	n := d.Net
	if len(in.Attachments) != len(m.Files) {
		n.Failf("P2: %s shows %s with %d attachments", d, m, len(in.Attachments))
	}
	d.checkLife(m, in)
	for i, a := range in.Attachments {
		if f := m.Files[i]; a.Name != f.name || a.Size != int64(f.Size) {
			n.Failf("P2: %s shows file %d of %s as %+v", d, i, m, a)
		}
		if a.State != report.Complete {
			continue
		}
		found, err := d.Endpoint.Attachments().Received(in.Pos, i)
		if err != nil || !bytes.Equal(d.Endpoint.Attachments().Shelf().Read(found.Secret), m.Files[i].contents()) {
			n.Failf("P2: %s shows file %d of %s as complete, and it is not what was sent (%v)", d, i, m, err)
		}
		if !slices.Contains(m.filesHad, fileAt{d, i}) {
			n.Logf("file %d of %s is complete", i, m)
		}
		m.noteFile(d, i)
	}
}

// checkFilesDelivered fails if a sender is told of a delivery that no one phone has had whole.
func (d *Device) checkFilesDelivered(m *Message, out report.Outgoing) {
	if len(m.Files) == 0 {
		return
	}
	hadAll := func(phone *Device) bool {
		if phone.Identity.Name != m.To {
			return false
		}
		for i, a := range out.Attachments {
			// Its user may not have been told yet, but its ack shows what is on its disk.
			acked := slices.ContainsFunc(d.Net.claimsOf(m), func(c *claim) bool { return c.file == i && d.Net.ackOf(c.id, phone.Card.KeyID()) != nil })
			if a.Size > 0 && !acked || a.State == report.Lost && !phone.Restored && !m.declined(phone, i) {
				return false
			}
		}
		return true
	}
	if !slices.ContainsFunc(d.Net.Devices, hadAll) {
		d.Net.Failf("%s is called delivered, and no phone has had all of it: %+v", m, out.Attachments)
	}
}
