package webapp

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
)

// readBackup takes a request's body, which the host must be able to read at any place, since it may not fit in memory.
func readBackup(r *http.Request) (*device.Backup, error) {
	file, ok := r.Body.(io.ReaderAt)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	backup, err := devicedir.ReadBackup(file, r.ContentLength)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadBackup, err)
	}
	// The operator does not know that another device has moved to the web, and would not replace it if the site were seized.
	if !backup.OfBrowser() {
		return nil, errNativeBackup
	}
	return backup, nil
}

// checkBackup reads back the backup that the browser holds, before the user is offered it.
func checkBackup(r *http.Request) (any, error) {
	backup, err := readBackup(r)
	if err != nil {
		return nil, err
	}
	if err := backup.Check(); err != nil {
		return nil, fmt.Errorf("%w: %w", errBadBackup, err)
	}
	return struct{}{}, nil
}

// restore has the passphrase in a header, percent-encoded.
func (a *app) restore(r *http.Request) error {
	passphrase, err := url.PathUnescape(r.Header.Get("Passphrase"))
	if err != nil {
		return err
	}
	backup, err := readBackup(r)
	if err != nil {
		return err
	}
	if err := device.Restore(a.Dir, backup, device.Secret{Passphrase: passphrase}); err != nil {
		return err
	}
	return a.start(passphrase)
}
