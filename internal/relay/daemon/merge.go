package daemon

import (
	"context"
	"errors"
	"fmt"

	"tideline.example/driftwood/internal/platform/durable"
	"tideline.example/driftwood/internal/relay/storedir"
)

// Merge adds the mail under some paths to a relay that is stopped: see storedir.Folder.Merge. With no path, it takes
// the other stores in the relay's own folder.
func Merge(ctx context.Context, config Config, paths []string, sure storedir.Assurance) (outcomes []storedir.Outcome, err error) {
	config.setDefaults()
	key, err := LoadKey(config.Dir)
	if err != nil {
		return nil, err
	}
	if !storedir.HasRoster(config.Dir) {
		return nil, fmt.Errorf("the relay in %s has no roster: run it once with --roster, and then merge", config.Dir)
	}
	folder, err := config.openFolder(key)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("%w: stop the relay first", err)
	} else if err != nil {
		return nil, err
	}
	defer folder.Close()
	if _, err := folder.Prepare(ctx, nil); err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		paths = []string{config.Dir}
	}
	for _, path := range paths {
		beside, missing := LoadKey(path) // a store of 3.0.0 does not say whose it is
		if missing == nil && !beside.Equal(key) {
			err = errors.Join(err, fmt.Errorf("%s is another relay's folder", path))
			continue
		}
		more, failure := folder.Merge(ctx, path, storedir.Assurance{Whole: sure.Whole, Own: sure.Own || missing == nil})
		outcomes, err = append(outcomes, more...), errors.Join(err, failure)
	}
	if !sure.Whole && len(outcomes) > 0 {
		err = errors.Join(err, folder.CheckFiles())
	}
	return outcomes, err
}
