package device

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tideline.example/driftwood/internal/endpoint/finder"
	"tideline.example/driftwood/internal/protocol/listing"
	"tideline.example/driftwood/roster"
)

type (
	// A Colleague has the Name to write to, and her DeskName, Job and Station as the desk has signed them.
	Colleague = finder.Colleague
	// Found is at most five Colleagues, the best match first, and whether More match.
	Found = finder.Found
)

// Errors of StaffDirectory.Find.
var (
	ErrNoDirectory     = finder.ErrNoDirectory
	ErrBadSearch       = finder.ErrBadWords
	ErrSearchesSpent   = finder.ErrSpent
	ErrNoStaffList     = finder.ErrNoList
	ErrFoundUnchecked  = finder.ErrUnchecked
	ErrDirectorySilent = errors.New("the staff directory has not answered: check your connection, and try again")
)

// ErrBadStaffList is the error of StaffDirectory.Load for a file that is refused.
var ErrBadStaffList = errors.New("the list is not loaded")

// MaxStaffList is the largest file that StaffDirectory.Load takes.
const MaxStaffList = listing.MaxSize

// A StaffDirectory finds people whom this device does not know yet.
type StaffDirectory struct{ d *Device }

// StaffDirectory returns the calls about the one that Status.Directory names.
func (d *Device) StaffDirectory() StaffDirectory { return StaffDirectory{d} }

// Find asks for those who have all the words in their name, job or station. A person has 50 searches a day, so do not call it as she
// types. It fails with ErrDirectorySilent at ctx's deadline, or after a minute. Those who are found become contacts.
func (s StaffDirectory) Find(ctx context.Context, words string) (Found, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	answer, stop := make(chan Found, 1), func() {}
	defer s.d.host.Do(func() { stop() })
	err := s.d.await(ctx, func(done func(error)) {
		stop = s.d.core.Finder().Find(words, func(found Found, err error) { answer <- found; done(err) })
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = ErrDirectorySilent
	}
	if err != nil {
		return Found{}, err
	}
	return <-answer, nil
}

// A StaffList says what a device of the directory answers from. It is zero on any other.
type StaffList struct {
	People int
	Signed time.Time
}

// List describes this device's own.
func (s StaffDirectory) List() (StaffList, error) {
	return read(s.d, func() (l StaffList) {
		l.People, l.Signed = s.d.core.Finder().Held()
		return l
	})
}

// Load replaces that with a directory.list from the desk, and returns once it is on disk.
func (s StaffDirectory) Load(ctx context.Context, file []byte) (StaffList, error) {
	r, err := read(s.d, func() *roster.Roster { return s.d.core.Bundle().Roster })
	if err != nil {
		return StaffList{}, err
	}
	book, err := finder.NewBook(slices.Clone(file), r)
	if err == nil {
		_, err = change(ctx, s.d, func() (struct{}, error) { return struct{}{}, s.d.core.Finder().Load(book) })
	}
	if err != nil && (book == nil || errors.Is(err, finder.ErrOlder)) {
		err = fmt.Errorf("%w: %w", ErrBadStaffList, err)
	}
	if err != nil {
		return StaffList{}, err
	}
	return StaffList{len(book.Entries), book.Signed}, nil
}
