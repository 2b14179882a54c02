//go:build !linux

package live

import (
	"context"
	"time"
)

// Only Linux has a poller. Elsewhere each link has a reader.
type poller struct{}

func startPoller(*Host) *poller { return nil }

func (*poller) adopt(*link) bool { return false }

func (*poller) awaitRound(context.Context) bool { return true }

func (*poller) visitorsLag() time.Duration { return 0 }

func (*poller) lag() time.Duration { return 0 }
