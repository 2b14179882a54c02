//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// send waits for each answer before the next call, so that send order is beyond doubt.
func (u *user) send(ctx context.Context, done int) {
	if u.device.is(hub) && done == 0 {
		u.setTeam(ctx, crewOf(u.name), u.crew(u.device)[1:])
	}
	for i, m := range u.messages(u.Seed, u.device) {
		if i < done {
			continue
		}
		if !sleep(ctx, time.Until(u.time(m.due))) || !u.sendOne(ctx, i+1, m) {
			return
		}
	}
}

func (u *user) sendOne(ctx context.Context, seq int, m message) bool {
	if m.team == shiftOf(u.name) && !u.setTeam(ctx, m.team, m.to) {
		return ctx.Err() == nil
	}
	text := body(u.Seed, u.name, seq, 0, m.size)
	call := record{Kind: sending, Who: u.name, Seq: seq, Sum: sum(text), Size: m.size, Team: m.team, Brief: m.expires}
	for i, size := range m.files {
		call.Files = append(call.Files, sum(body(u.Seed, u.name, seq, i+1, size)))
	}
	for _, call.Peer = range m.to {
		u.note(call)
	}
	answers := u.insist(ctx, seq, m, text)
	if answers == nil {
		return false
	}
	after, _ := u.api.one(ctx, "status", nil) // the send was decided under no later roster than this
	u.noteAnswers(record{Kind: answered, Seq: seq, Version: after.Version}, m, answers)
	u.note(record{Kind: called, Who: u.name, Seq: seq})
	switch {
	case slices.ContainsFunc(answers, func(l line) bool { return l.Code != "" }):
	case m.cancel:
		u.note(record{Kind: cancelled, Who: u.name, Seq: seq, State: "asked"})
		answer, _ := u.api.one(ctx, fmt.Sprintf("outbox/%d/cancel", answers[0].Pos), []byte{})
		u.note(record{Kind: cancelled, Who: u.name, Seq: seq, State: answer.State, Code: answer.Code})
	case seq%16 == 0 && !m.expires:
		u.noteAnswers(record{Kind: repeated, Seq: seq}, m, u.insist(ctx, seq, m, text))
		u.noteAnswers(record{Kind: misused, Seq: seq}, m, u.insist(ctx, seq, m, append(text, '!')))
	}
	return true
}

// noteAnswers takes a refusal of the whole call for one of each recipient.
func (u *user) noteAnswers(r record, m message, answers []line) {
	for _, a := range answers {
		peers := []string{a.To}
		if a.To == "" {
			peers = m.to
		}
		r.Who, r.ID, r.Pos, r.Code, r.Text = u.name, a.ID, a.Pos, a.Code, a.Problem
		for _, r.Peer = range peers {
			u.note(r)
		}
	}
}

// insist repeats a send until the daemon is there to answer it, and is nil if it never was. It takes a
// failure for no answer only if the kernel agrees that the disk was full.
func (u *user) insist(ctx context.Context, seq int, m message, text []byte) []line {
	for {
		answers, err := u.attempt(ctx, seq, m, text)
		if err == nil && len(answers) > 0 {
			switch last := answers[len(answers)-1]; {
			case slices.ContainsFunc(answers, unstored) && u.diskWasFull():
				u.note(record{Kind: noRoom, Who: u.name, Text: last.Problem})
				// The repeat must give the same answer for each recipient whose message was stored.
				u.noteAnswers(record{Kind: repeated, Seq: seq}, m, slices.DeleteFunc(answers, func(l line) bool { return l.Code != "" || l.ID == "" }))
			case !last.stopping() && last.Code != "no_draft":
				return answers
			}
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return nil
		}
	}
}

func unstored(l line) bool {
	return slices.Contains([]string{"unwritten", "no_room", "failed"}, l.Code)
}

func (u *user) attempt(ctx context.Context, seq int, m message, text []byte) ([]line, error) {
	terms := fmt.Sprintf("id=%s-%d&wait=queued", u.name, seq)
	if m.expires {
		terms += fmt.Sprint("&expires_in=", life)
	}
	var tokens []string
	for i, size := range m.files {
		draft, err := u.api.one(ctx, fmt.Sprintf("attachments?name=%s-%d.bin", marker, i), body(u.Seed, u.name, seq, i+1, size))
		if err != nil || draft.Code != "" {
			return []line{draft}, err
		}
		tokens = append(tokens, draft.Token)
	}
	if tokens != nil {
		terms += "&attach=" + strings.Join(tokens, ",")
	}
	switch {
	case m.team != "":
		return u.api.lines(ctx, "POST", "send?team="+m.team+"&"+terms, text)
	case len(m.to) == 1:
		return u.api.lines(ctx, "POST", "send?to="+m.to[0]+"&"+terms, text)
	}
	alert, _ := json.Marshal(map[string]any{"to": m.to, "body_base64": text})
	return u.api.lines(ctx, "POST", "alert?"+terms, alert)
}

// setTeam fails without trouble only under an expired roster.
func (u *user) setTeam(ctx context.Context, team string, names []string) bool {
	var members []map[string]string
	for _, name := range names {
		members = append(members, map[string]string{"name": name})
	}
	list, _ := json.Marshal(map[string]any{"members": members})
	for {
		answers, err := u.api.lines(ctx, "PUT", "teams/"+team, list)
		if err == nil && len(answers) == 1 && !answers[0].stopping() && !(answers[0].Code != "" && u.diskWasFull()) {
			if answers[0].Code != "" && answers[0].Code != "expired" {
				u.report(u.name, &answers[0])
			}
			return answers[0].Code == ""
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return false
		}
	}
}
