package wire

import "time"

// A blob is an attachment or a large body, encrypted once for all its recipients (rule 19). It moves
// in chunks: from its sender to the relays that stage it, and from any relay to whoever fetches it.

const (
	// ChunkSize is the unit in which a blob is checked and counted. Only the last chunk is shorter.
	ChunkSize = 1 << 10
	// MaxBlob is the size of the largest blob.
	MaxBlob = 100 << 20
	// MaxRun is the most chunks in one frame.
	MaxRun = 64

	// MaxStages and MaxStagedBytes are what a relay stages for one sender. Past them its oldest stages go.
	MaxStages      = 1024
	MaxStagedBytes = 256 << 20

	maxChunks = MaxBlob / ChunkSize
)

// A ChunkLink is a hash that commits to one chunk and to all that follow it.
type ChunkLink [32]byte

// A Blob names some bytes, and proves them. Its ID commits to its size and to the first link.
type Blob struct {
	ID   [32]byte
	Size int64
}

func (b *Blob) Code(c *Coder) { c.Fixed(b.ID[:]); Int(c, &b.Size, MaxBlob) }

// Chunks counts the blob's chunks.
func (b Blob) Chunks() int { return int((b.Size + ChunkSize - 1) / ChunkSize) }

// Bytes is the size of the blob's first so many chunks.
func (b Blob) Bytes(chunks int) int64 { return min(int64(chunks)*ChunkSize, b.Size) }

// Stage asks a relay to keep a copy of a blob for a while, from which owners can fetch it. A device
// sends the chunks to one relay, its entry, and has its other home relays fetch them from there.
type Stage struct {
	Handle uint64 // the device's name for the transfer on this link
	Blob   Blob
	Entry  [8]byte // the start of the entry relay's key
	Body   bool    // the blob is a text, and no attachment
	// Optional lets a relay that is overloaded, and is not the entry, keep no copy.
	Optional bool
}

func (f *Stage) Code(c *Coder) {
	c.Uint(&f.Handle)
	f.Blob.Code(c)
	c.Fixed(f.Entry[:])
	if c.More() && (c.reading || f.Body || f.Optional) {
		c.Flags(&f.Body, &f.Optional)
	}
}

// Staged says how many chunks a relay has checked and written. It answers Stage, and at the entry each
// Chunks. The other relays send one for every StagedEvery chunks, and for the last.
type Staged struct {
	Handle   uint64
	Have     int
	Rewind   bool // the relay cannot use what is being sent, and needs the chunk after those that it has
	Abstains bool // it keeps no copy, as Stage.Optional allows
	Refused  Reason
	Wait     time.Duration // the relay is overloaded, and asks for no more chunks for this long
}

// StagedEvery is how many chunks a relay that is not the entry may have without saying so.
const StagedEvery = 8

func (f *Staged) Code(c *Coder) {
	c.Uint(&f.Handle)
	Int(c, &f.Have, maxChunks)
	c.Flags(&f.Rewind, &f.Abstains)
	f.Refused.code(c)
	c.wait(&f.Wait)
}

// Unstage tells a relay that the owners no longer need its copy.
type Unstage struct{ Handle uint64 }

func (f *Unstage) Code(c *Coder) { c.Uint(&f.Handle) }

// MaxFetches is how many transfers a device may have open at one relay. Past that the relay ends the oldest.
const MaxFetches = 512

// Fetch grants a relay the chunks from From up to Until, and no others (rule 18). The first of a
// transfer names the blob, and is always answered. With nothing granted, the relay says once that it
// has more.
type Fetch struct {
	Handle      uint64 // the fetcher's name for the transfer on this link
	Blob        *Blob
	From, Until int
	Run         int    // chunks in each frame
	Stop        bool   // the transfer is over
	Body        bool   // the blob that it names is a text, and no attachment
	Marks       bool   // the fetcher, a relay, returns marks
	Mark        uint64 // that of a Chunks, which has come with all before it on the link; the frame then says nothing else
}

func (f *Fetch) Code(c *Coder) {
	c.Uint(&f.Handle)
	opens := f.Blob != nil
	c.Flags(&opens, &f.Stop, &f.Body, &f.Marks)
	if opens && c.reading {
		f.Blob = new(Blob)
	}
	if opens {
		f.Blob.Code(c)
	}
	Int(c, &f.From, maxChunks)
	Int(c, &f.Until, maxChunks)
	Int(c, &f.Run, MaxRun)
	if c.More() && (c.reading || f.Mark != 0) {
		c.Uint(&f.Mark)
	}
}

// Chunks carries a run of whole chunks, with the link that follows them. Without data it only says
// how many its sender has.
type Chunks struct {
	Handle  uint64
	First   int
	Data    []byte
	Next    ChunkLink
	Have    int
	Waited  bool          // it was granted before its sender had it, so its delay says nothing of the link
	Mending bool          // its sender may yet have the rest: it is mending a file that it had, or is still being handed files
	Claimed bool          // its sender has admitted a claim on the blob, whose writer may yet upload the rest
	Sure    bool          // its sender has lost nothing that it was given, and no burned cellmate can have more
	Wait    time.Duration // the relay is overloaded, and asks for no more grants for this long
	Mark    uint64        // if set, the fetcher returns it at once, so that few chunks are on their way between two relays
}

func (f *Chunks) Code(c *Coder) {
	c.Uint(&f.Handle)
	Int(c, &f.First, maxChunks)
	Int(c, &f.Have, maxChunks)
	c.Flags(&f.Waited, &f.Mending, &f.Claimed, &f.Sure)
	c.Bytes(&f.Data)
	c.Require(len(f.Data) <= MaxRun*ChunkSize)
	if len(f.Data) > 0 {
		c.Fixed(f.Next[:])
	}
	c.wait(&f.Wait)
	if c.More() && (c.reading || f.Mark != 0) {
		c.Uint(&f.Mark)
	}
}
