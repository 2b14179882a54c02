package claims

import (
	"time"

	"tideline.example/driftwood/internal/protocol/record"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/blobstore"
	"tideline.example/driftwood/internal/relay/mailbox"
	"tideline.example/driftwood/internal/relay/node"
)

// A restored device fetches, or gives up, the files of messages that it lacked. It cannot know that the store which has those messages
// is lost, and not only switched off. So the claim ends, and the file is set aside for that store to fetch:
// for a roster's longest life, unless its room is needed.

// missedTable has a row for each, named by its time and its blob.
const missedTable = node.ClaimTable + 0xf

type missedFile struct {
	since time.Time
	blob  wire.Blob
	copy  *blobstore.Copy
}

func (f *missedFile) Code(c *wire.Coder) { c.Time(&f.since); f.blob.Code(c) }

func (f *missedFile) key() []byte {
	return wire.Marshal(record.Numbered([]byte{missedTable}, uint64(f.since.Unix())), &f.blob)
}

// mostMissed bounds the memory that they take.
const mostMissed = 1 << 16

func (t *Table) loadMissed() {
	for _, f := range record.Values[missedFile](t.Node.Store, []byte{missedTable}, nil) {
		f.copy = t.blobs.Use(f.blob)
		t.missed = append(t.missed, *f)
	}
}

// end drops a claim whose acks have come.
func (t *Table) end(c *claim, acks []wire.KeptAnswer) {
	own := &acks[len(acks)-1].Answer
	if (c.forked && own.Kind == wire.FileMissed || own.RunSum == wire.Reopened) && c.held && len(t.missed) < mostMissed {
		f := missedFile{t.Node.Host.Clock().Wall, c.Blob, t.blobs.Use(c.Blob)}
		record.Put(t.Node.Store, f.key(), &f)
		t.missed = append(t.missed, f)
	}
	t.drop(c)
}

// Forked implements mailbox.Pins.
func (t *Table) Forked(to mailbox.Address) {
	t.sweep(job{"note a fork", to}, t.byName.At(to.Name), claimsATurn, func(c *claim) {
		if c.to() == to && c.promised() && !c.forked && !c.hasLetter() {
			c.forked = true
			t.save(c)
		}
	})
}

func (t *Table) expireMissed() {
	for left := claimsATurn; left > 0 && len(t.missed) > 0 && t.Node.Outlived(t.missed[0].since); left-- {
		t.dropOldestMissed()
	}
}

func (t *Table) giveUpMissed(bytes int64) (freed int64) {
	for left := claimsATurn; left > 0 && len(t.missed) > 0 && freed < bytes; left-- {
		if b := t.dropOldestMissed(); t.byBlob.Of(b) == nil {
			freed += b.Size
		}
	}
	return freed
}

func (t *Table) dropOldestMissed() wire.Blob {
	f := t.missed[0]
	t.missed = t.missed[1:]
	t.Node.Store.Delete(f.key())
	f.copy.Release()
	return f.blob
}
