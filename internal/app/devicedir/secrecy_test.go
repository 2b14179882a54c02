package devicedir_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"slices"
	"sync"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/platform/kv/kvtest"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/keytree"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestASeizedPhoneOpensNoRecordedLetter(t *testing.T) {
	t.Parallel()
	t.Run("with grants", func(t *testing.T) {
		t.Parallel()
		w := startWiretap(t, false)
		unused, whileAsking := w.seize(), w.greet()
		w.awaitGrants()
		letters, seized := w.talkAndDelete(), w.seize()
		w.expectClosed(letters, seized, unused)
		for when, copies := range map[string][]byte{"before any mail": unused, "while asking": whileAsking} {
			if opened := w.countOpened(letters, copies); opened < len(letters) {
				t.Errorf("the thief is too weak: with copies from %s he opens %d of %d letters", when, opened, len(letters))
			}
		}
	})
	t.Run("after mail has waited through restarts", func(t *testing.T) {
		t.Parallel()
		w := startWiretap(t, false)
		unused := w.seize()
		w.greet()
		w.awaitGrants()
		letters := w.waitAndDelete()
		w.expectClosed(letters, w.seize(), unused)
	})
	t.Run("without", func(t *testing.T) {
		t.Parallel()
		w := startWiretap(t, true)
		w.greet()
		letters := w.talkAndDelete()
		if opened := w.countOpened(letters, w.seize()); opened < len(letters) {
			t.Errorf("the two folders open only %d of %d letters", opened, len(letters))
		}
	})
}

func (w *wiretap) expectClosed(letters []*wire.Letter, seized, unused []byte) {
	if opened := w.countOpened(letters, seized); opened > 0 {
		w.t.Errorf("the two folders open %d of %d letters", opened, len(letters))
	}
	// A scrap of a row would not parse, so any 16 bytes in a row are also compared with each key that leads to a letter.
	leading := w.keysLeadingTo(letters, unused)
	for at := range len(seized) - len(keytree.Key{}) {
		if leading[keytree.Key(seized[at:])] {
			w.t.Fatalf("the folders have a key that leads to a deleted letter, at %d", at)
		}
	}
}

type phone struct {
	*device.Device
	folder   devicedir.Folder
	identity *card.Identity
	card     *card.Card
	peer     string
}

// A wiretap is two phones on real relays, which record every letter.
type wiretap struct {
	t      *testing.T
	phones map[string]*phone

	mu       sync.Mutex
	recorded map[wire.Ref]*wire.Letter
}

type recorder struct {
	host.Machine
	tap       *wiretap
	dropsAsks bool // which takes forward secrecy out
}

func (r recorder) Received(link host.Link, f wire.Frame) {
	if upload, ok := f.(*wire.Upload); ok {
		if r.dropsAsks && upload.Letter.Form == wire.KeyAsk {
			return
		}
		r.tap.mu.Lock()
		r.tap.recorded[letter.RefOf(&upload.Letter)] = new(upload.Letter)
		r.tap.mu.Unlock()
	}
	r.Machine.Received(link, f)
}

func startWiretap(t *testing.T, dropsAsks bool) *wiretap {
	w, n := &wiretap{t: t, phones: make(map[string]*phone), recorded: make(map[wire.Ref]*wire.Letter)}, dt.New(t, 1)
	n.RelayLayer = func(h host.Host, start func(host.Host) host.Machine) host.Machine {
		return recorder{start(h), w, dropsAsks}
	}
	n.StartRelays()
	for name, peer := range map[string]string{"amina": "bilal", "bilal": "amina"} {
		folder := devicedir.Folder{Dir: n.Folder(name)}
		identity, own, err := folder.Credentials()
		kvtest.Must(t, err)
		w.phones[name] = &phone{dt.Open(t, folder.Dir, device.Options{}), folder, identity, own, peer}
	}
	return w
}

// seize takes the phones while they run, so they have no chance to tidy up.
func (w *wiretap) seize() []byte {
	return append(examine(w.t, w.phones["amina"].folder), examine(w.t, w.phones["bilal"].folder)...)
}

