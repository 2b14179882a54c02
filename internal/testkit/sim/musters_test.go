package sim

import "testing"

func TestMusters(t *testing.T) { runSeeds(t, Musters) }
