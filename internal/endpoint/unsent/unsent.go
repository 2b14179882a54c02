// Package unsent keeps the messages that a user has finished and the outbox has not taken: their files
// are still being copied in, or the device has refused them. Nothing here sends one.
package unsent

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/endpoint/env"
	"tideline.example/driftwood/internal/endpoint/index"
	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/endpoint/shelf"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
)

// A Store has no state but its rows. A Sync must follow each change.
type Store struct {
	env   *env.Env
	index *index.Index
	shelf *shelf.Shelf
}

// New opens the store.
func New(env *env.Env, index *index.Index, shelf *shelf.Shelf) Store { return Store{env, index, shelf} }

// A row is a message without its text, which may be large and so has a row of its own.
type row struct {
	number    uint64 // rises within a conversation
	writtenMs int64
	expiresIn time.Duration
	replyTo   string
	place     label.Fields
	files     []report.File
	unkept    int
	refusal   string
	hasText   bool

	turn  uint64 // among all that the user has said to send; zero if she has not
	check bool
}

func (r *row) Code(c *wire.Coder) {
	c.Uint(&r.number)
	c.Count(&r.writtenMs)
	wire.Int(c, &r.expiresIn, label.LongestLife)
	c.Name(&r.replyTo)
	r.place.Code(c)
	wire.List(c, &r.files, label.MaxAttachments, codeFile)
	wire.Int(c, &r.unkept, label.MaxAttachments)
	c.String(&r.refusal, math.MaxInt32)
	c.Flags(&r.hasText, &r.check)
	if c.More() {
		c.Uint(&r.turn)
	}
}

func codeFile(f *report.File, c *wire.Coder) {
	c.String(&f.Name, label.MaxFileName)
	c.String(&f.Type, label.MaxFileType)
	c.Bytes(&f.Preview)
	f.Secret.Code(c)
	c.Fixed(f.Sum[:])
}

func keyIn(table byte, conversation, key string) []byte {
	return append(rows.NamePrefix(table, conversation), key...)
}

func (s Store) get(conversation, key string) (r row, found bool) {
	found = record.Get(s.env.Store, keyIn(rows.UnsentTable, conversation, key), &r)
	return r, found
}

func (s Store) put(conversation, key string, r *row) {
	record.Put(s.env.Store, keyIn(rows.UnsentTable, conversation, key), r)
	s.index.Changed(conversation)
}

// Keys names a conversation's messages, the oldest first.
func (s Store) Keys(conversation string) []string {
	var keys []string
	numbers := make(map[string]uint64)
	prefix := rows.NamePrefix(rows.UnsentTable, conversation)
	for rowKey, r := range record.Values[row](s.env.Store, prefix, nil) {
		key := string(rowKey[len(prefix):])
		keys, numbers[key] = append(keys, key), r.number
	}
	slices.SortFunc(keys, func(a, b string) int { return int(numbers[a] - numbers[b]) })
	return keys
}

// Find returns one message.
func (s Store) Find(conversation, key string) (report.Unsent, bool) {
	r, found := s.get(conversation, key)
	if !found {
		return report.Unsent{}, false
	}
	m := report.Unsent{
		Text:    string(s.env.Store.Get(keyIn(rows.UnsentTextTable, conversation, key))),
		Terms:   report.Terms{Key: key, ExpiresIn: r.expiresIn, ReplyTo: r.replyTo, Location: r.place.Location(), Attachments: r.files},
		Unkept:  r.unkept,
		Written: time.UnixMilli(r.writtenMs),
		Refusal: r.refusal,
		Started: r.turn != 0,
	}
	if r.hasText && m.Text == "" {
		m.TextLost, m.Refusal = true, report.ErrTextLost.Error()
	}
	return m, true
}

func check(m report.Unsent) error {
	_, badID := rows.ParseShownID(m.Terms.ReplyTo)
	switch life := m.Terms.ExpiresIn; {
	case len(m.Text) > report.MaxBody:
		return report.ErrTooLarge
	case len(m.Terms.Key) > report.MaxKey:
		return report.ErrLongKey
	case life != 0 && (life < time.Second || life > label.LongestLife):
		return report.ErrBadLife
	case m.Terms.ReplyTo != "" && badID != nil:
		return badID
	case m.Unkept < 0 || m.Unkept > label.MaxAttachments-len(m.Terms.Attachments):
		return report.ErrTooManyAttachments
	case m.Terms.Location != nil:
		return m.Terms.Location.Check()
	}
	return nil
}