// exchange has each phone send some messages, without waiting, and then waits until all are delivered.
func (w *wiretap) exchange(count int) {
	ctx := dt.Context(w.t)
	var sending sync.WaitGroup
	for _, p := range w.phones {
		for i := range count {
			sending.Go(func() {
				body := bytes.Repeat(fmt.Appendf(nil, "Family %d shelters behind the mill. ", i), []int{1, 1, 30, 400}[i%4])
				dt.Must(p.Wait(ctx, dt.Must(p.Send(ctx, p.peer, body, "")).Pos, device.Delivered))
			})
		}
	}
	sending.Wait()
}

// greet sends the messages that cause the asks, and returns the folders as they then are.
func (w *wiretap) greet() []byte {
	w.exchange(2)
	return w.seize()
}

func (w *wiretap) awaitGrants() {
	ctx := dt.Context(w.t)
	for _, p := range w.phones {
		dt.AwaitGrant(ctx, p.Device, p.peer)
	}
}

func (w *wiretap) letters(keep func(*wire.Letter) bool) (kept []*wire.Letter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, l := range w.recorded {
		if keep(l) {
			kept = append(kept, l)
		}
	}
	return kept
}

// talkAndDelete returns the letters of some more messages, one at a time and in a backlog, once both phones have deleted all their mail.
func (w *wiretap) talkAndDelete() []*wire.Letter {
	const single, backlog = 10, 150
	ctx, earlier := dt.Context(w.t), w.letters(func(*wire.Letter) bool { return true })
	for range single {
		w.exchange(1)
	}
	w.exchange(backlog)
	var all []uint64
	for pos := range uint64(2 + single + backlog) {
		all = append(all, pos+1)
	}
	for _, p := range w.phones {
		dt.Check(p.Delete(ctx, all...))
		dt.Check(p.DeleteSent(ctx, all...))
	}
	letters := w.letters(func(l *wire.Letter) bool {
		return l.Date != wire.MaxDate && !slices.ContainsFunc(earlier, func(e *wire.Letter) bool { return e.ID == l.ID })
	})
	if len(letters) < 2*(single+backlog) {
		w.t.Fatalf("only %d letters were recorded", len(letters))
	}
	return letters
}

// waitAndDelete has a backlog's keys lie on the sender's disk through a restart and a backup, before both phones delete it.
func (w *wiretap) waitAndDelete() []*wire.Letter {
	const backlog = 100
	ctx, amina, bilal := dt.Context(w.t), w.phones["amina"], w.phones["bilal"]
	dt.Check(bilal.Close())
	var last device.Outgoing
	for i := range backlog {
		last = dt.Must(amina.Send(ctx, "bilal", bytes.Repeat([]byte{byte(i)}, []int{40, 3000, 40_000}[i%3]), ""))
	}
	dt.Must(amina.Wait(ctx, last.Pos, device.Saved))
	dt.Check(amina.Folder().Backup(io.Discard, device.Secret{}, device.Secret{}))
	dt.Check(amina.Close())
	for _, p := range w.phones {
		p.Device = dt.Open(w.t, p.folder.Dir, device.Options{})
	}
	for pos := range last.Pos {
		dt.Must(amina.Wait(ctx, pos+1, device.Delivered))
	}
	for _, p := range w.phones {
		dt.Check(p.Conversations().Delete(ctx, p.peer))
	}
	letters := w.letters(func(l *wire.Letter) bool { return l.Form == wire.Ticked })
	if len(letters) < backlog {
		w.t.Fatalf("only %d protected letters were recorded", len(letters))
	}
	return letters
}

// spansIn returns whatever parses as keys of a tree, wherever it lies.
func spansIn(found []byte) (spans []keytree.Span) {
	for at, first := range found {
		var s keytree.Span
		if first != 0 && wire.Unmarshal(found[at:], &s) == nil {
			spans = append(spans, s)
		}
	}
	return spans
}

func (w *wiretap) boxOf(l *wire.Letter) *letter.Box {
	return dt.Must(letter.OpenBox(l, w.phones[l.From].card, w.phones[l.To].identity))
}

