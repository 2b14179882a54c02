package ops

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"tideline.example/driftwood/internal/platform/egress"
	"tideline.example/driftwood/internal/platform/mirror"
	"tideline.example/driftwood/roster"
)

var (
	// ErrStaticMirror reports a web server that takes no uploads and does not serve the roster yet.
	ErrStaticMirror = errors.New("it does not serve this roster and takes no upload: copy the file there")
	errBusyMirror   = errors.New("it is too busy for an upload: publish again")
)

// webAddresses lists a bundle's mirrors and recovery addresses.
func webAddresses(b *roster.Bundle) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.Roster.Mirrors, b.Head().Recovery))))
}

// formerAddresses lists those that only older rosters name. A device asks the ones that it knows, so those
// who need this roster most are looking there.
func (c Client) formerAddresses(b *roster.Bundle) []string {
	urls, current := slices.Clone(c.FormerMirrors), webAddresses(b)
	for _, record := range b.Records {
		urls = append(urls, record.Recovery...)
	}
	slices.Sort(urls)
	return slices.DeleteFunc(slices.Compact(urls), func(url string) bool { return slices.Contains(current, url) })
}

// upload offers the roster to some web addresses.
func (c Client) upload(ctx context.Context, b *roster.Bundle, urls []string) []Handover {
	handovers := make([]Handover, len(urls))
	var uploads sync.WaitGroup
	for i, url := range urls {
		uploads.Go(func() { handovers[i] = Handover{Name: url, Err: c.uploadTo(ctx, b, url)} })
	}
	uploads.Wait()
	return handovers
}

// uploadTo believes only what the server then serves to a device.
func (c Client) uploadTo(ctx context.Context, b *roster.Bundle, url string) error {
	ctx, cancel := c.withPatience(ctx)
	defer cancel()
	server := mirror.New(egress.Default(), url)
	defer server.HangUp()
	status, err := server.Put(ctx, b.Bytes())
	if err != nil {
		return err
	}
	answer, err := server.Get(ctx, "")
	served, _ := roster.Parse(answer.Body)
	switch {
	case served != nil && served.Rank() == b.Rank() && served.Sum() == b.Sum():
		return nil
	case err != nil && answer.Status != http.StatusNotFound:
		return err
	case status == http.StatusServiceUnavailable:
		return errBusyMirror
	}
	return ErrStaticMirror
}
