package chat_test

import (
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestTheFormNamesWhoGetsHerWordsAndABlockEndsThat(t *testing.T) {
	w, ctx := startDutyPost(t), dt.Context(t)
	chen, herLaptop := w.enrol("chen", card.Role{}, "Chen Wei", "security"), w.addLaptop()
	dt.Must(chen.Teams().Update(ctx, "north", device.TeamUpdate{Replace: true, Add: []device.Member{{Name: herCode}}}))
	eventually(t, "the list", func() bool { return len(dt.Must(w.her.Teams().List())) == 1 })
	dt.Must(w.her.Teams().Accept(ctx, "north"))
	id := ask(t, chen, device.Question{Text: "Are you safe?", To: []string{herCode}})
	heard := func(words string) bool {
		return slices.ContainsFunc(dt.Must(chen.RollCalls().People(id, device.Selection{}))[0].Answers, func(a device.Answer) bool { return strings.Contains(a.Text, words) })
	}

	p := open(t, w.her, laptop)
	p.shows("#asking", "Are you safe?")
	p.click("#help button", "Call for help")
	p.shows("#help-readers", "Chen Wei")
	p.press("#help-note", "two injured")
	p.choose("Call for help now")
	eventually(t, "her words to reach her manager", func() bool { return heard("two injured") })

	p.click("#help button", "Add details")
	p.shows("#help-readers", "Chen Wei")
	dt.Must(herLaptop.Conversations().Block(ctx, "chen"))
	p.shows("#help-readers", "go to: security.")
	p.press("#help-note", "hiding at the mill")
	p.choose("Send")
	open(t, w.omar, laptop).shows("#help .ringing", "hiding at the mill")
	last := dt.Must(w.her.Send(ctx, "chen", []byte("This follows all else"), ""))
	dt.Must(w.her.Wait(ctx, last.Pos, device.Delivered))
	if heard("mill") {
		t.Error("the manager whom she has blocked knows where she is")
	}
}
