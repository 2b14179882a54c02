package inbox

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"tideline.example/driftwood/internal/endpoint/report"
	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/label"
	"tideline.example/driftwood/internal/protocol/letter"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/testkit/envtest"
)

func numbered(n int) (file label.Attachment) {
	file.Blob.Size = 100
	copy(file.Blob.ID[:], fmt.Sprint(n))
	return file
}

func (w *writer) attaches(text any, fields label.Fields, files ...label.Attachment) *wire.Deliver {
	return w.seals(label.Label{Data: []byte(fmt.Sprint(text)), Fields: append(fields, label.Attach(files))})
}

// sendAlbums has a writer name 16 files in each of some texts, and upload none.
func (w *writer) sendAlbums(count int) (last *wire.Deliver) {
	for album := range count {
		var files []label.Attachment
		for i := range label.MaxAttachments {
			files = append(files, numbered(album*label.MaxAttachments+i))
		}
		last = w.attaches(album, nil, files...)
		w.rig.a.says(last)
		w.rig.wait(milli)
	}
	return last
}

// lackAll has the owners say for a while that they have no blob.
func (r *rig) lackAll() (first *shelfless, serve func(time.Duration)) {
	var relays []*shelfless
	for _, o := range r.owners() {
		relays = append(relays, &shelfless{relay: o, open: make(map[uint64]wire.Blob), asked: make(map[wire.Blob]bool)})
	}
	return relays[0], func(d time.Duration) {
		for end := r.Now() + d; r.Now() < end; r.Run(20 * milli) {
			for _, s := range relays {
				s.serve()
				r.Host.After(0, func() { r.links.Heard(s.path) })
			}
		}
	}
}

// allocatedBy counts the bytes that one turn of the loop allocates.
func (r *rig) allocatedBy(turn func()) (bytes uint64) {
	r.do(func() {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		turn()
		runtime.ReadMemStats(&after)
		bytes = after.TotalAlloc - before.TotalAlloc
	})
	return bytes
}

func TestNoTurnGrowsWithTheFilesThatAreAwaited(t *testing.T) {
	costs := func(albums int) map[string]uint64 {
		r := start(t)
		r.writer("thief").sendAlbums(albums)
		owner, serve := r.lackAll()
		serve(2 * time.Minute)
		cost := map[string]uint64{"files asked for": uint64(len(owner.asked))}
		cost["a deletion"] = min(r.allocatedBy(func() { r.in.Delete(1, func(bool) {}) }), r.allocatedBy(func() { r.in.Delete(2, func(bool) {}) }))
		cost["a change of paths"] = r.allocatedBy(r.in.PathsChanged)
		cost["a new limit"] = r.allocatedBy(func() { r.in.Files().SetLimit(1) })
		r.goBack()
		cost["the questions after a restore"] = r.allocatedBy(r.in.files.checkAgain)
		return cost
	}
	few, many := costs(80), costs(800)
	for turn := range few {
		if many[turn] > 2*few[turn]+2048 {
			t.Errorf("%s: %d, and %d with ten times the files", turn, few[turn], many[turn])
		}
	}
}

func TestAFileThatAnOwnerHasPassesThoseThatNeverCame(t *testing.T) {
	const albums = 70
	r := start(t)
	bilal := r.writer("bilal")
	last, file := bilal.sendAlbums(albums), numbered(albums*label.MaxAttachments-1).Blob
	said, others := photo("from another")
	r.a.says(r.writer("carmen").seals(said))
	owner, serve := r.lackAll()
	serve(time.Minute)
	r.Expect(owner.asked[others] && !owner.asked[file], "another sender's file waits, or the last one does not")
	r.a.says(&wire.ClaimNotice{From: "bilal", Sender: bilal.card.Key, Message: last.Letter.ID, Blob: file})
	serve(5 * second)
	r.Expect(owner.asked[file], "a file that an owner has is not asked for")
	for pos := range uint64(7) {
		r.do(func() { r.in.Delete(pos+1, func(bool) {}) })
	}
	serve(10 * second)
	r.Expect(len(owner.asked) == albums*label.MaxAttachments+1, "%d files were asked for once there were places", len(owner.asked))
}

