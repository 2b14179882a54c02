package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/localapi"
	"tideline.example/driftwood/internal/app/share"
	"tideline.example/driftwood/internal/platform/cli"
	"tideline.example/driftwood/internal/platform/text"
)

// page is the flags of a list that runs from the newest.
type page struct {
	Before uint64 `placeholder:"ORDER" help:"Print only what is older than the line that begins with this number."`
	Limit  uint64 `default:"50" help:"Print at most this many."`
}

func (p page) query() string { return fmt.Sprint("?before=", p.Before, "&limit=", p.Limit) }

// conversant is the arguments that choose a conversation.
type conversant struct {
	Team string `placeholder:"TEAM" help:"The conversation of this team, in place of a name."`
}

// id takes a name, or a team's id, from the front of words.
func (c conversant) id(ctx context.Context, f *folder, words []string) (id string, rest []string, err error) {
	if c.Team != "" {
		team, err := callOnce[localapi.Team](ctx, f, http.MethodGet, teamPath(c.Team), nil)
		return team.ID, words, err
	}
	if len(words) == 0 {
		return "", nil, cli.Usagef("give a name, or --team")
	}
	id, err = device.ConversationID(words[0])
	if err != nil {
		return "", nil, cli.Usagef("%v", err)
	}
	return id, words[1:], nil
}

func conversationPath(id string) string { return "/v1/conversations/" + url.PathEscape(id) }

type conversationsCommand struct {
	folder
	format
	page
}

func (conversationsCommand) Help() string { return cli.Example("driftwood conversations") }

func (c *conversationsCommand) Run(ctx context.Context) error {
	all, err := listAll[localapi.Conversation](ctx, &c.folder, "/v1/conversations"+c.query())
	out := bufio.NewWriter(os.Stdout)
	for _, found := range all {
		if c.JSON {
			cli.JSON(out, found)
			continue
		}
		line := withDisplayName(found.ID, found.DisplayName, found.DeskName)
		if found.Team != nil {
			line = text.Safe(found.ID)
		}
		if found.Request {
			line += "  [request]"
		}
		if found.Blocked {
			line, found.Last = line+"  [blocked]", nil
		}
		if found.Unread > 0 {
			line += fmt.Sprintf("  [%d unread]", found.Unread)
		}
		if found.Unsent > 0 {
			line += fmt.Sprintf("  [%d NOT SENT]", found.Unsent)
		}
		if found.Draft != nil {
			line += "  [draft]"
		}
		line += protectionMark(found.Protected)
		if found.Last != nil {
			const previewLetters = 60
			first, _, _ := strings.Cut(shownMessage(*found.Last), "\n")
			line += fmt.Sprintf("%s: %.*s", briefMark(found.Last.RollCall), previewLetters, first)
		}
		fmt.Fprintf(out, "%d  %s\n", found.Order, line)
	}
	return errors.Join(err, out.Flush())
}

type readCommand struct {
	folder
	format
	page
	conversant
	Name   []string `arg:"" optional:"" help:"A device's name, or a team's NAME@FOUNDER."`
	Unread bool     `name:"keep-unread" help:"Leave the read mark where it is."`
}

func (readCommand) Help() string {
	return cli.Example("driftwood read bilal", "driftwood read --team north")
}

func (c *readCommand) Run(ctx context.Context) error {
	id, rest, err := c.id(ctx, &c.folder, c.Name)
	if err != nil {
		return err
	}
	if len(rest) > 0 {
		return cli.Usagef("give one name, or --team")
	}
	messages, err := listAll[localapi.Message](ctx, &c.folder, conversationPath(id)+"/messages"+c.query())
	if err == nil {
		err = c.use(ctx, share.Disk, func(client *localapi.Client) error { reportDamage(ctx, client, 0); return nil })
	}
	if err == nil && len(messages) == 0 && !strings.Contains(id, "@") {
		if teams, _ := listAll[localapi.Team](ctx, &c.folder, "/v1/teams/"+url.PathEscape(id)); len(teams) > 0 {
			return cli.Usagef("there is no conversation with %s: for that team, use --team", id)
		}
	}
	if err != nil || len(messages) == 0 {
		return err
	}
	newest := messages[0].Order
	slices.Reverse(messages)
	if err := c.printMessages(messages); err != nil || c.Unread {
		return err
	}
	_, err = callOnce[struct{}](ctx, &c.folder, http.MethodPost, fmt.Sprint(conversationPath(id), "/read?through=", newest), nil)
	return err
}

type searchCommand struct {
	folder
	format
	page
	Words []string `arg:"" help:"Each must be in the text, whatever its case and accents."`
	With  string   `placeholder:"NAME" help:"Look only in the conversation with this name, or of this NAME@FOUNDER."`
}

func (searchCommand) Help() string { return cli.Example("driftwood search bridge closed") }

func (c *searchCommand) Run(ctx context.Context) error {
	path := "/v1/search" + c.query() + "&q=" + url.QueryEscape(strings.Join(c.Words, " ")) + idParameter("conversation", c.With)
	messages, err := listAll[localapi.Message](ctx, &c.folder, path)
	return errors.Join(err, c.printMessages(messages))
}

type draftCommand struct {
	folder
	conversant
	Words   []string `arg:"" optional:"" name:"name-and-text" help:"The name, then the text in quotes. An empty text erases the draft. Without a text, the draft is printed."`
	ReplyTo string   `placeholder:"ID" help:"The id of the message that it answers."`
}