// Keep stores a message, and erases the draft that it was written in. A repeat changes nothing.
func (s Store) Keep(conversation string, m report.Unsent) error {
	const rowBytes = 4096
	key := m.Terms.Key
	if err := check(m); err != nil {
		return err
	}
	if kept, found := s.Find(conversation, key); found {
		if kept.Text != m.Text {
			return report.ErrKeyReused
		}
		return nil
	}
	if !s.env.Store.Take(2 * int64(len(m.Text)+rowBytes)) { // the store keeps each row twice
		return report.ErrNoRoom
	}
	if err := s.hold(m.Terms.Attachments); err != nil {
		return err
	}
	r := row{
		writtenMs: max(s.env.Host.Clock().Wall.UnixMilli(), 0), expiresIn: m.Terms.ExpiresIn, replyTo: m.Terms.ReplyTo,
		files: m.Terms.Attachments, unkept: m.Unkept, hasText: m.Text != "",
	}
	if m.Terms.Location != nil {
		r.place = label.Fields{m.Terms.Location.Field()}
	}
	if keys := s.Keys(conversation); len(keys) > 0 {
		newest, _ := s.get(conversation, keys[len(keys)-1])
		r.number = newest.number + 1
	}
	if m.Text != "" {
		s.env.Store.Put(keyIn(rows.UnsentTextTable, conversation, key), []byte(m.Text))
	}
	s.put(conversation, key, &r)
	s.index.EndDraft(conversation, m.Terms)
	s.index.Raise(conversation)
	return nil
}

// hold keeps files as those of mail that is not saved, since this device may have their only copies.
func (s Store) hold(files []report.File) error {
	if slices.ContainsFunc(files, func(f report.File) bool { return !s.shelf.Whole(f.Blob) }) {
		return report.ErrIncomplete
	}
	for _, b := range blobsOf(files) {
		s.shelf.HoldToSend(b)
	}
	return nil
}

// BlobsIn lists the blobs that a row of rows.UnsentTable holds.
func BlobsIn(value []byte) []wire.Blob {
	var r row
	record.Read(value, &r)
	return blobsOf(r.files)
}

// blobsOf leaves out empty files, which have none.
func blobsOf(files []report.File) (blobs []wire.Blob) {
	for _, f := range files {
		if f.Blob.Size > 0 {
			blobs = append(blobs, f.Blob)
		}
	}
	return blobs
}

// Complete gives a message all the files that it lacks. One that lacks none stays as it is.
func (s Store) Complete(conversation, key string, files []report.File) error {
	r, found := s.get(conversation, key)
	switch {
	case !found:
		return report.ErrNoUnsent
	case r.unkept == 0:
		return nil
	case len(files) != r.unkept:
		return report.ErrFilesMissing
	}
	if err := s.hold(files); err != nil {
		return err
	}
	r.files, r.unkept = append(r.files, files...), 0
	s.put(conversation, key, &r)
	return nil
}

// NoteRefusal records why a message could not be sent.
func (s Store) NoteRefusal(conversation, key, refusal string) {
	if r, found := s.get(conversation, key); found && r.refusal != refusal {
		r.refusal = refusal
		s.put(conversation, key, &r)
	}
}

// A Start is a user's word that a message is to be sent.
type Start struct {
	Conversation, Key string
	Turn              uint64 // orders the starts; zero takes the word back
	Check             bool   // a new key should stop the message
}

// NoteStart stores that word, so that it outlasts a restart.
func (s Store) NoteStart(start Start) {
	if r, found := s.get(start.Conversation, start.Key); found && r.turn != start.Turn {
		r.turn, r.check = start.Turn, start.Check
		s.put(start.Conversation, start.Key, &r)
	}
}

// Starts lists those that stand, in turn.
func (s Store) Starts() (starts []Start) {
	for name, r := range record.Values[row](s.env.Store, []byte{rows.UnsentTable}, nil) {
		if conversation, key, _ := strings.Cut(string(name[1:]), "\x00"); r.turn != 0 {
			starts = append(starts, Start{conversation, key, r.turn, r.check})
		}
	}
	slices.SortFunc(starts, func(a, b Start) int { return cmp.Compare(a.Turn, b.Turn) })
	return starts
}

// WentBack follows the news that the store was restored or copied. The folder that it came from may have sent any of these.
func (s Store) WentBack() {
	var names []string
	record.Each(s.env.Store, rows.UnsentTable, func(name, _ []byte) { names = append(names, string(name)) })
	for _, name := range names {
		conversation, key, _ := strings.Cut(name, "\x00")
		s.NoteRefusal(conversation, key, report.ErrMayHaveLeft.Error())
		s.NoteStart(Start{Conversation: conversation, Key: key})
	}
}

// Remove erases a message, and reports whether it was there.
func (s Store) Remove(conversation, key string) bool {
	r, found := s.get(conversation, key)
	if !found {
		return false
	}
	for _, b := range blobsOf(r.files) {
		s.shelf.Sent(b)
		s.shelf.Release(b)
	}
	s.env.Store.Delete(keyIn(rows.UnsentTable, conversation, key))
	s.env.Store.Delete(keyIn(rows.UnsentTextTable, conversation, key))
	s.index.Lower(conversation)
	return true
}
