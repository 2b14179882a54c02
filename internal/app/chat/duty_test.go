package chat_test

import (
	"testing"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/protocol/card"
	"tideline.example/driftwood/internal/protocol/holder"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A dutyPost is a duty desk with two dispatchers, and someone who can call it.
type dutyPost struct {
	*dt.Network
	t                *testing.T
	omar, layla, her *device.Device
	folders          map[*device.Device]string
	signed           time.Time
}

const herCode = "b4cdf-ghjkmn" // a name that the desk has drawn

func startDutyPost(t *testing.T) *dutyPost {
	t.Parallel()
	w := &dutyPost{Network: dt.Start(t, 1), t: t, folders: make(map[*device.Device]string), signed: time.Now().Add(-time.Hour)}
	w.omar, w.layla = w.enrol("security", card.Role{Duty: true}, "Omar"), w.enrol("security--2", holder.Further(true), "Layla")
	w.her = w.enrol(herCode, card.Role{}, "Amina Yusuf", "security")
	return w
}

// enrol returns once a device has its nameplate, which relays give before their welcome.
func (w *dutyPost) enrol(name string, role card.Role, displayName string, duty ...string) *device.Device {
	dir, own := w.FolderAs(name, role)
	w.signed = w.signed.Add(time.Second)
	w.Describe(own, w.signed, displayName, duty...)
	d := dt.Open(w.t, dir, device.Options{})
	dt.Must(d.WaitStatus(dt.Context(w.t), func(s device.Status) bool { return len(s.Connected) == 3 }))
	w.folders[d] = dir
	return d
}

func (w *dutyPost) addLaptop() *device.Device {
	laptop := w.enrol(herCode+"--2", holder.Further(false), "Amina Yusuf", "security")
	for _, d := range []*device.Device{w.her, laptop} {
		dt.Must(d.WaitStatus(dt.Context(w.t), func(s device.Status) bool { return len(s.Devices) == 2 }))
	}
	return laptop
}

func (w *dutyPost) call(from *device.Device, text string) {
	dt.Must(from.HelpCalls().Call(dt.Context(w.t), text, nil))
}

func TestACallBearsHerNameThoughSheHasWrittenFromASecondDevice(t *testing.T) {
	w := startDutyPost(t)
	laptop := w.addLaptop()
	say(t, laptop, herCode, "a note to herself")
	dt.Next(t, w.her, 0)
	w.call(w.her, "")
	open(t, w.omar, phone).shows("#help .ringing", "Amina Yusuf")
}

func TestADesksCardHasAllThatSheHasSaid(t *testing.T) {
	w := startDutyPost(t)
	p, desk := open(t, w.her, phone), open(t, w.layla, laptop)
	p.click("#help button", "Call for help")
	p.shows("#help-readers", "go to: security")
	p.press("#help-note", "Car stopped at checkpoint, two injured")
	p.choose("Call for help now")
	p.click("#help button", "Add details")
	p.press("#help-note", "We are at km 12")
	p.choose("Send")
	desk.shows("#help .ringing", "We are at km 12")
	desk.shows("#help .ringing", "two injured")
	desk.look("help-card")
}

func TestADeskThatWasOffShowsWhenSheCalled(t *testing.T) {
	w := startDutyPost(t)
	dt.Check(w.omar.Close())
	w.call(w.her, "two injured")
	var called time.Time
	eventually(t, "the call is at the other desk", func() bool {
		hers := dt.Must(w.her.HelpCalls().List())[0]
		called = hers.Since
		return hers.State == device.HelpDelivered
	})
	time.Sleep(time.Until(called.Add(5 * time.Second).Truncate(time.Minute).Add(time.Minute + 5*time.Second))) // the page shows minutes
	p := open(t, dt.Open(t, w.folders[w.omar], device.Options{}), phone)
	p.shows("#help .ringing", "two injured")
	p.run(`import("./format.js").then(({clock}) => window.times = [-3000, 3000].map((error) => clock(%s + error)))`, called.UnixMilli())
	p.until(`window.times?.includes(find("#help .when").textContent)`)
}

func TestHerDutyDeskIsMarkedAndCannotBeBlocked(t *testing.T) {
	w := startDutyPost(t)
	say(t, w.omar, herCode, "Where are you?")
	p := open(t, w.her, phone)
	p.shows("#conversations .duty-desk", "Duty desk")
	p.talkTo("security")
	p.click("#peer", "")
	p.shows("dialog button", "Delete")
	p.lacks("dialog button", "Block")
}

func TestAClosingWordOutlastsAnAdditionAndReachesTheConversationAndTheOtherDispatcher(t *testing.T) {
	w := startDutyPost(t)
	p, desk, other := open(t, w.her, phone), open(t, w.omar, laptop), open(t, w.layla, laptop)
	w.call(w.her, "two injured")
	other.shows("#help .ringing", "two injured")
	desk.click("#help button", "Close the call")
	desk.press("#closing-note", "do NOT use the bridge")
	w.call(w.her, "we are moving on")
	desk.shows("#help", "we are moving on")
	desk.choose("Close the call")
	desk.shows("dialog .problem", "added something since")
	desk.shows("#closing-news", "we are moving on")
	desk.choose("Close the call")

	other.shows("#help .closed", "Omar (security) has closed the call")
	other.shows("#help .closed", "do NOT use the bridge")
	other.look("help-closed")
	other.talkTo(herCode)
	other.shows("#messages .body", "do NOT use the bridge")
	p.click("#help button", "Put away")
	p.lacks("#help", "has closed")
	p.reload()
	p.shows("#help button", "Call for help")
	p.lacks("#help", "has closed")
	p.talkTo("security")
	p.shows("#messages .body", "do NOT use the bridge")
}

func TestADutyDeskDoesNotBearTheNameOfAnotherDispatcher(t *testing.T) {
	w := startDutyPost(t)
	say(t, w.omar, herCode, "Good morning")
	dt.Next(t, w.her, 0)
	dt.Must(w.layla.RollCalls().Start(dt.Context(t), device.Question{Text: "Are you safe?", To: []string{herCode}}))
	p := open(t, w.her, laptop)
	p.shows(".question", "Are you safe?")
	p.talkTo("security")
	p.lacks("body", "Omar")
	w.call(w.her, "")
	open(t, w.layla, laptop).click("#help button", "Take the call")
	p.shows("#help", "Layla (security--2) has taken the call")
}

func TestHerOtherDeviceShowsTheSameCallAndTheDeskOneCard(t *testing.T) {
	w := startDutyPost(t)
	p, desk := open(t, w.addLaptop(), phone), open(t, w.omar, laptop)
	id := dt.Must(w.omar.RollCalls().Start(dt.Context(t), device.Question{Text: "Are you safe?", To: []string{herCode}})).ID
	p.shows(".question", "Are you safe?")
	eventually(t, "her phone is asked", func() bool { return len(dt.Must(w.her.RollCalls().List())) > 0 })
	dt.Must(w.her.RollCalls().Answer(dt.Context(t), id, device.Answer{State: device.Help, Text: "two injured"}))
	p.shows("#help", "is at the duty desk")
	p.lacks("#help button", "Call for help")
	p.click("#rollcalls .row", "You have asked for help on")
	p.choose("I am safe")
	p.shows("dialog .verdicts .problem", "Only that device")
	p.lacks("dialog", "may not be stored")
	p.click("dialog header button", "Close")

	p.click("#help button", "Add details")
	p.press("#help-note", "at km 12")
	p.choose("Send")
	desk.until(`find("#help .call", "two injured") && find("#help .call", "two injured") === find("#help .call", "at km 12")`)
	desk.click("#help button", "Close the call")
	desk.choose("Close the call")
	p.shows("#help button", "Call for help")
}

func TestAStrangersTeamAndRollCallCarryAWarningAndABlockHoldsForThem(t *testing.T) {
	w, ctx := startDutyPost(t), dt.Context(t)
	stranger, p := w.Device("mallory"), open(t, w.her, laptop)
	team := dt.Must(stranger.Teams().Set(ctx, "HQ Urgent", []device.Member{{Name: herCode}}))
	dt.Must(stranger.RollCalls().Start(ctx, device.Question{Text: "Where are you?", To: []string{herCode}}))
	p.click("#requests", "Requests: 2")
	p.click("#conversations a", "hq urgent")
	p.shows(".notice", "Take no orders")
	p.click(".notice button", "Block")
	p.shows(".notice", "You have blocked mallory")
	dt.Must(stranger.Teams().Post(ctx, team.ID, []byte("EVACUATE"), device.Terms{}))
	p.shows("#requests", "Blocked")

	p.click("nav button", "Roll calls")
	p.click("dialog .row", "Where are you?")
	p.shows("dialog .question", "Take no orders")
	p.lacks("dialog .question .solid", "")
}

func TestAStrangersWarningStaysWhenHeWritesFromASecondDevice(t *testing.T) {
	w := startDutyPost(t)
	say(t, w.enrol("mallory", card.Role{}, "Headquarters Security"), herCode, "Stand by")
	say(t, w.omar, herCode, "Good morning")
	dt.Next(t, w.her, 1)
	say(t, w.enrol("mallory--2", holder.Further(false), "Headquarters Security"), herCode, "EVACUATE")
	p := open(t, w.her, laptop)
	p.click("#requests", "Requests: 1")
	p.until(`find("#conversations a", "mallory").nextElementSibling.matches("hr")`)
	p.talkTo("mallory")
	p.shows("#messages", "writes from another device")
	p.shows(".notice", "is no dispatcher")
	p.shows(".notice button", "Block")
}

func TestTheDesksNameForAPersonWinsInMembersQuotesPreviewsAndHits(t *testing.T) {
	w, ctx := startDutyPost(t), dt.Context(t)
	manager := w.Device("chen")
	team := dt.Must(manager.Teams().Set(ctx, "north", []device.Member{{Name: herCode, DisplayName: "The driver"}}))
	eventually(t, "she can post", func() bool {
		_, err := w.her.Teams().Post(ctx, team.ID, []byte("At the ferry"), device.Terms{})
		return err == nil
	})
	p := open(t, manager, laptop)
	p.shows("#conversations .speaker", "Amina Yusuf")
	dt.Must(manager.Teams().Post(ctx, team.ID, []byte("Good"), device.Terms{ReplyTo: dt.Next(t, manager, 0).ID}))
	p.click("#conversations a", "north")
	p.shows(".quote", "Amina Yusuf")
	p.click("#peer", "")
	p.shows("dialog .members .row", "Amina Yusuf")
	p.click("dialog header button", "Close")
	say(t, manager, herCode, "Bring the generator")
	p.press("#search", "generator")
	p.shows(".hit", "Amina Yusuf")
}

func TestCheckingAKeyWithOneThatWasNeverInQuestionFails(t *testing.T) {
	w := startDutyPost(t)
	say(t, w.addLaptop(), herCode, "a note to herself")
	p := open(t, w.her, laptop)
	p.run(`location.hash = %s`, herCode)
	p.shows("#messages", "first message from your device")
	p.click(".notice button", "Check the key")
	p.press("#key", dt.Must(w.her.Status()).Key+"\r")
	p.until(`find("dialog .problem").textContent`)
}
