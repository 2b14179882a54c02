package e2e

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestPeopleGetAThousandMessagesOnAWebDeviceAndALaptopThroughABurn(t *testing.T) {
	need(t, "chromium")
	net, ctx := webtest.Start(t), t.Context()
	phone := webtest.Chromium(t).Tab().Join(net.Link("farah"))
	phone.Connected()
	folder, invitation := t.TempDir(), dt.Must(net.Operate(ctx, "add-device farah"))
	lines := strings.Fields(invitation)
	dt.Check(net.Join(ctx, folder, lines[len(lines)-1]))
	laptop, bilal := dt.Open(t, folder, device.Options{}), net.Colleague("bilal")
	phone.Shows("#banner", "A new device has your name")

	dt.Must(net.Enrol(ctx, "amina")) // the playground writes between these two during a burn
	net.Colleague("chen")
	var want []string
	burned := make(chan error, 1)
	for i := range 1000 {
		if want = append(want, fmt.Sprint("message ", i)); i == 300 {
			lead := webtest.Get[string](phone, `(await api("v1/status"))[0].connected[0]`)
			go func() { burned <- net.Burn(ctx, lead, io.Discard) }()
		} else if i == 900 {
			dt.Check(<-burned)
		}
		sent := dt.Must(bilal.Send(ctx, "farah", []byte(want[i]), ""))
		if i >= 300 {
			dt.Must(bilal.Wait(ctx, sent.Pos, device.Saved))
		}
	}
	phone.Until(`(await api("v1/status"))[0].inbox_pos >= 1000`)
	dt.Must(laptop.WaitStatus(ctx, func(s device.Status) bool { return s.InboxPos >= 1000 }))
	dt.Must(bilal.WaitStatus(ctx, func(s device.Status) bool { return s.Undelivered == 0 }))
	var atLaptop []string
	for _, m := range dt.Must(laptop.Inbox(0, 2000)) {
		atLaptop = append(atLaptop, string(m.Body))
	}
	if atPhone := phone.Inbox(); !slices.Equal(atPhone, want) || !slices.Equal(atLaptop, want) {
		t.Fatalf("the phone has %d messages and the laptop %d, and not each once and in order", len(atPhone), len(atLaptop))
	}

	dt.Must(laptop.Send(ctx, "chen", []byte("Written on the laptop"), ""))
	phone.TalkTo("chen")
	phone.Shows(".mine", "Sent from farah--2")

	call := dt.Must(bilal.RollCalls().Start(ctx, device.Question{Text: "Are you safe?", To: []string{"farah"}}))
	awaitRow := func(state device.PersonState) {
		t.Helper()
		dt.Must(bilal.WaitStatus(dt.Context(t), func(device.Status) bool {
			rows := dt.Must(bilal.RollCalls().People(call.ID, device.Selection{}))
			return len(rows) == 1 && rows[0].State == state
		}))
	}
	phone.Tap("#asking button", "I am safe")
	awaitRow(device.Safe)
	dt.Must(net.Operate(ctx, "revoke --only farah")) // whoever has taken it may have given that answer
	awaitRow(device.Reached)
	dt.Must(laptop.RollCalls().Answer(ctx, call.ID, device.Answer{State: device.Safe}))
	awaitRow(device.Safe)
}

func TestPeopleSeeQuestionsAndAnswersInTurnOnADeviceThatWasOff(t *testing.T) {
	need(t, "chromium")
	net, ctx := webtest.Start(t), t.Context()
	phone := webtest.Chromium(t).Tab().Join(net.Link("farah"))
	phone.Connected()
	folder, invitation := t.TempDir(), strings.Fields(dt.Must(net.Operate(ctx, "add-device farah")))
	dt.Check(net.Join(ctx, folder, invitation[len(invitation)-1]))
	laptop, bilal := dt.Open(t, folder, device.Options{}), net.Colleague("bilal")
	phone.Shows("#banner", "A new device has your name")
	site := webtest.Get[string](phone, "location.href")
	phone.Go("about:blank")

	var want []string
	say := func(from *device.Device, to, text string) {
		want = append(want, text)
		dt.Must(from.Wait(ctx, dt.Must(from.Send(ctx, to, []byte(text), "")).Pos, device.Delivered))
		time.Sleep(time.Second) // two devices know the relays' time only so well
	}
	for i := range 4 {
		say(laptop, "bilal", fmt.Sprint("Question ", i))
		say(bilal, "farah", fmt.Sprint("Answer ", i))
	}

	phone.Go(site)
	phone.Unlock().TalkTo("bilal")
	const texts = `[...document.querySelectorAll("#messages li[data-order]")].map((item) => item.textContent.match(/(Question|Answer) \d/)[0])`
	phone.Until(texts + ".length === 8")
	if shown := webtest.Get[[]string](phone, texts); !slices.Equal(shown, want) {
		t.Errorf("the page shows %q", shown)
	}
	phone.Until(`(await api("v1/conversations/bilal"))[0].unread === 0`)
}
