package endpoint_test

import (
	"slices"
	"testing"
	"time"
)

// The photos are smaller, but later texts wait only for the body.
func TestALongTextPassesItsSendersPhotosAndAShortOneToAnotherPassesThemAll(t *testing.T) {
	n, from, to := dispatcher(t, 1, 2)
	album := from.SendFiles(slices.Repeat([]int{60_000}, 16), to[0])
	n.Run(second)
	long := from.Send(to[0], 100_000)
	n.Run(second)
	n.AwaitSaved(time.Second, from.Send(to[1], 100))
	n.AwaitSaved(6*second, long)
	n.AwaitSaved(minute, album...)
}