// treeOf is the leaf of its recipient's seed from which a letter's key comes.
func (w *wiretap) treeOf(l *wire.Letter) keytree.Leaf {
	secret := sha256.Sum256(append([]byte("driftwood/3 tree names\x00"), w.phones[l.To].identity.Key.Seed()...))
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(w.phones[l.From].card.Key[:])
	return keytree.Leaf{Low: binary.BigEndian.Uint64(mac.Sum(nil))}
}

// following returns the bytes after each place where a mark lies.
func following(found, mark []byte, size int) (all [][]byte) {
	for _, after := range bytes.Split(found, mark)[1:] {
		all = append(all, append(bytes.Clone(after[:min(size, len(after))]), make([]byte, size)...)[:size])
	}
	return all
}

// countOpened is the thief. He has both identities, and tries all that he finds as a seed, a tree, a grant, the key of an ask and that of a message.
func (w *wiretap) countOpened(letters []*wire.Letter, found []byte) (opened int) {
	spans := spansIn(found)
	for _, grant := range w.letters(func(l *wire.Letter) bool { return l.Form == wire.KeyGrant }) {
		for _, row := range following(found, grant.FromKey[:], 1+len(letter.AskKey{})) {
			if keys, err := w.boxOf(grant).OpenGrant(letter.AskKey(row[1:]), grant); err == nil {
				spans = append(spans, keys)
			}
		}
	}
	for _, l := range letters {
		box, tree, tick, keys := w.boxOf(l), w.treeOf(l), letter.TickIn(l), []letter.MessageKey{{}}
		for _, secret := range following(found, binary.AppendUvarint(nil, uint64(tick)), len(keytree.Key{})) {
			keys = append(keys, letter.MessageKey{Tick: tick, Secret: keytree.Key(secret)})
		}
		for _, s := range spans {
			if s.Has(tree) && s.Last().High == 0 {
				_, root, _ := s.Split(tree)
				s = keytree.New(root, letter.TreeHeight)
			}
			if s.Has(tick.Leaf(l.ID)) {
				_, leaf, _ := s.Split(tick.Leaf(l.ID))
				keys = append(keys, letter.NewMessageKey(tick, l.ID, leaf))
			}
		}
		if slices.ContainsFunc(keys, func(key letter.MessageKey) bool { _, _, err := box.OpenUnder(key, l); return err == nil }) {
			opened++
		}
	}
	return opened
}

// keysLeadingTo derives, as the manual says, every key from the whole seeds down to each letter's.
func (w *wiretap) keysLeadingTo(letters []*wire.Letter, unused []byte) map[keytree.Key]bool {
	whole := keytree.New(keytree.Key{}, 64)
	bounds, seeds := wire.Marshal(nil, &whole)[1+len(keytree.Key{}):], make(map[keytree.Key]bool)
	for at := len(keytree.Key{}); at < len(unused); at++ {
		if bytes.HasPrefix(unused[at:], bounds) {
			seeds[keytree.Key(unused[at-len(keytree.Key{}):])] = true
		}
	}
	leading := make(map[keytree.Key]bool)
	for _, l := range letters {
		before := len(leading)
		for seed := range seeds {
			path := descend(descend([]keytree.Key{seed}, 64, w.treeOf(l)), letter.TreeHeight, letter.TickIn(l).Leaf(l.ID))
			key := letter.NewMessageKey(letter.TickIn(l), l.ID, path[len(path)-1])
			if _, _, err := w.boxOf(l).OpenUnder(key, l); err != nil {
				continue
			}
			for _, key := range append(path, key.Secret) {
				leading[key] = true
			}
		}
		if len(leading) == before {
			w.t.Fatal("no seed leads to a letter")
		}
	}
	return leading
}

func descend(path []keytree.Key, height uint, leaf keytree.Leaf) []keytree.Key {
	for number := new(big.Int).SetBytes(leaf.Append(nil)); height > 0; height-- {
		first := new(big.Int).Lsh(new(big.Int).Rsh(number, height), height).FillBytes(make([]byte, 16))
		sum := sha256.Sum256(slices.Concat([]byte("driftwood/3 tree\x00"), []byte{byte(height)}, first, path[len(path)-1][:]))
		path = append(path, keytree.Key(sum[16*number.Bit(int(height)-1):]))
	}
	return path
}
