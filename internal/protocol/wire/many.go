package wire

import (
	"encoding/binary"
	"strings"
)

// Shared is the form of a letter to many. It shares its body and its signature with the letters to other names, and
// otherwise is like any other. All that it adds lies in its Seal, which package letter lays out.
const Shared Form = 5

const (
	// FirstWithMany is the first release that knows that form.
	FirstWithMany = 5
	// MostTreeDepth is that of the hash tree under one signature, which therefore has at most MostShared letters.
	MostTreeDepth = 8
	MostShared    = 1 << MostTreeDepth
	// MostUnpacked is the most bytes of seals that one Bundle may stand for.
	MostUnpacked = 512 << 10
)

// A Node is a hash in that tree.
type Node [16]byte

// Bundle takes some letters that share a signature from their sender to an entry relay. That relay unpacks it into an
// Upload for each, and may answer with BundleAnswers. A device sends one only under a roster that has LettersToMany.
type Bundle struct {
	First   uint64 // the number of its first letter, by which BundleAnswers names it; the rest count on
	All     bool   // as in Upload
	Box     [32]byte
	Sig     Signature
	Depth   int
	Body    []byte
	Nodes   []Node // those of the letters' paths that the letters do not give
	Letters []Bundled
}

// A Bundled is what one letter of a Bundle does not share. Its sender is the link's device.
type Bundled struct {
	Leaf         int // rises along the bundle
	Again, Break bool
	To           string
	ToKey        KeyID
	Date         Date
	ID           ID
	After        Ref
	Follows      ShortID
	Waited       Date
	Tick         uint64
	Own          []byte // the body's key, and whatever of the text is for this name alone
}

func (f *Bundle) Code(c *Coder) {
	c.Uint(&f.First)
	c.Flags(&f.All)
	c.Fixed(f.Box[:])
	c.Fixed(f.Sig[:])
	Int(c, &f.Depth, MostTreeDepth)
	c.Bytes(&f.Body)
	List(c, &f.Nodes, MostShared, func(n *Node, c *Coder) { c.Fixed(n[:]) })
	last := Bundled{Leaf: -1}
	List(c, &f.Letters, MostShared, func(b *Bundled, c *Coder) { b.codeAfter(c, &last) })
}

// codeAfter lists only how the letter differs from the last, and then makes it the last.
func (b *Bundled) codeAfter(c *Coder, last *Bundled) {
	hasAfter, follows, size := !b.After.IsZero(), b.Follows != ShortID{}, len(b.Own)
	unlike := b.Leaf != last.Leaf+1 || size != len(last.Own)
	retimed := b.Date != last.Date || b.Waited != last.Waited || b.Tick != last.Tick
	common := commonStart(b.To, last.To)
	alike := common > 1
	c.Flags(&b.Again, &b.Break, &hasAfter, &follows, &unlike, &retimed, &alike)
	if unlike {
		Int(c, &b.Leaf, MostShared-1)
		Int(c, &size, MaxSeal)
	} else {
		b.Leaf, size = last.Leaf+1, len(last.Own)
	}
	if alike {
		Int(c, &common, len(last.To))
	} else {
		common = 0
	}
	c.packedName(&b.To, last.To[:common])
	c.Fixed(b.ToKey[:])
	changeFrom(c, &b.Date, last.Date, retimed)
	c.Fixed(b.ID[:])
	afterDate := last.After.Date
	if hasAfter {
		changeFrom(c, &b.After.Date, afterDate, true)
		c.Fixed(b.After.ID[:])
		c.Fixed(b.After.Digest[:])
		afterDate = b.After.Date
	}
	if follows {
		c.Fixed(b.Follows[:])
	}
	changeFrom(c, &b.Waited, last.Waited, retimed)
	changeFrom(c, &b.Tick, last.Tick, retimed)
	if c.reading {
		b.Own = c.take(uint64(size))
	} else {
		c.Fixed(b.Own)
	}
	c.Require(max(b.Date, b.After.Date) <= MaxDate)
	*last = *b
	last.After.Date = afterDate
}

