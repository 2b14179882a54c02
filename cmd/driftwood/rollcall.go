package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

type rollCallCommand struct {
	Start  rollCallStart  `cmd:"" help:"Ask a team or a list whether they are safe, and print the roll call's id."`
	List   rollCallList   `cmd:"" help:"Print the roll calls that you started, and those that you were asked in."`
	Answer rollCallAnswer `cmd:"" help:"Tell the caller that you are safe, or the caller and your duty desk that you need help."`
	Show   rollCallShow   `cmd:"" help:"Print a row for each person, with those who need help first."`
	Remind rollCallRemind `cmd:"" help:"Ask again those who have not answered, and anyone who has joined its team."`
	Report rollCallReport `cmd:"" help:"Record that someone is safe by another's word, such as over the radio."`
	Close  rollCallClose  `cmd:"" help:"Tell everyone that the roll call is over."`
	Delete rollCallDelete `cmd:"" help:"Erase a roll call and its table from this device."`
}

// namedRollCall is the argument of each command about one.
type namedRollCall struct {
	ID string `arg:"" help:"The roll call's id, or its first four or more digits."`
}

// Validate is called once the command line is read.
func (n namedRollCall) Validate() error {
	if strings.Trim(n.ID, ". \t\r\n") == "" {
		return errors.New("give the roll call's id, which 'driftwood rollcall list' prints")
	}
	return nil
}

func (n namedRollCall) path() string { return "/v1/rollcalls/" + url.PathEscape(n.ID) }

// rollCallChange is the flags of the commands that send.
type rollCallChange struct {
	folder
	format
	Wait    string        `enum:"queued,saved,delivered" default:"saved" help:"Return once every message is queued, saved or delivered."`
	Timeout time.Duration `default:"1m" help:"Stop waiting after this long, with exit status 4. The messages stay in the outbox."`

	catchUp   bool // the wait also takes in the answers that are at the relays
	callsDesk bool // the change also calls the duty desk
	stored    localapi.RollCall
}

// change makes a call, prints the roll call, and waits for its messages. A call that has answered is not repeated.
// One that has not is, if the folder's holder changes, so each has a key.
func (c *rollCallChange) change(ctx context.Context, what, path string, body []byte, shown func(localapi.RollCall) string) error {
	ctx, deadline := cli.UntilStopped(ctx), time.Now().Add(c.Timeout)
	defer remarkIfSlow("Waiting until %s is %s, for up to %v.", what, c.Wait, c.Timeout)()
	var waited localapi.RollCall
	key := rand.Text()
	err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
		if c.stored.ID == "" {
			c.stored, err = client.ChangeRollCall(ctx, path, key, body)
			if err != nil {
				return err
			}
			if err := c.printRollCall(os.Stdout, c.stored, shown); err != nil {
				return err
			}
		}
		wait := url.Values{"wait": {c.Wait}, "timeout": {time.Until(deadline).String()}}
		if c.catchUp {
			wait.Set("catch_up", "true")
		}
		waited, err = localapi.One[localapi.RollCall](ctx, client, http.MethodGet, namedRollCall{c.stored.ID}.path()+"?"+wait.Encode(), nil)
		if err == nil {
			c.stored = waited // the phones may have told of more people meanwhile
		}
		if err == nil && waited.Code == "" && c.callsDesk && c.Wait != "queued" {
			return awaitOwnCall(ctx, client, deadline)
		}
		return err
	})
	switch code := localapi.CodeOf(err); {
	case code == localapi.CodeCancelled, code == localapi.CodeAbandoned:
		return err
	case errors.Is(err, errDeskNotCalled):
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s is %s, but %w", what, c.Wait, err))
	case err != nil && c.stored.ID != "" && ctx.Err() != nil:
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s is stored, and you have stopped the wait. %s", what, goesOn))
	case err != nil && c.stored.ID != "":
		return unwaited(what+" is stored", err)
	case code == localapi.CodeExpired:
		return cli.WithStatus(cli.Expired, fmt.Errorf("%s is not stored: %w", what, err))
	case code == localapi.CodeStopped, code == localapi.CodeUnwritten, err != nil && ctx.Err() != nil:
		return cli.WithStatus(cli.Unknown, fmt.Errorf("%s may be stored, which 'driftwood rollcall list' shows: %v", what, err))
	case waited.Code == localapi.CodeTimeout && waited.Revoked:
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s is stored, but %s", what, callerRevoked))
	case waited.Code == localapi.CodeTimeout && !waited.Mine && waited.Hindrance != "":
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s is stored, but %s", what, heldBack[waited.Hindrance]))
	case waited.Code == localapi.CodeTimeout:
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("%s is stored, but not %s yet. %s", what, c.Wait, goesOn))
	}
	return err
}