func TestManyMessagesThatNameOneFileCostEachTheSameAndAllBeginTheirLives(t *testing.T) {
	data, sealer := []byte("a photo"), blob.NewSealer(blob.Key{1})
	sealer.Seal(data)
	file := label.Attachment{Secret: sealer.Finish().Secret}
	costs := func(count int) (oneMore, arrival uint64) {
		r := start(t)
		bilal, timed := r.writer("bilal"), label.Fields{label.ExpiresIn(time.Hour)}
		for text := range count {
			r.a.says(bilal.attaches(text, timed, file, file))
			r.wait(milli)
		}
		oneMore = r.allocatedBy(func() { r.in.Delete(1, func(bool) {}) })
		arrival = r.allocatedBy(func() { r.in.Files().Downloads().Supply(file.Blob, &wire.Chunks{Data: data}) })
		r.wait(2 * second)
		for _, m := range r.in.List(0, count) {
			r.Expect(m.Attachments[1].State == report.Complete && m.Expires.Sub(r.Host.Clock().Wall) < time.Hour-second, "message %d is %+v", m.Pos, m)
		}
		r.Expect(!r.in.Files().Wants(file.Blob), "the file is still wanted")
		return oneMore, arrival
	}
	fewOneMore, fewArrival := costs(300)
	if oneMore, arrival := costs(3000); oneMore > fewOneMore*5/4 || arrival > 2*fewArrival {
		t.Errorf("a deletion allocates %d bytes and then %d, and the file's arrival %d and then %d", fewOneMore, oneMore, fewArrival, arrival)
	}
}

// The lost store fetched the file in a camp. Until its sender brings the owners that answer, nothing shows the rollback.
func TestARestoredDeviceAsksAgainAboutAFileThatItsOwnersLack(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	said, file := photo("first")
	first := bilal.seals(said)
	r.a.says(first)
	r.connect()
	for _, o := range r.owners() {
		o.says(new(wire.Shown))
	}
	_, serve := r.lackAll()
	serve(time.Minute)
	claim := letter.ClaimID(bilal.card.Key, first.Letter.ID, file)
	asks := envtest.Sent[*wire.Ask](r.a.link)[r.a.replied:]
	r.Expect(slices.ContainsFunc(asks, func(ask *wire.Ask) bool { return slices.Contains(ask.IDs, claim) }), "it has not asked again")
	r.a.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: answerBy(r.Identity, wire.FileCame, "bilal", claim, r.a.greeting().Leaps[0].First+1)}}})
	r.Expect(r.in.List(0, 1)[0].Attachments[0].State == report.Lost, "the file is not lost")
}

// The lost store gave that answer in a camp, so the owners had cleared its leap before they were shown it.
func TestAFileIsLostOnceItsOwnersLackItAndHaveItsAnswer(t *testing.T) {
	r := start(t)
	bilal := r.writer("bilal")
	said, file := photo("first")
	first := bilal.seals(said)
	r.a.says(first)
	r.restart()
	_, serve := r.lackAll()
	serve(time.Minute)
	claim := letter.ClaimID(bilal.card.Key, first.Letter.ID, file)
	r.a.replies(wire.Reply{Answers: []wire.KeptAnswer{{Answer: answerBy(r.Identity, wire.FileCame, "bilal", claim, r.a.greeting().Leaps[0].First+1)}}})
	r.Expect(r.in.List(0, 1)[0].Attachments[0].State == report.Lost, "the file is not lost")
}

func TestAMessageIsDescribedOnceHoweverManyOfItsFilesMustWait(t *testing.T) {
	r := start(t)
	r.do(func() { r.in.Files().SetLimit(1) })
	var told []report.Event
	r.in.env.Notify = func(e report.Event) {
		if e.Kind == report.Received || e.Kind == report.Transferring {
			told = append(told, e)
		}
	}
	r.writer("bilal").sendAlbums(1)
	r.wait(second)
	r.Expect(len(told) == 1 && told[0].Incoming.Attachments[0].Reason != "", "it is described %d times, or without why its files wait", len(told))
}
