package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
	"tideline.example/driftwood/internal/protocol/address"
)

const helpPoll = 200 * time.Millisecond

type sosCommand struct {
	folder
	format
	Text     []string      `arg:"" optional:"" help:"What has happened, in quotes."`
	Location string        `placeholder:"LAT,LON" help:"Where you are, as for 'driftwood send'."`
	Wait     string        `default:"taken" enum:"saved,delivered,taken" help:"Wait until the call is saved, delivered, or taken by a dispatcher."`
	Timeout  time.Duration `default:"10m" help:"Stop waiting after this long, with exit status 4. The call stands."`
}

func (sosCommand) Help() string {
	return "While your call is open, a text or a location adds to it. With neither, it rings everywhere again. " +
		"It also goes to each dispatcher, and each manager of yours, whose roll call is open, unless you have blocked that person.\n\n" +
		cli.Example("driftwood sos", `driftwood sos "two injured" --location 33.5138,36.2765`)
}

func (c *sosCommand) Run(ctx context.Context) error {
	query, words := url.Values{}, strings.Join(c.Text, " ")
	if _, err := localapi.ParseLocation(c.Location); err == nil {
		query.Set("location", c.Location)
	} else if c.Location != "" { // nothing may hold back a call for help
		cli.Remarkf("--location: %v. It goes as words.", err)
		words = strings.TrimSpace(words + "\n" + c.Location)
	}
	var last localapi.HelpCall
	var untold []string
	order, deadline := []string{"not_sent", "saved", "delivered", "taken", "closed"}, time.Now().Add(c.Timeout)
	isFarEnough := func() bool { return slices.Index(order, last.State) >= slices.Index(order, c.Wait) }
	hasNoDuty := func() bool { return last.Hindrance == string(device.HelpNoDuty) }
	ctx = cli.UntilStopped(ctx)
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if last.ID == "" {
			if last, err = localapi.One[localapi.HelpCall](ctx, client, http.MethodPost, "/v1/help?"+query.Encode(), []byte(words)); err != nil {
				return err
			}
			c.remark(last)
			remarkOnHearers(ctx, client)
		}
		for !isFarEnough() && !hasNoDuty() && time.Now().Before(deadline) && err == nil {
			time.Sleep(helpPoll)
			err = localapi.Each(ctx, client, http.MethodGet, "/v1/help", nil, func(now localapi.HelpCall) error {
				if now.Device == last.Device {
					if describeHelpState(now) != describeHelpState(last) {
						c.remark(now)
					}
					last = now
				}
				return nil
			})
		}
		if err == nil && isFarEnough() {
			untold, err = awaitHelpAnswers(ctx, client, min(time.Until(deadline), answersPatience))
		}
		return err
	})
	if err != nil && last.ID != "" {
		return unwaited("the call for help is stored", err)
	} else if err != nil {
		return err
	}
	if hasNoDuty() {
		return fmt.Errorf("%w: USE THE RADIO, and ask your operator for one. The call is stored, and leaves then", device.ErrNoDuty)
	}
	switch err := c.printCall(last); {
	case err != nil || isFarEnough() && untold == nil:
		return err
	case isFarEnough():
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("the call is %s, but its 'help' in the roll call of %s is not saved yet. %s", last.State, strings.Join(untold, " and "), goesOn))
	}
	return cli.WithStatus(cli.TimedOut, errors.New("no dispatcher has taken the call: use the radio too. It goes on whenever the device is connected, as with 'driftwood run'"))
}

// remarkOnHearers names those who get her words beside her duty addresses. A failure must not end the wait for a dispatcher.
func remarkOnHearers(ctx context.Context, client *localapi.Client) {
	calls, _ := getAll[localapi.RollCall](ctx, client, "/v1/rollcalls")
	for _, r := range calls {
		if r.HearsHelp {
			cli.Remarkf("It also goes to %s, whose roll call %.4s is open.", r.Caller, r.ID)
		}
	}
}

// answersPatience bounds the wait for the roll calls, once the call itself has come far enough.
const answersPatience = 30 * time.Second

// awaitHelpAnswers waits until the answers "help" that a call gives are saved. It returns the callers of those that are not.
func awaitHelpAnswers(ctx context.Context, client *localapi.Client, patience time.Duration) (untold []string, err error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(helpPoll) {
		untold = nil
		err = localapi.Each(ctx, client, http.MethodGet, "/v1/rollcalls", nil, func(r localapi.RollCall) error {
			if n := len(r.Answers); !r.Mine && !r.Revoked && (r.HelpDue || n > 0 && r.Answers[n-1].State == "help" && r.Delivery == device.Queued.String()) {
				untold = append(untold, r.Caller)
			}
			return nil
		})
		if err != nil || untold == nil || time.Now().After(deadline) {
			return untold, err
		}
	}
}

