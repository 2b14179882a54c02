package mobile

import (
	"context"
	"os"
	"path/filepath"

	"tideline.example/driftwood/device"
)

// Limits on attachments. Sizes are in bytes.
const (
	MaxAttachment  = int64(device.MaxAttachment)
	MaxAttachments = int64(device.MaxAttachments)
	MaxPreview     = int64(device.MaxPreview)
)

// An Attachment is a file of a message. Its name, type and preview are its sender's word.
type Attachment struct {
	Name, Type string
	Size       int64
	Preview    []byte
	State      string // pending, complete, declined or lost
	Bytes      int64  // that have been fetched, or uploaded
	Reason     string // why it waits, if that is known
}

func attachmentAt(list []device.Attachment, index int64) *Attachment {
	if index < 0 || index >= int64(len(list)) {
		return nil
	}
	a := list[index]
	return &Attachment{Name: a.Name, Type: a.Type, Size: a.Size, Preview: a.Preview, State: a.State.String(), Bytes: a.Bytes, Reason: a.Reason}
}

// AttachmentAt returns the attachment with this index, from 0, or nil past the last.
func (m *Incoming) AttachmentAt(index int64) *Attachment { return attachmentAt(m.attachments, index) }

// AttachmentAt returns the attachment with this index, from 0, or nil past the last.
func (m *Outgoing) AttachmentAt(index int64) *Attachment { return attachmentAt(m.attachments, index) }

// Files are attachments that have been copied into the device. They may go with any number of sends, and
// are stored once and uploaded once. Close them after the last.
type Files struct {
	device *device.Device
	drafts []*device.StoredFile
}

// NewFiles returns an empty list.
func (d *Device) NewFiles() *Files { return &Files{device: d.device} }

// Add copies in the file at a path. The name and the media type may be empty, and the preview nil.
// A photo or a video loses the place where it was taken, or is refused with the code has_place.
func (f *Files) Add(path, name, mediaType string, preview []byte) error {
	return f.add(path, device.About{Name: name, Type: mediaType, Preview: preview})
}

// AddOriginal is Add for a file that must go byte for byte, with any place that it holds.
func (f *Files) AddOriginal(path, name, mediaType string, preview []byte) error {
	return f.add(path, device.About{Name: name, Type: mediaType, Preview: preview, Original: true})
}

func (f *Files) add(path string, about device.About) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if about.Name == "" {
		about.Name = filepath.Base(path)
	}
	draft, err := f.device.Attachments().Store(context.Background(), about, file)
	if err == nil {
		f.drafts = append(f.drafts, draft)
	}
	return err
}

// Close erases the files, unless messages have them.
func (f *Files) Close() {
	for _, draft := range f.drafts {
		draft.Close()
	}
	f.drafts = nil
}

func (f *Files) list() (files []device.File) {
	if f == nil {
		return nil
	}
	for _, draft := range f.drafts {
		files = append(files, draft.File)
	}
	return files
}

// SaveAttachment writes a complete attachment to a new file in a folder, and returns its path. The file has
// the attachment's own name, made safe.
func (d *Device) SaveAttachment(pos, index int64, dir string) (string, error) {
	return d.device.Attachments().Save(uint64(pos), int(index), dir)
}

// ReadAttachment returns up to length bytes of a complete attachment, so that an app can show one without
// leaving it on the disk. With sent, the position is the outbox's.
func (d *Device) ReadAttachment(sent bool, pos, index, offset, length int64) ([]byte, error) {
	open := d.device.Attachments().Open
	if sent {
		open = d.device.Attachments().OpenSent
	}
	contents, err := open(uint64(pos), int(index))
	if err != nil {
		return nil, err
	}
	offset = min(max(offset, 0), contents.Size())
	data := make([]byte, min(max(length, 0), contents.Size()-offset))
	if n, err := contents.ReadAt(data, offset); n < len(data) {
		return nil, err
	}
	return data, nil
}

// Decline gives up an attachment in the inbox, and erases what has come of it.
func (d *Device) Decline(pos, index int64) error {
	return d.device.Attachments().Decline(context.Background(), uint64(pos), int(index))
}

// SetFetchLimit puts off the attachments that are larger than so many bytes, for a link that is metered. With
// zero, none is put off. The limit outlasts a restart.
func (d *Device) SetFetchLimit(bytes int64) error { return d.device.Attachments().SetFetchLimit(bytes) }

// Fetch asks for an attachment in the inbox whatever the limit, and does not wait for it.
func (d *Device) Fetch(pos, index int64) error {
	return d.device.Attachments().Fetch(uint64(pos), int(index))
}

// A TransferListener is told of attachments' progress, and of their new states.
type TransferListener interface {
	OnFetching(message *Incoming)
	OnUploading(message *Outgoing)
}

// ListenToTransfers is Listen for a TransferListener. One that is too slow misses some calls.
func (d *Device) ListenToTransfers(listener TransferListener) {
	watch(d.device, func() {}, func(e device.Event) {
		switch {
		case e.Kind != device.Transferring:
		case e.Incoming.Pos != 0:
			listener.OnFetching(incoming(e.Incoming))
		default:
			message, _ := outgoing(e.Outgoing, nil)
			listener.OnUploading(message)
		}
	})
}
