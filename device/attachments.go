package device

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"slices"
	"sync"
	"unicode/utf8"

	"tideline.example/driftwood/internal/endpoint"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/platform/photo"
	"tideline.example/driftwood/internal/platform/savefile"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
)

// Limits on attachments. Sizes are in bytes.
const (
	MaxAttachment  = report.MaxAttachment
	MaxAttachments = label.MaxAttachments // in one message
	MaxPreview     = label.MaxPreview
)

type (
	// Attachment describes a file of a message: its Name, Type, Size and Preview, which are its sender's
	// word; its State; the Bytes that have been fetched or uploaded; and the Reason why it waits, if any.
	Attachment = report.Attachment
	// AttachmentState is how far an attachment has come.
	AttachmentState = report.AttachmentState
	// File is what Terms.Attachments lists. It comes from a StoredFile.
	File = report.File
)

// The states of an attachment.
const (
	Pending  = report.Pending
	Complete = report.Complete // on the recipient's disk; a sender also sees this if it was declined
	Declined = report.Declined
	Lost     = report.Lost // it was never saved and its upload has expired, or a restored recipient missed it
)

// Transferring is the kind of event for progress or a new state of the attachments of Incoming or
// Outgoing, whichever has a Pos.
const Transferring = report.Transferring

// Errors about attachments.
var (
	ErrAttachmentTooLarge = report.ErrAttachmentTooLarge
	ErrTooManyAttachments = report.ErrTooManyAttachments
	ErrNoAttachment       = report.ErrNoAttachment
	ErrIncomplete         = report.ErrIncomplete
	ErrDeclined           = report.ErrDeclined
	ErrBadAttachment      = errors.New("the attachment cannot be described so")
	ErrPlace              = photo.ErrPlace
)

// Attachments is the files of a device's messages, which are named by a position and an index from 0.
type Attachments struct{ d *Device }

// Attachments returns the calls about files.
func (d *Device) Attachments() Attachments { return Attachments{d} }

// About is what a recipient is told of a file before it comes.
type About struct {
	Name    string // without a folder
	Type    string // a media type; the default follows from the name or the contents
	Preview []byte // such as a BlurHash or a ThumbHash

	// Original sends a photo or a video byte for byte, with the place where it was taken.
	Original bool
}

// A StoredFile is a file that has been copied into the device, encrypted. Give its File to any number of sends,
// in Terms.Attachments: it is stored once and uploaded once. Close it after the last.
type StoredFile struct {
	File   File
	device *Device
	draft  *shelf.Draft
}

// Close leaves the file to the messages that have it, and erases it if there are none. So does a restart.
func (f *StoredFile) Close() error {
	f.device.host.Do(f.draft.Close)
	return nil
}

// Discard is Close, and returns once a file that no message has is gone from the folder.
func (f *StoredFile) Discard(ctx context.Context) error {
	if _, err := change(ctx, f.device, func() (any, error) { f.draft.Close(); return nil, nil }); err != nil {
		return err
	}
	return f.device.scrub()
}

func (a About) check() error {
	_, _, badType := mime.ParseMediaType(a.Type)
	switch {
	case a.Name == "" || len(a.Name) > label.MaxFileName || !utf8.ValidString(a.Name):
		return fmt.Errorf("%w: its name must be from 1 to %d bytes of UTF-8", ErrBadAttachment, label.MaxFileName)
	case a.Type != "" && (badType != nil || len(a.Type) > label.MaxFileType):
		return fmt.Errorf("%w: its type must be a media type such as image/jpeg, of at most %d bytes", ErrBadAttachment, label.MaxFileType)
	case len(a.Preview) > MaxPreview:
		return fmt.Errorf("%w: its preview may have at most %d bytes", ErrBadAttachment, MaxPreview)
	}
	return nil
}

// Store reads a file to its end, and readies it for sending. A photo or a video loses the place where it was taken, or is refused
// with ErrPlace, unless it is to go as the Original. Only such a file is held in memory whole.
func (a Attachments) Store(ctx context.Context, about About, contents io.Reader) (*StoredFile, error) {
	return a.StoreFor(ctx, "", about, contents)
}

