package child

import (
	"context"
	"slices"

	"tideline.example/driftwood/internal/app/nearby"
	"tideline.example/driftwood/internal/lab/run/plan"
	"tideline.example/driftwood/internal/protocol/camp"
)

var campCode = camp.Code{1}

// scripted stands in for multicast DNS, since the workload says who hears whom.
type scripted struct{}

func (scripted) Run(context.Context, int, func([]string)) error { return nil }

// neighbours lists them as discovery would, with the adverts of those that are in the camp.
func (d *device) neighbours() []string {
	found := slices.Clone(d.state.Neighbours)
	for i, address := range found {
		if member, inCamp := d.pack.job.Camp[address]; inCamp {
			self := nearby.Self{Name: plan.DeviceName(member.Device), Camp: campCode}
			if member.Courier {
				self.Roles = camp.Courier
			}
			found[i] = self.NewInstance(address) + "@" + address
		}
	}
	return found
}