func (draftCommand) Help() string {
	return cli.Example(`driftwood draft bilal "Needed at the clinic:"`, "driftwood draft bilal")
}

func (c *draftCommand) Run(ctx context.Context) error {
	id, texts, err := c.id(ctx, &c.folder, c.Words)
	if err != nil {
		return err
	}
	if len(texts) == 0 {
		found, err := callOnce[localapi.Conversation](ctx, &c.folder, http.MethodGet, conversationPath(id), nil)
		if found.Draft != nil {
			fmt.Println(safeLines(found.Draft.Text, "\n"))
		}
		return err
	}
	body, err := readBody(texts)
	if err != nil {
		return err
	}
	_, err = callOnce[struct{}](ctx, &c.folder, http.MethodPut, conversationPath(id)+"/draft?"+idParameter("reply_to", c.ReplyTo), body)
	return err
}

func (f format) printMessages(messages []localapi.Message) error {
	out := bufio.NewWriter(os.Stdout)
	for _, m := range messages {
		if f.JSON {
			cli.JSON(out, m)
		} else {
			printMessage(out, m)
		}
	}
	return out.Flush()
}

func printMessage(w io.Writer, m localapi.Message) {
	var heading string
	if in := m.Incoming; in != nil && in.To != "" {
		heading = fmt.Sprintf("%s  %s  (to %s, sent from %s)", in.ID, localTime(in.Sent), text.Safe(in.To), cmp.Or(in.Device, in.From))
	} else if in != nil {
		heading = fmt.Sprintf("%s  %s  %s", in.ID, localTime(in.Sent), shownSender(*in))
	} else {
		sent, state := m.Outgoing, m.Outgoing.State
		if m.Post != nil {
			state = fmt.Sprintf("%d of %d have it", m.Post.Delivered, m.Post.Recipients)
		}
		heading = fmt.Sprintf("%s  %s  (to %s, %s)", sent.ID, localTime(sent.Sent), text.Safe(m.Conversation), state)
	}
	fmt.Fprintf(w, "%d  %s: %s\n", m.Order, heading, shownMessage(m))
	if m.Quote != nil {
		first, _, _ := strings.Cut(m.Quote.Text, "\n")
		fmt.Fprintf(w, "    > %s%s: %s\n", text.Safe(m.Quote.From), briefMark(m.Quote.RollCall), text.Safe(first))
	}
}

func shownMessage(m localapi.Message) string {
	if in := m.Incoming; in != nil && m.Excerpt != "" {
		return shownContent(new(m.Excerpt+"…"), "", in.Content)
	} else if in != nil {
		return shownIncoming(*in)
	}
	sent := m.Outgoing
	if sent.Erased {
		return "(" + sent.Reason + ")"
	}
	if m.Excerpt != "" {
		return shownContent(new(m.Excerpt+"…"), "", sent.Content)
	}
	absent := fmt.Sprintf("(%d bytes: save them with 'driftwood outbox --body %d')", sent.Size, sent.Pos)
	return shownContent(sent.Text, absent, sent.Content) + shownMark(m.RollCall)
}

func shownIncoming(m localapi.Incoming) string {
	absent := fmt.Sprintf("(%d bytes that are not text: save them with --body %d)", m.Size, m.Pos)
	shown := shownContent(m.Text, cmp.Or(unreadableNotes[m.Unreadable], absent), m.Content)
	if r := m.RollCall; r.Kind == "question" && r.State == "open" {
		return shown + "\n    ! a roll call: driftwood rollcall answer " + r.ID + " safe (or help)"
	}
	return shown + shownMark(m.RollCall)
}

// shownContent indents further lines, so that none can pass for another sender's message.
func shownContent(body *string, absent string, c localapi.Content) string {
	shown := absent
	if body != nil {
		shown = safeLines(*body, "\n    | ")
	}
	if c.Location != nil {
		shown += "\n    @ " + geoLink(c.Location)
	}
	return shown + describeAttachments(c.Attachments)
}

func degrees(value float64) string {
	return strings.TrimSuffix(strings.TrimRight(fmt.Sprintf("%.7f", value), "0"), ".")
}

func safeLines(body, between string) string {
	lines := strings.Split(strings.TrimRight(strings.ReplaceAll(body, "\r\n", "\n"), "\n"), "\n")
	for i, line := range lines {
		lines[i] = text.Safe(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, between)
}

// shownSender gives a team's manager too, unless the user has accepted that team.
func shownSender(m localapi.Incoming) string {
	from := text.Safe(m.From)
	if m.TeamState == device.Accepted.String() {
		from = withDisplayName(m.From, m.DisplayName, m.DeskName) + " to " + text.Safe(m.Team)
	} else if m.Team != "" {
		from += " to " + text.Safe(m.TeamID) + " (team " + m.TeamState + ")"
	}
	if m.Unlisted {
		from += " (NOT ON THIS TEAM'S LIST)"
	}
	if m.KeyChanged {
		from += " (NEW KEY: this name has passed to another device, or has one more)"
	}
	if m.Late {
		from += " (late: sent before their messages above)"
	}
	if m.OrderUnknown {
		from += " (order unknown: it may be out of order with their other messages)"
	}
	if m.BeforeCall {
		from += " (older: written before their call for help)"
	}
	if m.MayRepeat {
		from += " (possible repeat: you may have had it before)"
	}
	return from + describeNearby(m)
}
