package outbox

import (
	"slices"

	"tideline.example/driftwood/internal/endpoint/directory"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/letter"
)

// A message to many needs a new box for each, and that is most of its cost. So boxes are made off the loop where
// they can be, on as many cores as there are.

const (
	keptBoxes   = 1024
	boxesInAJob = 32
)

// A box seals some letters to one key. Its secret is never stored.
type box struct {
	*letter.Box
	letters int
}

// usableBox returns nil if the next letter to a card needs a new one.
func (o *Outbox) usableBox(to *card.Card) *box {
	b, _ := o.boxes.Get(to.Name)
	if b == nil || b.letters == letter.LettersInABox || b.Route().ToKey != to.KeyID() {
		return nil
	}
	return b
}

// A boxJob makes a box. Run shares nothing that the loop changes.
type boxJob struct {
	outbox    *Outbox
	to        *card.Card
	ephemeral [32]byte

	made *letter.Box
	err  error
}

func (o *Outbox) newBoxJob(to *card.Card) *boxJob {
	job := &boxJob{outbox: o, to: to}
	o.env.Host.Random(job.ephemeral[:])
	return job
}

func (j *boxJob) Run() { j.made, j.err = letter.NewBox(j.outbox.env.Identity, j.to, j.ephemeral) }

func (j *boxJob) keep() *box {
	b := &box{Box: j.made}
	j.outbox.boxes.Put(j.to.Name, b)
	return b
}

func (j *boxJob) Use(learn func()) {
	if j.err == nil {
		j.keep()
	}
	learn()
}

// Prepare returns the making of a box for a card that is being checked, or nil if no mail waits for it.
func (o *Outbox) Prepare(to *card.Card) directory.Preparation {
	if !o.Owes(to.Name) || o.usableBox(to) != nil || o.sharer.mayShare(o.streams[to.Name].queue[0]) {
		return nil
	}
	return o.newBoxJob(to)
}

// PrepareEach calls send for each name, in any order, and then done. A message that send gives to that name finds its box
// made, unless it is one of a crowd, whose boxes are made later. The names may be a part of a list, which has so many in all.
func (o *Outbox) PrepareEach(names []string, inAll int, send func(name string), done func()) {
	if len(names) == 0 {
		o.env.Host.After(0, done)
		return
	}
	if o.isCrowd(inAll) {
		o.enterInTurns(names, inAll, send, done)
		return
	}
	left := len(names)
	for some := range slices.Chunk(names, boxesInAJob) {
		jobs := make([]*boxJob, len(some))
		for i, name := range some {
			if to := o.parts.Cards.Usable(name); to != nil && o.usableBox(to) == nil && o.transmitter.mayUpload() {
				jobs[i] = o.newBoxJob(to)
			}
		}
		o.env.Host.Background(func() {
			for _, job := range jobs {
				if job != nil {
					job.Run()
				}
			}
		}, func() {
			for i, name := range some {
				if jobs[i] != nil && jobs[i].err == nil {
					jobs[i].keep()
				}
				send(name)
			}
			left -= len(some)
			if left == 0 {
				done()
			}
		})
	}
}