// StoreFor is Store for the send to one name or team that has a key. If that will be a repeat, the file is
// only readied to be compared, which takes no room.
func (a Attachments) StoreFor(ctx context.Context, sendKey string, about About, contents io.Reader) (*StoredFile, error) {
	if err := about.check(); err != nil {
		return nil, err
	}
	if !about.Original {
		var err error
		if contents, err = withoutPlace(contents); err != nil {
			return nil, err
		}
	}
	repeat, _ := read(a.d, func() bool { return a.d.core.KeyUsed(sendKey) })
	stored, err := read(a.d, func() *shelf.Draft { return a.d.core.Attachments().Shelf().NewDraft() })
	if err != nil {
		return nil, err
	}
	draft := &StoredFile{device: a.d, draft: stored}
	about.Type = cmp.Or(about.Type, mime.TypeByExtension(path.Ext(about.Name)))
	sealed, sniffed, err := a.seal(contents, func(page []byte) error {
		if repeat {
			return nil
		}
		return a.storePage(ctx, stored, page)
	})
	if err == nil && !repeat {
		_, err = read(a.d, func() bool { stored.Finish(sealed); return true })
	}
	if err != nil {
		draft.Close()
		return nil, err
	}
	described := label.Attachment{Name: about.Name, Type: cmp.Or(about.Type, sniffed), Preview: slices.Clone(about.Preview), Secret: sealed.Secret}
	draft.File = File{Attachment: described, Sum: sealed.Sum}
	return draft, nil
}

// withoutPlace goes by what a file holds, whatever its name and type say.
func withoutPlace(contents io.Reader) (io.Reader, error) {
	head, err := io.ReadAll(io.LimitReader(contents, photo.Head))
	if contents = io.MultiReader(bytes.NewReader(head), contents); err != nil || !photo.Is(head) {
		return contents, err
	}
	file, err := io.ReadAll(io.LimitReader(contents, MaxAttachment+1))
	if err != nil {
		return nil, err
	} else if len(file) > MaxAttachment {
		return nil, ErrAttachmentTooLarge
	}
	file, err = photo.Strip(file)
	return bytes.NewReader(file), err
}

func (a Attachments) seal(contents io.Reader, keep func(page []byte) error) (sealed blob.Sealed, sniffed string, err error) {
	var key blob.Key
	rand.Read(key[:])
	sealer := blob.NewSealer(key)
	for size, more := 0, true; more; {
		page, err := io.ReadAll(io.LimitReader(contents, blob.PageSize))
		size, more = size+len(page), len(page) == blob.PageSize
		sniffed = cmp.Or(sniffed, http.DetectContentType(page))
		switch {
		case err != nil:
			return sealed, "", err
		case size > MaxAttachment:
			return sealed, "", ErrAttachmentTooLarge
		case len(page) > 0:
			sealer.Seal(page)
			if err := keep(page); err != nil {
				return sealed, "", err
			}
		}
	}
	return sealer.Finish(), sniffed, nil
}

// storePage waits for the disk whenever that has fallen behind.
func (a Attachments) storePage(ctx context.Context, draft *shelf.Draft, page []byte) error {
	const mostUnsynced, forTexts = 2 << 20, 512 << 10
	return a.d.awaitDisk(ctx, func(done func(error)) {
		if !a.d.store.Take(shelf.RoomToMake(len(page)) + forTexts) {
			done(ErrNoRoom)
			return
		}
		draft.Add(page)
		if a.d.store.Unsynced() > mostUnsynced {
			a.d.store.Sync(func() { done(nil) })
		} else {
			done(nil)
		}
	})
}

// Open reads an attachment of the message at an inbox position. The error is ErrIncomplete unless it is
// Complete. The reader needs no closing, and fails once the message is deleted.
func (a Attachments) Open(pos uint64, index int) (*io.SectionReader, error) {
	return a.open(func() (label.Attachment, error) { return a.d.core.Attachments().Received(pos, index) })
}

// OpenSent is Open for the outbox, which keeps a file until its message is deleted.
func (a Attachments) OpenSent(pos uint64, index int) (*io.SectionReader, error) {
	return a.open(func() (label.Attachment, error) { return a.d.core.Attachments().Sent(pos, index) })
}

