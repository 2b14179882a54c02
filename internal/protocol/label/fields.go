package label

import (
	"slices"

	"tideline.example/driftwood/internal/protocol/wire"
)

// A Kind says what a field is. No number is ever reused.
type Kind uint64

// The kinds that this version knows. A new one is added here and to known.
const (
	// AfterBreak is empty, and is found only in mail of release 2.1.0 or earlier. That release also used kind 16.
	AfterBreak Kind = 2
	// Unread holds a Report. Its message is from one program to another, and enters no inbox.
	Unread Kind = 3
	// Expires holds a number of seconds. Both devices erase the message so long after its delivery.
	Expires Kind = 5
	// Reply holds the id of the message that this one answers.
	Reply Kind = 6
	// Attachments holds a list of them.
	Attachments Kind = 7
	// Post holds a team.Ref. The message has gone to each member of that list, under one id.
	Post Kind = 9
	// TeamNews holds a team.Ref, and the body is that list or empty. The message enters no inbox.
	TeamNews Kind = 11
	// Place holds a Location.
	Place Kind = 13
	// LargeBody holds the blob.Secret of the body, and the letter itself has no text.
	LargeBody Kind = 15
	// RollCall holds a note of package app/rollcall, in a message that people read too.
	RollCall Kind = 17
	// Former says how release 2.1.0 or an earlier one had sent the message; see package endpoint/legacy.
	Former Kind = 18
	// RollCallNote holds the same as RollCall, in a message from one program to another.
	RollCallNote Kind = 19
	// Nameplate holds the sender's nameplate.Plate.
	Nameplate Kind = 20
	// Once holds a SendTag, and a keyed hash of each attachment.
	Once Kind = 22
	// Forgetful is empty. It stands beside Once if the sender has lost a store, and so may be repeating a key.
	// In mail to the sender's own name, which has no Once, it stands alone for any send under a key.
	Forgetful Kind = 24
	// Deal holds a deal.Sealed. The message enters no inbox.
	Deal Kind = 25
	// GivenUp holds the id of a long text that its sender has given up. An empty Unread stands beside it, which hides the message from release 3.0.0 too.
	GivenUp Kind = 26
	// Erased holds the id of a message that its sender had erased when it had to be sealed again. It enters no inbox, and leaves a gap there.
	Erased Kind = 27
	// Question holds a random number beside TeamNews. A restored device asks for a list with it, and the answer repeats it.
	Question Kind = 28
	// Timer holds a TimerNote. In a message that says nothing else, an empty Unread stands beside it, as beside GivenUp.
	Timer Kind = 32
	// Copy holds a CopyNote. The message is for a further device, and another has the first of it.
	Copy Kind = 34
	// OwnCopy holds the address that the message was written to. It counts only between two devices of one address.
	OwnCopy Kind = 35
	// Devices holds a Hint. In a message that says nothing else, an empty Unread stands beside it.
	Devices Kind = 36
	// Duty holds a note of package endpoint/duty. In a message that no person wrote, an empty Unread stands beside it.
	Duty Kind = 38
	// Finder holds a search of the staff directory, or its answer; see package endpoint/finder. An empty Unread stands beside it.
	Finder Kind = 44
	// Acceptance holds a member's word that she has accepted a team; see package endpoint/teams. An empty Unread stands beside it.
	Acceptance Kind = 46
	// Choices holds whom a person has blocked or accepted, for her other devices; see package endpoint/screen. An empty Unread stands beside it.
	Choices Kind = 62
)

var known = []Kind{AfterBreak, Unread, Expires, Reply, Attachments, Post, TeamNews, Place, LargeBody, RollCall, RollCallNote, Nameplate, Once, Forgetful, Deal, GivenUp, Erased, Question, Timer, Copy, OwnCopy, Devices, Duty, Finder, Acceptance, Choices}

// MustUnderstand reports whether a reader that does not know the kind would misread the message.
func (k Kind) MustUnderstand() bool { return k%2 == 1 }

// MaxFieldBytes is the room that a letter has for encoded fields beside a full text. They may also take
// what a shorter text leaves.
const MaxFieldBytes = 960

// A Field is something that a message says beyond its body.
type Field struct {
	Kind  Kind
	Value []byte
}

// Fields are all those of one message. A sender stores them with it, and never leaves one out to
// suit a reader.
type Fields []Field

// Code lists the fields, for a label or a stored message.
func (f *Fields) Code(c *wire.Coder) {
	wire.List(c, (*[]Field)(f), MaxFieldBytes/2, func(field *Field, c *wire.Coder) {
		c.Uint((*uint64)(&field.Kind))
		c.Bytes(&field.Value)
	})
}

// Fit reports whether the fields are within MaxFieldBytes.
func (f Fields) Fit() bool { return len(wire.Marshal(nil, &f)) <= MaxFieldBytes }

// Get finds the first field of a kind.
func (f Fields) Get(kind Kind) (value []byte, found bool) {
	at := slices.IndexFunc(f, func(field Field) bool { return field.Kind == kind })
	if at < 0 {
		return nil, false
	}
	return f[at].Value, true
}

// Has reports whether there is a field of a kind.
func (f Fields) Has(kind Kind) bool {
	_, found := f.Get(kind)
	return found
}

// Understood reports whether this version knows every field that a reader must.
func (f Fields) Understood() bool {
	return f.blobsParse() && !slices.ContainsFunc(f, func(field Field) bool {
		return field.Kind.MustUnderstand() && !slices.Contains(known, field.Kind)
	})
}
