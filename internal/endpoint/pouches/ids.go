package pouches

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"tideline.example/driftwood/internal/protocol/pouch"
)

// A store that was put back by hand looks like one that has rebooted, and would take replies again that its lost copy has had.
// But that copy handed the carrier a newer pouch as it took them. So a pouch's id is its count among the device's pouches, some
// random bytes and some zeros, encrypted under the device's secret. To anyone else it is random.

const countSize, saltSize = 4, 6

func (l *log) idCipher() cipher.Block {
	key := sha256.Sum256(append([]byte("driftwood/3 pouch ids\x00"), l.env.Identity.Key.Seed()...))
	block, _ := aes.NewCipher(key[:])
	return block
}

func (l *log) nextID() (id pouch.ID) {
	l.made++
	l.save()
	binary.BigEndian.PutUint32(id[:], uint32(l.made))
	l.env.Host.Random(id[countSize : countSize+saltSize])
	l.idCipher().Encrypt(id[:], id[:])
	return id
}

// countIn is zero for an id that no copy of this device has made so.
func (l *log) countIn(id pouch.ID) uint64 {
	const zeros = len(id) - countSize - saltSize
	l.idCipher().Decrypt(id[:], id[:])
	if [zeros]byte(id[countSize+saltSize:]) != [zeros]byte{} {
		return 0
	}
	return uint64(binary.BigEndian.Uint32(id[:]))
}

// checkIDs comes before a carrier's replies are opened. A store that was told of its restore has forgotten its stubs already.
func (x *Service) checkIDs(ids ...pouch.ID) {
	for _, id := range ids {
		count := x.log.countIn(id)
		if count <= x.log.made {
			continue
		}
		x.log.made = count
		x.log.save()
		if !x.Inbox.History().Restored() {
			x.Inbox.WentBack()
		}
	}
}
