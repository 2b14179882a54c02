package daemon

import (
	"context"
	"path/filepath"
	"sync"

	"tideline.example/driftwood/internal/platform/webcert"
	"tideline.example/driftwood/roster"
)

// certificateFolder holds what browsers are shown, and may be deleted.
const certificateFolder = "certificates"

// keepCertificates starts the keeper, which outlives the relay's instances.
func (d *daemon) keepCertificates(ctx context.Context) (stop func()) {
	d.certificates = webcert.New(filepath.Join(d.Dir, certificateFolder), d.porch.Addr(), d.Log)
	if d.WebCertificate == nil {
		d.WebCertificate = d.certificates.Certificate
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	running.Go(func() { d.certificates.Run(ctx) })
	return func() { cancel(); running.Wait() }
}

// wantCertificates follows the roster that the relay holds. A spare is in no roster, and so has no address to certify.
func (d *daemon) wantCertificates(b *roster.Bundle) {
	if b == nil || b == d.certifiedUnder {
		return
	}
	d.certifiedUnder = b
	key, wish := roster.KeyOf(d.key), webcert.Wish{Authority: b.Roster.Web.Authority}
	_, _, wish.Seated = b.Roster.Find(key)
	for _, relay := range b.Roster.AllRelays() {
		if relay.Key == key {
			wish.Addresses = relay.Addresses
		}
	}
	d.certificates.Want(wish)
}
