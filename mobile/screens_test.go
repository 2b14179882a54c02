package mobile

import (
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func openPhone(t *testing.T, n *dt.Network, name string) *Device {
	phone := dt.Must(Open(n.Folder(name), ""))
	t.Cleanup(func() { phone.Close() })
	return phone
}

// fetches passes on the messages whose first attachment is complete.
type fetches chan *Incoming

func (fetches) OnUploading(*Outgoing) {}
func (f fetches) OnFetching(m *Incoming) {
	if m.AttachmentAt(0).State == "complete" {
		f <- m
	}
}

func TestAMeteredPhoneChoosesItsFiles(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	bilal, phone, fetched := n.Device("bilal"), openPhone(t, n, "amina"), make(fetches, 100)
	phone.SetFetchLimit(1)
	phone.ListenToTransfers(fetched)
	var terms device.Terms
	for _, name := range []string{"map.txt", "video.txt"} {
		file := dt.Must(bilal.Attachments().Store(ctx, device.About{Name: name}, strings.NewReader(strings.Repeat(name, 9000))))
		terms.Attachments = append(terms.Attachments, file.File)
	}
	sent := dt.Must(bilal.SendWith(ctx, "amina", nil, terms))
	pos := int64(dt.Next(t, phone.device, 0).Pos)

	dt.Check(phone.Fetch(pos, 0))
	if m := <-fetched; m.AttachmentAt(1).State != "pending" {
		t.Errorf("the file that was not asked for is %s", m.AttachmentAt(1).State)
	}
	dt.Check(phone.Decline(pos, 1))
	if got := dt.Must(phone.NextIncoming(0)).AttachmentAt(1); got.State != "declined" {
		t.Errorf("the declined file is %+v", got)
	}
	dt.Must(bilal.Wait(ctx, sent.Pos, device.Delivered))
}

func TestAnInvitationToATeamIsAcceptedAndLeft(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	manager, phone := openPhone(t, n, "bilal"), openPhone(t, n, "amina")
	members := NewMemberList()
	members.Add("Amina", "Amina Yusuf")
	members.Add("bilal", "Bilal Haddad")
	members.Add("chen", "Chen Wei")
	n.Absent("chen")
	north := dt.Must(manager.Teams().Set("north", members))
	dt.Must(manager.SendTo(north.TeamID, NewComposition("Welcome")))
	dt.Next(t, phone.device, 0)

	teams := phone.Teams()
	if got := dt.Must(teams.Next("")); got.State != "invited" || got.Members.At(0).DisplayName != "Amina Yusuf" || dt.Must(teams.Next(got.TeamID)) != nil {
		t.Errorf("the only team is %+v", got)
	}
	dt.Must(teams.Accept("north"))
	contact := dt.Must(phone.NextContact("amina")) // nobody names himself
	if contact.DisplayName != "" || contact.Teams != north.TeamID || dt.Must(phone.KeyChanged("bilal")) {
		t.Errorf("the contact is %+v", contact)
	}
	if named := dt.Must(phone.NextContact("bilal")); named.DisplayName != "Chen Wei" {
		t.Errorf("the other contact is %+v", named)
	}
	dt.Check(phone.ConfirmKey("bilal", dt.Must(manager.Status()).Key))
	if phone.ConfirmKey("bilal", dt.Must(phone.Status()).Key) == nil {
		t.Error("another's key was confirmed")
	}
	dt.Must(teams.Leave("north"))
	if got := dt.Must(teams.Find(north.TeamID)); got.State != "left" {
		t.Errorf("the team is %s", got.State)
	}
}

func TestAPhoneWithNoLinkTakesBackWhatItWrote(t *testing.T) {
	t.Parallel()
	n := dt.New(t, 1)
	phone := &Device{device: dt.Open(t, n.Folder("amina"), device.Options{Offline: true})}
	list := dt.Must(phone.SendToList("bilal chen", NewComposition("Road closed")))
	postID := list.At(0).PostID
	if body := dt.Must(phone.SentBody(list.At(1).Pos)); string(body) != "Road closed" || dt.Must(phone.FindPost(postID)).Queued != 2 {
		t.Errorf("the post is %q", body)
	}
	if post := dt.Must(phone.CancelPost(postID)); post.Cancelled != 2 {
		t.Errorf("the cancelled post is %+v", post)
	}
	dt.Check(phone.DeletePost(postID))

	if _, err := phone.SendExpiring("bilal", nil, "", 0); err != device.ErrBadLife {
		t.Errorf("a life of 0 gave %v", err)
	}
	brief := dt.Must(phone.SendExpiring("bilal", []byte("Gate code"), "", 60_000))
	if ErrorCode(phone.DeleteOutgoing(brief.Pos)) != ErrorCode(device.ErrUndelivered) {
		t.Error("a message that is still to be delivered was not kept")
	}
	dt.Must(phone.Cancel(brief.Pos))
	dt.Check(phone.DeleteOutgoing(brief.Pos))
	if left := dt.Must(phone.NextOutgoing(0)); left != nil {
		t.Errorf("the outbox still has %+v", left)
	}

	all := phone.Conversations()
	dt.Must(phone.Cancel(dt.Must(phone.Send("chen", []byte("Hello"), "")).Pos))
	dt.Must(all.SetDraft("chen", "And also", ""))
	dt.Must(all.SetTimer("chen", 60_000))
	if first := dt.Must(all.List(0, 1)).At(0); first.ConversationID != "chen" || first.Draft != "And also" || first.TimerMs != 60_000 {
		t.Errorf("the newest conversation is %+v", first)
	}
	dt.Check(phone.DeleteConversation("chen"))
	if left := dt.Must(all.Messages("chen", 0, 9)); left.Len() != 0 {
		t.Errorf("%d messages are left", left.Len())
	}

	dt.Check(phone.Wipe())
	if !phone.Wiped() {
		t.Error("the phone does not say that it is wiped")
	}
}