func (a Attachments) open(find func() (label.Attachment, error)) (*io.SectionReader, error) {
	var missing error
	found, err := read(a.d, func() (file label.Attachment) { file, missing = find(); return file })
	if err := cmp.Or(err, missing); err != nil {
		return nil, err
	}
	return io.NewSectionReader(&blobReader{device: a.d, secret: found.Secret}, 0, found.Blob.Size), nil
}

// A blobReader keeps the last page that it has read.
type blobReader struct {
	device *Device
	secret blob.Secret

	mu    sync.Mutex
	page  []byte
	place int
}

// ReadAt relies on its SectionReader to keep within the blob.
func (r *blobReader) ReadAt(p []byte, offset int64) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for n < len(p) {
		at := offset + int64(n)
		if place := int(at / blob.PageSize); r.page == nil || place != r.place {
			sealed, err := read(r.device, func() []byte { return r.device.core.Attachments().Shelf().Page(r.secret.Blob, place) })
			if sealed == nil {
				return n, cmp.Or(err, fmt.Errorf("%w: it was deleted, or the disk has damaged it", ErrIncomplete))
			}
			r.page, r.place = slices.Clone(sealed), place
			r.secret.Key.Apply(r.page, place*blob.PageChunks)
		}
		n += copy(p[n:], r.page[at%blob.PageSize:])
	}
	return n, nil
}

// Save writes an attachment in the inbox to a new file in a folder, and returns its path. The file
// has the attachment's own name, made safe, with a number if that is taken.
func (a Attachments) Save(pos uint64, index int, dir string) (string, error) {
	contents, err := a.Open(pos, index)
	if err != nil {
		return "", err
	}
	message, err := a.d.Incoming(pos)
	if err != nil {
		return "", err
	}
	return savefile.Write(dir, message.Attachments[index].Name, contents)
}

// SafeFileName makes an attachment's name fit to be a file's, on any system.
func SafeFileName(name string) string { return savefile.Name(name) }

// Decline gives up an attachment in the inbox, erases what has come of it, and lets its sender and the relays
// finish with it. It returns once only the attachment's name, type and size can be had from the folder.
func (a Attachments) Decline(ctx context.Context, pos uint64, index int) error {
	err := a.d.awaitDisk(ctx, func(done func(error)) {
		err := a.d.core.Attachments().Decline(pos, index)
		a.d.store.Sync(func() { done(err) })
	})
	if err != nil {
		return err
	}
	return a.d.scrub()
}

// SetFetchLimit puts off the attachments that are larger than so many bytes, for a link that is metered. With
// zero, none is put off. They wait at the relays and hold up nothing else. The limit outlasts a restart.
// With any limit, an idle device also asks for fewer heartbeats.
func (a Attachments) SetFetchLimit(bytes int64) error {
	a.d.host.Do(func() { a.d.core.Attachments().SetLimit(max(bytes, 0)) })
	return a.d.remember(func(s *endpoint.Settings) { s.FetchLimit = max(bytes, 0) })
}

// Fetch asks for an attachment in the inbox whatever the limit, and does not wait for it.
func (a Attachments) Fetch(pos uint64, index int) error {
	refused, err := read(a.d, func() error { return a.d.core.Attachments().Fetch(pos, index) })
	return cmp.Or(err, refused)
}

// Wait returns the message at an inbox position once none of its attachments is Pending. If ctx ends
// first, it returns the message as it stands, with ctx's error.
func (a Attachments) Wait(ctx context.Context, pos uint64) (Incoming, error) {
	changed := make(chan struct{}, 1)
	defer a.d.listen(func(e Event) {
		if e.Incoming.Pos == pos || len(e.Removed) > 0 { // a deletion names no position
			wake(changed)
		}
	})()
	for {
		message, err := a.d.Incoming(pos)
		if err != nil || !slices.ContainsFunc(message.Attachments, func(file Attachment) bool { return file.State == Pending }) {
			return message, err
		}
		if err := a.d.sleep(ctx, changed); err != nil {
			return message, err
		}
	}
}
