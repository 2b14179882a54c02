package report

import (
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/wire"
)

// MaxAttachment is the most bytes in one attachment.
const MaxAttachment = wire.MaxBlob

// Errors about attachments.
var (
	ErrAttachmentTooLarge = errors.New("an attachment is larger than 100 MiB")
	ErrTooManyAttachments = fmt.Errorf("a message takes at most %d attachments, and fewer if their names are very long", label.MaxAttachments)
	ErrNoAttachment       = errors.New("the message has no such attachment")
	ErrIncomplete         = errors.New("the attachment is not on this device")
	ErrDeclined           = errors.New("the attachment was declined, so its sender would have to send it again")
)

// AttachmentState is how far an attachment has come.
type AttachmentState uint8

const (
	Pending  AttachmentState = iota // it is on its way, or waits for the Reason
	Complete                        // it is on the recipient's disk
	Declined                        // the user does not want it
	Lost                            // it was never saved and its upload has expired, or the recipient missed it; a sender also sees this if it was declined
)

func (s AttachmentState) String() string {
	return [...]string{"pending", "complete", "declined", "lost"}[s]
}

// MissedReason is the Reason of a sent attachment that is Lost.
const MissedReason = "the recipient does not have it: they declined or deleted it before it had come, or their device was restored from a backup"

// An Attachment describes a file that goes with a message.
type Attachment struct {
	Name    string // as its sender gave it, so not safe to use as a path
	Type    string // a media type, by its sender's word
	Size    int64
	Preview []byte // a few bytes that the sender's app made, to show until it comes
	State   AttachmentState
	Bytes   int64  // that have been fetched, or uploaded
	Reason  string // why it waits, if anything is known
}

// A File is an attachment that is sealed and on the sender's disk. It may be sent any number of times,
// and is uploaded once.
type File struct {
	label.Attachment
	Sum [32]byte // of its contents
}

// Describe lists a message's attachments as pending.
func Describe(fields label.Fields) (list []Attachment) {
	for _, a := range fields.Attachments() {
		list = append(list, Attachment{Name: a.Name, Type: a.Type, Size: a.Blob.Size, Preview: a.Preview})
	}
	return list
}
