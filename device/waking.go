package device

import (
	"bytes"
	"crypto/ecdh"

	"tideline.example/driftwood/internal/endpoint/waking"
)

// Why SetWaking refuses a subscription.
var (
	ErrPushServiceUnlisted = waking.ErrUnlisted
	ErrOldPushKey          = waking.ErrOldKey
)

// Waking says whether the relays can have the app woken by Web Push when mail waits.
type Waking struct {
	Offered  bool   // the roster lists push services
	Key      []byte // the public key to subscribe under, which changes with the home relays
	Relays   int    // those that have stored the subscription since the device started
	Rejected bool   // the push service has ended or refused it, so make another
}

func publicPushKey(private [32]byte) []byte {
	key, err := ecdh.P256().NewPrivateKey(private[:])
	if err != nil { // only zero is no key
		return nil
	}
	return key.PublicKey().Bytes()
}

// Waking should be asked at each start and each new roster. If its Key is not the subscription's, end that and make another.
func (d *Device) Waking() (Waking, error) {
	return read(d, func() Waking {
		wish := d.core.Waking()
		return Waking{Offered: d.core.Bundle().Roster.Web.Push != "", Key: publicPushKey(wish.Key()), Relays: wish.Relays(), Rejected: wish.Rejected()}
	})
}

// SetWaking hands the home relays a subscription's address, as they are reached. Call it at each start. An empty one ends that.
func (d *Device) SetWaking(address string, key []byte) error {
	_, err := tryRead(d, func() (struct{}, error) {
		wish := d.core.Waking()
		private := wish.Key()
		if !bytes.Equal(key, publicPushKey(private)) {
			private = [32]byte{}
		}
		return struct{}{}, wish.Set(address, private)
	})
	return err
}
