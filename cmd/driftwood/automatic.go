package main

import (
	"context"
	"net/http"
	"slices"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
)

// awaitAutomatic waits until the messages that a change has made the device write have reached a state, or have a reason to wait.
// It counts those that are still moving at the deadline, and returns one for each name whose mail waits for a reason.
func awaitAutomatic(ctx context.Context, client *localapi.Client, state string, deadline time.Time, isOfChange func(localapi.Outgoing) bool) (moving int, stuck []localapi.Outgoing, err error) {
	path := "/v1/outbox?state=queued"
	switch state {
	case device.Queued.String():
		return 0, nil, nil
	case device.Delivered.String():
		path += ",saved"
	}
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
		if err != nil {
			return moving, stuck, err
		}
		moving, stuck = 0, nil
		err = localapi.Each(ctx, client, http.MethodGet, path, nil, func(o localapi.Outgoing) error {
			switch {
			case !o.Automatic || !isOfChange(o):
			case o.Reason == "" || o.OldReason:
				moving++
			case !slices.ContainsFunc(stuck, func(other localapi.Outgoing) bool { return other.To == o.To }):
				stuck = append(stuck, o)
			}
			return nil
		})
		if status.Checking { // a device that is still to be found may be owed one
			moving = max(moving, 1)
		}
		if err != nil || moving == 0 || time.Now().After(deadline) {
			return moving, stuck, err
		}
		time.Sleep(pause)
	}
}