// changeFrom codes a number by its distance from another, either way. If it does not differ, that takes no room.
func changeFrom[T ~uint64](c *Coder, v *T, last T, differs bool) {
	var zigzag uint64
	if differs {
		change := int64(*v - last)
		zigzag = uint64(change<<1 ^ change>>63)
		c.Uint(&zigzag)
	}
	if c.reading {
		*v = last + T(zigzag>>1^-(zigzag&1))
	}
}

func commonStart(a, b string) (size int) {
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

// nameSymbols are all that a name may have, after the one that ends it. Three of these 40 fit in two bytes.
const nameSymbols = "\x00abcdefghijklmnopqrstuvwxyz0123456789-_."

// packedName codes what follows the given start of a name.
func (c *Coder) packedName(name *string, start string) {
	const base = len(nameSymbols)
	var unwritten string
	if !c.reading {
		unwritten = (*name)[len(start):] + "\x00\x00\x00"
	}
	text := []byte(start)
	for ended := false; !ended && !c.failed; {
		var both [2]byte
		if !c.reading {
			number := 0
			for _, symbol := range []byte(unwritten[:3]) {
				number = number*base + max(strings.IndexByte(nameSymbols, symbol), 0)
			}
			binary.BigEndian.PutUint16(both[:], uint16(number))
			unwritten = unwritten[3:]
		}
		c.Fixed(both[:])
		number := int(binary.BigEndian.Uint16(both[:]))
		for _, symbol := range [...]int{number / base / base % base, number / base % base, number % base} {
			if ended = ended || symbol == 0; !ended {
				text = append(text, nameSymbols[symbol])
			}
		}
		c.Require(len(text) <= maxName)
	}
	if c.reading {
		*name = string(text)
	}
}

// BundleAnswers is an entry relay's short form of the Receipts and Delivered for letters that came in bundles.
type BundleAnswers struct {
	Receipts []JointReceipt
	Acks     []BundledAck
}

// A JointReceipt is the sum of one owner's receipts for some letters. See proof.AddReceipt.
type JointReceipt struct {
	Numbers []uint64 // each once, since a receipt that was added twice would drop out of the sum
	Vouch   Vouch
}

// A BundledAck is an ack without what its letter says.
type BundledAck struct {
	Number uint64
	RunSum ID
	Serial Serial
	Day    Day
	Sig    Signature
}

func (f *BundleAnswers) Code(c *Coder) {
	var last uint64
	number := func(n *uint64, c *Coder) { changeFrom(c, n, last, true); last = *n }
	List(c, &f.Receipts, MaxBatch, func(r *JointReceipt, c *Coder) {
		List(c, &r.Numbers, MaxBatch, number)
		r.Vouch.Code(c)
	})
	List(c, &f.Acks, MaxBatch, func(a *BundledAck, c *Coder) {
		number(&a.Number, c)
		summed := a.RunSum != ID{}
		c.Flags(&summed)
		if summed {
			c.Fixed(a.RunSum[:])
		}
		a.Serial.Code(c)
		a.Day.Code(c)
		c.Fixed(a.Sig[:])
	})
}

// ReadersRequest asks the owners of one cell which of some keys have said that they read Shared letters. Each answers with Readers.
type ReadersRequest struct {
	Nonce [8]byte
	Name  string // that one of the keys holds, and which so gives the cell
	Keys  []KeyStart
}

// A KeyStart is enough of a KeyID to find it among a cell's.
type KeyStart [5]byte

func (f *ReadersRequest) Code(c *Coder) {
	c.Fixed(f.Nonce[:])
	c.Name(&f.Name)
	List(c, &f.Keys, MostShared, func(key *KeyStart, c *Coder) { c.Fixed(key[:]) })
}

// Readers has a bit for each key of a ReadersRequest, lowest first. Its proof covers the whole ids of those keys.
type Readers struct {
	Nonce [8]byte
	Bits  []byte
	Vouch Vouch
}

func (f *Readers) Code(c *Coder) {
	c.Fixed(f.Nonce[:])
	c.Bytes(&f.Bits)
	f.Vouch.Code(c)
}

// Has reports whether the key at a place reads Shared letters.
func (f *Readers) Has(place int) bool {
	return place/8 < len(f.Bits) && f.Bits[place/8]>>(place%8)&1 != 0
}
