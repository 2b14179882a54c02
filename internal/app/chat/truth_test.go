package chat_test

import (
	"slices"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestTheViewerClosesWhenItsPhotoIsErased(t *testing.T) {
	_, amina, bilal, p := pair(t)
	sendFile(t, bilal, "amina", device.About{Name: "road.png", Type: "image/png"}, landscape(300, 200))
	p.until(`find("button.picture").onclick`) // a picture knows its width before it is shown
	p.click("button.picture", "")
	p.shows("dialog.viewer", "Save")
	dt.Check(amina.Delete(dt.Context(t), 1))
	p.lacks("dialog", "")
}

func TestAPostsCountStaysTrueAsItsCopiesGo(t *testing.T) {
	n, amina, _, p := pair(t)
	ctx := dt.Context(t)
	n.Absent("chen")
	team := dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
	first := dt.Must(amina.Teams().Post(ctx, team.ID, []byte("Meet at six"), device.Terms{}))
	p.click("#conversations a", "north")
	p.shows("#peer", "3 members")
	p.shows("#messages .tick", "Delivered to 1 of 2")
	dt.Check(amina.DeleteSent(ctx, first.Pos))
	if tally := dt.Must(amina.Posts().Find(first.Post)); tally.Recipients != 2 || tally.Delivered != 1 || tally.Saved != 1 {
		t.Errorf("the tally is %+v", tally)
	}
	p.click("#messages button.tick", "")
	p.shows("dialog h3", "Not reached: 1")
	p.shows("dialog h3", "Reached: 1")
	p.shows("dialog .hint", "1 whose name has been erased")

	p.click("dialog button", "Close")
	p.act("Meet at six", "Delete")
	p.choose("Delete")
	p.lacks("#messages", "Meet at six")
	if left := dt.Must(amina.Outgoing(first.Pos + 1)); !left.Erased || left.State == device.Cancelled {
		t.Errorf("the copy that was on its way is %+v", left)
	}
}

func TestAStaleEditOfATeamIsRefused(t *testing.T) {
	_, amina, _, p := pair(t)
	ctx := dt.Context(t)
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}, {Name: "chen"}}))
	p.click("#conversations a", "north")
	p.shows("#peer", "north")
	p.click("#peer", "")
	p.choose("Change members")
	p.shows(".member", "chen")
	dt.Must(amina.Teams().Set(ctx, "north", []device.Member{{Name: "bilal"}}))
	p.choose("Save")
	p.shows("dialog .problem", "has been changed")
	if got := dt.Must(amina.Teams().Find("north")).Members; len(got) != 1 {
		t.Errorf("the members are %v", got)
	}
}

func TestANewTeamTakesTheNameThatWasTypedLast(t *testing.T) {
	_, amina, _, p := pair(t)
	p.click("nav button", "New team")
	p.press("#team-name", "north\r")
	p.shows("dialog .problem", "Add at least one member")
	p.press("dialog .picker", "bilal\r")
	p.shows(".member", "bilal")
	p.press("dialog .picker", "chen")
	p.choose("Save")
	p.shows("#peer", "north")
	if got := dt.Must(amina.Teams().Find("north")).Members; !slices.ContainsFunc(got, func(m device.Member) bool { return m.Name == "chen" }) {
		t.Errorf("the members are %v", got)
	}
}

func TestTheCountOfUnreadMessagesLeavesOutDeletedOnes(t *testing.T) {
	n, amina, _, p := pair(t)
	chen := n.Device("chen")
	for _, text := range []string{"One", "Two", "Three"} {
		say(t, chen, "amina", text)
	}
	dt.Next(t, amina, 2)
	p.talkTo("chen")
	p.shows(".divider", "3 unread")
	dt.Check(amina.Delete(dt.Context(t), 1, 2))
	p.shows(".divider", "1 unread")
}

func TestALongTextIsCutBetweenCharacters(t *testing.T) {
	_, _, bilal, p := pair(t)
	say(t, bilal, "amina", strings.Repeat("x", 1499)+"🚚 and more")
	p.shows(".body button", "Read more")
	p.until(`find(".body p").textContent.isWellFormed()`)
}