var errDeskNotCalled = errors.New("your call to the duty desk has not left: use the radio too. " + goesOn)

// awaitOwnCall waits until this device's open call for help, if it has one, is saved for a dispatcher.
func awaitOwnCall(ctx context.Context, client *localapi.Client, deadline time.Time) error {
	status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
	for ; err == nil; time.Sleep(helpPoll) {
		var unsent *localapi.HelpCall
		err = localapi.Each(ctx, client, http.MethodGet, "/v1/help", nil, func(call localapi.HelpCall) error {
			if call.Device == status.Name && call.State == device.HelpNotSent.String() {
				unsent = &call
			}
			return nil
		})
		if err != nil || unsent == nil {
			break
		}
		if unsent.Hindrance != "" || time.Now().After(deadline) {
			return errDeskNotCalled
		}
	}
	return err
}

func (c *sosCommand) remark(call localapi.HelpCall) {
	if call.Hindrance != string(device.HelpNoDuty) && (!c.JSON && call.By == "" || call.Hindrance != "") {
		cli.Remarkf("%s.", describeHelpState(call))
	}
}

type callsCommand struct {
	List  callsList  `cmd:"" default:"withargs" help:"Print the open calls, with those that ring first."`
	Take  callsTake  `cmd:"" help:"Tell the caller and the other dispatchers that you attend to a call."`
	Close callsClose `cmd:"" help:"End a call."`
}

func (callsCommand) Help() string { return cli.Example("driftwood calls --follow") }

type callsList struct {
	folder
	format
	All    bool `help:"Also print those that were closed in the last day."`
	Follow bool `help:"Stay connected, and print each call again when it changes or begins to ring."`
}

func (callsList) Help() string { return cli.Example("driftwood calls list --follow --json") }

func (c *callsList) Run(ctx context.Context) error {
	need, printed := share.Disk, make(map[string]localapi.HelpCall)
	if c.Follow {
		need = share.Network
	}
	err := c.use(ctx, need, func(client *localapi.Client) error {
		for {
			err := localapi.Each(ctx, client, http.MethodGet, "/v1/help", nil, func(call localapi.HelpCall) error {
				before, known := printed[call.Device]
				if printed[call.Device] = call; reflect.DeepEqual(before, call) || (!known && !c.All && call.State == "closed") {
					return nil
				}
				return c.printCall(call)
			})
			if err != nil {
				return err
			}
			if !c.Follow {
				s, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status", nil)
				if err == nil && len(s.Connected) == 0 {
					cli.Remarkf("This device is not connected, so there may be news. Give --follow, or keep 'driftwood run' going.")
				} else if err == nil && whyBehind(s) != "" {
					cli.Remarkf("There may be newer calls: %s.", whyBehind(s))
				}
				return err
			}
			time.Sleep(helpPoll)
		}
	})
	if c.Follow && ctx.Err() != nil {
		return nil
	}
	return err
}

type callsAnswer struct {
	folder
	format
	ID      string        `arg:"" help:"The call's id, or its start."`
	Text    []string      `arg:"" optional:"" help:"What the caller should know, in quotes."`
	Timeout time.Duration `default:"1m" help:"Stop waiting for the word to be saved after this long, with exit status 4. It stays in the outbox."`
}

type callsTake struct{ callsAnswer }

func (callsTake) Help() string {
	return cli.Example(`driftwood calls take 5c0f "Omar here. A car is on its way."`)
}

func (c *callsTake) Run(ctx context.Context) error { return c.answer(cli.UntilStopped(ctx), "take") }

type callsClose struct{ callsAnswer }

func (callsClose) Help() string {
	return cli.Example(`driftwood calls close 5c0f "She is at the clinic"`)
}

func (c *callsClose) Run(ctx context.Context) error { return c.answer(cli.UntilStopped(ctx), "close") }