const goesOn = "It goes on whenever the device is connected, as with 'driftwood run'"

// audience is the flags that say whom to ask.
type audience struct {
	Team   string `xor:"to" placeholder:"TEAM" help:"Ask every other member of this team."`
	ToFile string `xor:"to" type:"path" placeholder:"FILE" help:"Ask every name in this file, which is read as by 'driftwood send'."`
}

func (a audience) read() (localapi.Audience, error) {
	if a.ToFile == "" {
		return localapi.Audience{Team: a.Team}, nil
	}
	names, err := readRecipients(a.ToFile)
	if err != nil {
		return localapi.Audience{}, fmt.Errorf("nothing was sent: %w", err)
	}
	return localapi.Audience{To: slices.Collect(maps.Keys(names))}, nil
}

// optionalText never reads standard input, since someone who needs help must not be left at a prompt.
func optionalText(words []string) ([]byte, error) {
	if len(words) == 0 {
		return nil, nil
	}
	return readBody(words)
}

type rollCallStart struct {
	rollCallChange
	audience
	NotSafeIn string         `xor:"to" placeholder:"ID" help:"Ask everyone who is not safe in this earlier roll call, which may be another dispatcher's."`
	Question  []string       `arg:"" help:"The question, in quotes."`
	ValidFor  *time.Duration `placeholder:"DURATION" help:"End the roll call after this long, such as 6h. A phone that gets it later says that it has expired."`
	ID        string         `placeholder:"KEY" help:"Makes a repeated call start nothing new."`
}

func (rollCallStart) Help() string {
	return cli.Example(`driftwood rollcall start --team north "Flooding. Are you safe?"`, `driftwood rollcall start --to-file staff.txt --valid-for 6h "Are you safe?"`)
}

func (c *rollCallStart) Run(ctx context.Context) error {
	if c.audience == (audience{}) && c.NotSafeIn == "" {
		return cli.Usagef("say whom to ask, with --team, --to-file or --not-safe-in")
	}
	query := url.Values{"id": {cmp.Or(c.ID, rand.Text())}}
	if c.ValidFor != nil && *c.ValidFor < time.Second {
		return cli.Usagef("--valid-for must be a second or more")
	} else if c.ValidFor != nil {
		query.Set("valid_for", c.ValidFor.String())
	}
	question, err := readBody(c.Question)
	if err != nil {
		return err
	}
	asked, err := c.read()
	if err != nil {
		return err
	}
	asked.NotSafeIn = c.NotSafeIn
	body, err := json.Marshal(localapi.Question{Text: string(question), Audience: asked})
	if err != nil {
		return err
	}
	if c.NotSafeIn != "" {
		if err := c.takeInAnswers(ctx); err != nil {
			return err
		}
	}
	err = c.change(ctx, "the roll call", "/v1/rollcalls?"+query.Encode(), body, func(r localapi.RollCall) string { return r.ID })
	if c.stored.NoAlarm {
		cli.Remarkf("Warning: %s.", noAlarm)
	}
	return c.reportStuck(ctx, "question", asked.To, err)
}

// takeInAnswers comes before a list is drawn from a table, in which someone may be safe whose call for help waits at the relays.
func (c *rollCallStart) takeInAnswers(ctx context.Context) error {
	const longest = 10 * time.Second // the question is urgent too
	behind := true
	if c.Wait != "queued" {
		err := c.use(ctx, share.Network, func(client *localapi.Client) (err error) {
			behind, err = catchUp(ctx, client, min(c.Timeout, longest))
			return err
		})
		if err != nil {
			return err
		}
	}
	if behind {
		cli.Remarkf("Newer answers may wait at the relays. Keep 'driftwood run' going, and look at 'driftwood rollcall show %s' too.", c.NotSafeIn)
	}
	return nil
}

// catchUp has the device take in the texts that wait at its relays, and reports whether some may be left.
func catchUp(ctx context.Context, client *localapi.Client, within time.Duration) (behind bool, err error) {
	query := url.Values{"catch_up": {"true"}, "timeout": {within.String()}}
	status, err := localapi.One[localapi.Status](ctx, client, http.MethodGet, "/v1/status?"+query.Encode(), nil)
	return status.Behind, err
}

