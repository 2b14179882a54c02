package inbox

import (
	"slices"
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

// QuestionsAboutMarks follow a pouch's answers, and ask the owners to show the first few marks among them.
func (in *Inbox) QuestionsAboutMarks(acks []*wire.Acknowledge) (asks []*wire.Ask) {
	const most = 8 * reportedAtOnce
	var marks []wire.ID
	for _, ack := range acks {
		if id := ack.Answer.Ref.ID; id.IsMark() && len(marks) < most {
			marks = append(marks, id)
		}
	}
	for ids := range slices.Chunk(marks, reportedAtOnce) {
		asks = append(asks, &wire.Ask{Question: in.env.Chance.Uint64(), From: in.env.Identity.Name, To: in.env.Identity.Name, IDs: ids})
	}
	return asks
}

// ReportedByPouch takes what each of two or three owners has said to a pouch. A mark is forgotten only if two show it.
// Another answer that they lack comes up again, since they still have its letter, or its sender shows it to them.
func (in *Inbox) ReportedByPouch(acks []*wire.Acknowledge, said [][]wire.Frame) {
	in.reported(slices.DeleteFunc(acks, func(ack *wire.Acknowledge) bool {
		if !ack.Answer.Ref.ID.IsMark() {
			return false
		}
		shows := func(f wire.Frame) bool { reply, ok := f.(*wire.Reply); return ok && needsNoMore(reply, &ack.Answer) }
		lacks := func(frames []wire.Frame) bool { return !slices.ContainsFunc(frames, shows) }
		return len(slices.DeleteFunc(slices.Clone(said), lacks)) < 2
	}))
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