func (c *callsAnswer) answer(ctx context.Context, verb string) error {
	var call localapi.HelpCall
	var behind bool
	var unsaved []string
	deadline := time.Now().Add(c.Timeout)
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if call.ID == "" {
			path := "/v1/help/" + url.PathEscape(c.ID) + "/" + verb
			if call, err = localapi.One[localapi.HelpCall](ctx, client, http.MethodPost, path, []byte(strings.Join(c.Text, " "))); err != nil {
				return err
			}
		}
		if unsaved, err = awaitWord(ctx, client, call, deadline); err != nil {
			return err
		}
		if behind, err = catchUp(ctx, client, time.Until(deadline)); err != nil {
			return err
		}
		return localapi.Each(ctx, client, http.MethodGet, "/v1/help", nil, func(now localapi.HelpCall) error {
			if now.Device == call.Device {
				call = now
			}
			return nil
		})
	})
	if err != nil && call.ID != "" {
		return unwaited("your word is stored", err)
	} else if err != nil {
		return err
	}
	if behind {
		cli.Remarkf("She may have called again. Keep 'driftwood run' going, and look at 'driftwood calls'.")
	}
	switch err := c.printCall(call); {
	case err != nil:
		return err
	case verb == "close" && call.State != "closed":
		return errors.New("the call is OPEN, because she has called again: read that first")
	case unsaved != nil:
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("your word is stored, but is not saved yet for %s. %s", strings.Join(unsaved, ", "), goesOn))
	}
	return nil
}

// awaitWord waits until a dispatcher's word is saved for each working device that should hear it, and names those for which it is not.
func awaitWord(ctx context.Context, client *localapi.Client, call localapi.HelpCall, deadline time.Time) (unsaved []string, err error) {
	hears := func(name string) bool {
		of, _ := address.Split(name)
		return name == call.Device || of == call.From || slices.Contains(call.To, of)
	}
	for ; ; time.Sleep(helpPoll) {
		unsaved = nil
		err = localapi.Each(ctx, client, http.MethodGet, "/v1/outbox?state=queued", nil, func(o localapi.Outgoing) error {
			if o.TeamID == "" && (o.Automatic || o.To == call.From) && !o.NoDevice && hears(o.To) && !slices.Contains(unsaved, o.To) {
				unsaved = append(unsaved, o.To)
			}
			return nil
		})
		if err != nil || unsaved == nil || time.Now().After(deadline) {
			return unsaved, err
		}
	}
}

func (f format) printCall(c localapi.HelpCall) error {
	if f.JSON {
		return cli.JSON(os.Stdout, c)
	}
	line := fmt.Sprintf("%s  %s  %s", c.ID, c.Since.Local().Format(time.DateTime), c.From)
	if c.DeskName != "" {
		line += " [" + text.Safe(c.DeskName) + "]"
	}
	if c.Revoked {
		line += " (from a revoked device)"
	}
	line += "  " + describeHelpState(c)
	var updated, withheld string
	if c.Updated.Sub(c.Since) >= time.Minute {
		updated = "Last added to at " + c.Updated.Local().Format(time.DateTime)
	}
	if c.Withheld != nil && c.Mine {
		withheld = "It also rings at " + strings.Join(c.Withheld, " and ") + ", without your words or place. To send those there too, call again."
	} else if c.Withheld != nil {
		withheld = "She was given this address after she called, so it gets her words and place only once she calls again."
	}
	for _, detail := range []string{text.Safe(c.Text), geoLink(c.Location), updated, withheld} {
		if detail != "" {
			line += "\n    " + strings.ReplaceAll(strings.TrimSpace(detail), "\n", "\n    ")
		}
	}
	_, err := fmt.Println(line)
	return err
}

var helpHindrances = map[device.HelpHindrance]string{
	device.HelpNoDuty:       "NOT SENT: this device has no duty address. USE THE RADIO",
	device.HelpNoDispatcher: "NO DISPATCHER has a working device at your duty addresses. USE THE RADIO",
	device.HelpExpired:      "The roster has expired, so the call cannot leave until there is a new one. USE THE RADIO",
	device.HelpRevoked:      "This device is revoked, so it will hear no more of the call. USE THE RADIO",
}

func describeHelpState(c localapi.HelpCall) string {
	switch {
	case c.Hindrance != "":
		return helpHindrances[device.HelpHindrance(c.Hindrance)]
	case c.By != "":
		said := map[string]string{"taken": "Taken by ", "closed": "Closed by "}[c.State] + c.By
		if c.ByName != "" {
			said += " [" + text.Safe(c.ByName) + "]"
		}
		if c.Reply != "" {
			said += ": " + strings.ReplaceAll(text.Safe(c.Reply), "\n", " ")
		}
		return said
	case c.State == "closed":
		return "Ended"
	case c.Ringing:
		return "RINGING"
	case !c.Mine:
		return "Waiting for " + c.To[0] + " to take it"
	}
	return map[string]string{
		"not_sent": "NOT SENT yet", "saved": "Saved by the relays, and not taken yet", "delivered": "Delivered to a duty desk, and not taken yet",
	}[c.State]
}
