package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/rows"
	"tideline.example/driftwood/internal/protocol/host"
	"tideline.example/driftwood/internal/protocol/wire"
)

// cancelPatience is how long a short run stays for the owners to store more marks of cancels.
const cancelPatience = 20 * time.Second

// A cancelWait lasts while the device has a link and such marks, and the owners keep storing them.
type cancelWait struct {
	isDue    bool // there is a link, and a mark
	patience host.Alarm
}

// LeaveMark has the owners keep the device's ack of an id that names no message, for any later copy of the device to find.
func (in *Inbox) LeaveMark(id wire.ID) {
	in.unreported.add(subject{kind: wire.Acked, from: in.env.Identity.Name, ref: wire.Ref{ID: id}}, 0)
}

// TellingCancels reports whether it is worth staying connected for the owners to store such marks.
func (in *Inbox) TellingCancels() bool { return in.unreported.cancels.patience.IsSet() }

// reviewCancels follows a change of the table or of the links.
func (u *unreported) reviewCancels(progressed bool) {
	in, wait, isDue := u.in, &u.cancels, false
	in.env.Store.Scan(rows.NamePrefix(rows.UnreportedTable, in.env.Identity.Name), nil, func(_, _ []byte) bool {
		isDue = len(in.links.Ranked()) > 0
		return false
	})
	wasTelling := in.TellingCancels()
	if !isDue {
		wait.patience.Stop()
	} else if progressed || !wait.isDue {
		in.env.After(&wait.patience, cancelPatience, in.hooks.Changed)
	}
	wait.isDue = isDue
	if in.TellingCancels() != wasTelling {
		in.hooks.Changed()
	}
}
