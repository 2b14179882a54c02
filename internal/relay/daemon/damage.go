package daemon

import (
	"context"
	"errors"
	"syscall"
	"time"

	"tideline.example/driftwood/internal/platform/kv"
	"tideline.example/driftwood/internal/platform/live"
)

// judgeStore follows a sign of damage to the store. The sign may be a passing fault of the disk,
// which cellmates on shared storage would all see at once, so the whole store is read again first.
func (d *daemon) judgeStore(ctx context.Context, sign error) error {
	d.Log.Warn("the store may be damaged, and is being read again", "error", sign)
	err := d.folder.VerifyStore()
	for began := time.Now(); errors.Is(err, syscall.EIO) && time.Since(began) < d.ReadRetryTime; err = d.folder.VerifyStore() {
		if !live.Sleep(ctx, d.ReadRetryTime/30) {
			return nil
		}
	}
	if err == nil && !errors.Is(sign, syscall.EIO) {
		// Rows can be read past a few wrong bytes, which then stop every compaction.
		if time.Since(d.lastBadSum) < time.Hour {
			err = sign
		}
		d.lastBadSum = time.Now()
	}
	if errors.Is(err, kv.ErrDamaged) {
		return d.folder.SetStoreAside(err)
	}
	if err == nil {
		d.Log.Warn("the store is sound, but check its disk")
	}
	return err
}