// reportStuck follows a caller's change, and names those who were not waited for, even if the wait has failed. As with a
// post, they fail the command only if its own list has them, or if they are everyone.
func (c *rollCallChange) reportStuck(ctx context.Context, what string, listed []string, waited error) error {
	if c.stored.ID == "" || isWiped(waited) {
		return waited
	}
	var people []localapi.Person
	err := c.use(ctx, share.Disk, func(client *localapi.Client) (err error) {
		people, err = getAll[localapi.Person](ctx, client, namedRollCall{c.stored.ID}.path()+"/people?state=help,not_reached,revoked,reported_safe")
		return err
	})
	if err != nil {
		err = unwaited("the "+what+" is stored", err)
		return cmp.Or(waited, err)
	}
	slices.Sort(listed)
	stuck, fails := slices.DeleteFunc(people, func(p localapi.Person) bool { return p.Reason == "" && !p.Revoked }), false
	for _, p := range stuck {
		cli.Remarkf("The %s for %s waits: %s", what, p.Name, text.Safe(cmp.Or(p.Reason, "that device has been revoked")))
		_, isListed := slices.BinarySearch(listed, p.Name)
		fails = fails || isListed || len(stuck) == c.stored.Asked
	}
	if waited == nil && fails && c.Wait != "queued" {
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("the %s is stored, but %d of the %d cannot get it yet", what, len(stuck), c.stored.Asked))
	}
	return waited
}

// reportUntold fails a command that leaves a roll call closed for only some of its people.
func (c *rollCallChange) reportUntold(waited error) error {
	switch r := c.stored; {
	case r.State != "closed" || (waited != nil && r.Code != localapi.CodeTimeout):
	case r.Counts.Unknown > 0:
		return cli.WithStatus(cli.TimedOut, errors.Join(waited, fmt.Errorf("the roll call is closed, but %d who are unknown may not be told. To tell them, %s", r.Counts.Unknown, giveTheList)))
	case r.Uncounted:
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("the roll call is closed, but some may not be told: %s. %s", uncounted, goesOn))
	}
	return waited
}

type rollCallAnswer struct {
	rollCallChange
	namedRollCall
	Answer   string   `arg:"" name:"safe-or-help" help:"The word safe, or the word help."`
	Text     []string `arg:"" optional:"" help:"What the caller should know, in quotes."`
	Location string   `placeholder:"LAT,LON" help:"Where you are, as for 'driftwood send'."`
}

func (rollCallAnswer) Help() string {
	return cli.Example("driftwood rollcall answer 5c0f9e21d7b3a648 safe", `driftwood rollcall answer 5c0f help "two injured" --location 33.5138,36.2765`)
}

func (c *rollCallAnswer) Run(ctx context.Context) error {
	state := strings.ToLower(c.Answer)
	if state != "safe" && state != "help" {
		return cli.Usagef("the answer is safe or help, and any text comes after that")
	}
	query := url.Values{"state": {state}}
	if c.Location != "" {
		if _, err := localapi.ParseLocation(c.Location); err != nil {
			return cli.Usagef("--location: %v", err)
		}
		query.Set("location", c.Location)
	}
	body, err := optionalText(c.Text)
	if err != nil {
		return err
	}
	c.callsDesk = state == "help"
	return c.change(ctx, "your answer", c.namedRollCall.path()+"/answer?"+query.Encode(), body, func(r localapi.RollCall) string {
		r.Delivery = "" // the exit status will say
		return shownRollCall(r)
	})
}

type rollCallRemind struct {
	rollCallChange
	namedRollCall
	audience
	Question string `placeholder:"TEXT" help:"All of the question, if this device has recovered only its start, or shows it as unconfirmed."`
}

func (rollCallRemind) Help() string {
	return "With --team or --to-file, it also asks those of them who have no row yet.\n\n" + cli.Example("driftwood rollcall remind 5c0f9e21d7b3a648")
}

func (c *rollCallRemind) Run(ctx context.Context) error {
	more, err := c.read()
	if err != nil {
		return err
	}
	body, err := json.Marshal(localapi.Question{Text: c.Question, Audience: more})
	if err != nil {
		return err
	}
	err = c.change(ctx, "the reminder", c.namedRollCall.path()+"/remind", body, shownRollCall)
	err = c.reportUntold(c.reportStuck(ctx, "question", more.To, err))
	if left := c.stored.NotAsked; err == nil && len(left) > 0 {
		return cli.WithStatus(cli.TimedOut, fmt.Errorf("the reminder is stored, but these members were not asked: %s. Remind with --team %s, which says why if it cannot ask them",
			text.Safe(strings.Join(left, ", ")), text.Safe(c.stored.Team)))
	}
	return err
}

