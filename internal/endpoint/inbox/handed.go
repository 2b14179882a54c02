package inbox

import (
	"time"

	"tideline.example/driftwood/internal/endpoint/links"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/roster"
)

// A handedQuestion asks the owners only whether they are still being handed the mailbox. A "no" holds until the next roster.
type handedQuestion struct {
	number, version uint64
	nextAt          map[roster.Key]time.Duration
	done            map[roster.Key]bool
}

// AskForEnd asks the owners whether they have pushed all the mail that there is. The result reports whether there is no more
// to wait for, and whether two have shown that. It must be called until then. What has come meanwhile is the caller's to count.
func (in *Inbox) AskForEnd() func() (over, shown bool) {
	isHanded, ask := in.askHanded(), in.links.AskOwners()
	return func() (bool, bool) {
		over, answered := ask()
		return over, answered && isHanded()
	}
}

// askHanded puts that question where it is due. The result reports whether two owners expect no mail from a former home.
func (in *Inbox) askHanded() func() bool {
	version, now, self := in.env.Roster().Version, in.env.Now(), in.env.Identity.Name
	if in.handed == nil || in.handed.version != version {
		in.handed = &handedQuestion{in.env.Chance.Uint64(), version, make(map[roster.Key]time.Duration), make(map[roster.Key]bool)}
	}
	q := in.handed
	for _, way := range in.owners.ways() {
		if owner, _ := way.Owner(); len(q.done) < 2 && !q.done[owner] && now >= q.nextAt[owner] {
			q.nextAt[owner] = now + time.Second + 2*in.links.Budget().RetryTimeout()
			way.Send(&wire.Ask{Question: q.number, From: self, To: self})
		}
	}
	return func() bool { return len(q.done) >= 2 && q.version == in.env.Roster().Version }
}

func (in *Inbox) takeHanded(way Way, f *wire.Reply) {
	owner, isOwner := way.Owner()
	if q := in.handed; q != nil && isOwner && f.Question == q.number && !f.IsForSender() && !f.UnderWay && !q.done[owner] {
		q.done[owner] = true
		way.Account(f, links.Needed)
	}
}
