package roll

import (
	"bytes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"tideline.example/driftwood/internal/protocol/proof"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/relay/node"
	"tideline.example/driftwood/roster"
)

// Deriving the keys of a million devices takes a minute, in which a relay that has restarted would be absent from the
// roll, and be visited by them all. So it stores them. They are only a cache: a key that is lost is derived again.
//
// Each cell has a ring of rows, so a liar's made-up devices push out only its own cell's. A row is sealed under the
// relay's key. So a copy of the store alone forges no tag, and rows that were merged from another relay's disk are ignored.
const (
	keysInRow = 32
	ringSlots = 2 * rememberedDevices / keysInRow

	sealLabel = "driftwood/5 stored roll keys"
)

// cellKeys are the keys of one cell's devices. The witness's jobs and their ends take turns, so only one uses them at a time.
type cellKeys struct {
	node   *node.Node
	key    ed25519.PrivateKey
	name   string
	cipher cipher.AEAD
	loaded *proof.RollSigner // nil until a job needs it
	lent   *proof.RollSigner // the same, once that job has ended. This the loop may read at any time
	last   keyRow            // the one that is being filled
}

type keyRow struct {
	number uint64 // which gives its slot
	keys   []proof.RollKey
}

func (r *keyRow) Code(c *wire.Coder) {
	c.Uint(&r.number)
	wire.List(c, &r.keys, keysInRow, func(k *proof.RollKey, c *wire.Coder) { c.Fixed(k.Device[:]); c.Fixed(k.Shared[:]) })
}

func newCellKeys(n *node.Node, key ed25519.PrivateKey, name string) *cellKeys {
	// Neither call fails for these sizes.
	secret, _ := hkdf.Key(sha256.New, key.Seed(), nil, sealLabel, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(secret)
	return &cellKeys{node: n, key: key, name: name, cipher: aead}
}

func cellPrefix(name string) []byte { return append(append([]byte{node.RollKeyTable}, name...), 0) }

func (k *cellKeys) slot(number uint64) []byte {
	return binary.BigEndian.AppendUint16(cellPrefix(k.name), uint16(number%ringSlots))
}

// signer runs in a job, and reads the cell's rows the first time.
func (k *cellKeys) signer() *proof.RollSigner {
	if k.loaded != nil {
		return k.loaded
	}
	k.loaded = proof.NewRollSigner(k.key, rememberedDevices)
	for slot := range uint64(ringSlots) {
		sealed, nonce := k.node.Store.Get(k.slot(slot)), k.cipher.NonceSize()
		if len(sealed) < nonce {
			break
		}
		var row keyRow
		plain, err := k.cipher.Open(nil, sealed[:nonce], sealed[nonce:], k.slot(slot))
		if err != nil || wire.Unmarshal(plain, &row) != nil {
			continue
		}
		for _, key := range row.keys {
			k.loaded.Remember(key)
		}
		if row.number >= k.last.number {
			k.last = row
		}
	}
	return k.loaded
}

// keep stores keys that a job has derived, if the disk has room.
func (k *cellKeys) keep(derived []proof.RollKey) {
	const rowBytes = keysInRow*64 + 256
	k.lent = k.loaded
	for len(derived) > 0 && hasCell(k.node.Roster(), k.name) && k.node.Store.Take(rowBytes) {
		if len(k.last.keys) == keysInRow {
			k.last = keyRow{number: k.last.number + 1}
		}
		taken := min(len(derived), keysInRow-len(k.last.keys))
		k.last.keys, derived = append(k.last.keys, derived[:taken]...), derived[taken:]
		slot, nonce := k.slot(k.last.number), make([]byte, k.cipher.NonceSize())
		k.node.Host.Random(nonce)
		k.node.Store.Put(slot, k.cipher.Seal(nonce, nonce, wire.Marshal(nil, &k.last), slot))
	}
}

// KeyOf lends the key of a device that has been on the roll, as nearly all have that send anything.
// Finding it among all cells takes a thirtieth of the time of deriving it again.
func (c *Caller) KeyOf(device roster.Key) (proof.RollKey, bool) {
	for _, cell := range c.node.Roster().Cells {
		if keys := c.witness.cells[cell.Name]; keys != nil && keys.lent != nil {
			if key, known := keys.lent.Known(device); known {
				return key, true
			}
		}
	}
	return proof.RollKey{}, false
}

func hasCell(r *roster.Roster, name string) bool {
	return slices.ContainsFunc(r.Cells, func(cell roster.Cell) bool { return cell.Name == name })
}

// dropFormerCells deletes the rows of cells that have left the roster, one cell in each turn (rule 26).
func dropFormerCells(n *node.Node) {
	table := []byte{node.RollKeyTable}
	for from := table; from != nil; {
		var doomed [][]byte
		var prefix []byte
		n.Store.Scan(table, from, func(key, _ []byte) bool {
			if prefix == nil {
				prefix = bytes.Clone(key[:len(key)-2])
			}
			former := bytes.HasPrefix(key, prefix) && !hasCell(n.Roster(), string(prefix[1:len(prefix)-1]))
			if former {
				doomed = append(doomed, key)
			}
			return former
		})
		for _, key := range doomed {
			n.Store.Delete(key)
		}
		if len(doomed) > 0 {
			n.Host.After(0, func() { dropFormerCells(n) })
			return
		}
		if from = prefix; prefix != nil {
			from = append(prefix, 0xff, 0xff)
		}
	}
}