type rollCallClose struct {
	rollCallChange
	namedRollCall
	Text []string `arg:"" optional:"" help:"What everyone should know, in quotes."`
	Yes  bool     `help:"Do not ask, even at a terminal while someone needs help or has not been reached, or answers may be missing."`
}

func (rollCallClose) Help() string {
	return cli.Example(`driftwood rollcall close 5c0f9e21d7b3a648 "Stand down"`)
}

func (c *rollCallClose) Run(ctx context.Context) error {
	body, err := optionalText(c.Text)
	if err != nil {
		return err
	}
	if !c.Yes && cli.Attended() {
		if err := c.confirm(ctx); err != nil {
			return err
		}
	}
	c.catchUp = c.Wait != "queued"
	err = c.change(ctx, "the end of the roll call", c.namedRollCall.path()+"/close", body, shownRollCall)
	if n := c.stored.Counts; n != nil && n.Help > 0 { // a call may have waited at the relays until this command connected
		cli.Remarkf("Still in need of HELP: %d. 'driftwood rollcall show %s' lists them.", n.Help, c.stored.ID)
	}
	if c.stored.ID != "" && (c.stored.Behind || !c.catchUp) {
		cli.Remarkf("A call for help may still wait at the relays. Keep 'driftwood run' going, and look at 'driftwood rollcall show %s'.", c.stored.ID)
	}
	return c.reportUntold(c.reportStuck(ctx, "stand-down", nil, err))
}

// confirm asks before a close that leaves anyone behind or goes by an old table, and again if someone has called for help meanwhile.
func (c *rollCallClose) confirm(ctx context.Context) error {
	for accepted := -1; ; {
		status, err := callOnce[localapi.Status](ctx, &c.folder, http.MethodGet, "/v1/status", nil)
		if err != nil {
			return err
		}
		status.CatchingUp = false // that is waited for
		path, behind := c.namedRollCall.path(), whyBehind(status)
		if behind == "" {
			path += "?catch_up=true&timeout=10s"
		}
		r, err := callOnce[localapi.RollCall](ctx, &c.folder, http.MethodGet, path, nil)
		if err != nil || !r.Mine || r.State == "closed" {
			return err
		}
		if r.Behind {
			behind = "this device's relays may have more mail for it"
		}
		unreached := r.Counts.NotReached + r.Counts.Revoked + r.Counts.Unknown + len(r.NotAsked)
		if r.Alerts == accepted || (r.Counts.Help+unreached == 0 && !r.Uncounted && behind == "") {
			return nil
		}
		cli.Remarkf("%s", shownRollCall(r))
		if behind != "" {
			cli.Remarkf("There may be newer answers: %s.", behind)
		}
		if err := cli.Confirm(fmt.Sprintf("Need help: %d. Not reached: %d. Tell everyone that it is over all the same?", r.Counts.Help, unreached)); err != nil {
			return err
		}
		accepted = r.Alerts
	}
}

type rollCallDelete struct {
	folder
	namedRollCall
	DespiteHelp bool `help:"Erase it even if someone in its table still needs help."`
}

func (rollCallDelete) Help() string { return cli.Example("driftwood rollcall delete 5c0f9e21d7b3a648") }

func (c *rollCallDelete) Run(ctx context.Context) error {
	path, found := c.namedRollCall.path(), false
	err := c.use(ctx, share.Disk, func(client *localapi.Client) error {
		if _, err := localapi.One[localapi.RollCall](ctx, client, http.MethodGet, path, nil); err != nil {
			return err
		}
		found = true
		return client.Stream(ctx, http.MethodDelete, fmt.Sprint(path, "?despite_help=", c.DespiteHelp), nil, nil)
	})
	switch code := localapi.CodeOf(err); {
	case code == localapi.CodeNoRollCall && found: // the folder's holder changed just as it was deleted
		return nil
	case code == localapi.CodeNeedsHelp:
		return fmt.Errorf("%w. 'driftwood rollcall show' lists them, and --despite-help erases the table all the same", err)
	}
	return err
}
