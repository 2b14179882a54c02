//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// A user works one folder through its local API, and writes down all that it says.
type user struct {
	*process
	api    *api
	device device
}

func (m *machine) playDevice(ctx context.Context, d device) {
	u := &user{device: d, api: newAPI(m.path(d.name, "local", "api.sock")),
		process: &process{machine: m, name: d.name, outages: m.deviceOutages(m.Seed, d)}}
	u.line = func() string { return "driftwood run " + d.folder() }
	u.mayEnd = d.is(wiped) && d.name == nameOf(d.name)
	if d.is(standby, imaged) {
		u.lastLook = u.listStopped
	}
	var answeredUpTo int
	var lastRead record
	for _, r := range m.earlier {
		if r.Who == d.name && r.Kind == called {
			answeredUpTo = r.Seq
		} else if r.Who == d.name && r.Kind == received {
			lastRead = r
		}
	}
	alive, kill := context.WithCancel(ctx)
	defer kill()
	working, stop := context.WithDeadline(alive, m.end())
	defer stop()
	if err := u.inherit(working); err != nil {
		u.report(d.name, err)
		return
	}
	together(func() {
		defer kill()
		u.keep(alive)
	}, func() {
		defer kill()
		together(
			func() { u.send(working, answeredUpTo) },
			func() { u.read(working, lastRead) },
			func() { u.followOutbox(working) },
			func() { u.backUp(working) },
			func() { u.watchStatus(working) })
		if alive.Err() == nil {
			last, cancel := context.WithTimeout(alive, 2*time.Minute)
			defer cancel()
			u.report(d.name, u.listAll(last))
		}
	})
	if !m.has(d.name, destroyed, "") {
		m.note(m.search(d.name))
	}
}

func (u *user) backUp(ctx context.Context) {
	if !u.device.is(standby) || u.name != nameOf(u.name) {
		return
	}
	for wait := time.Until(u.time(u.fateOf(u.Seed, u.device).copy)); !u.has(u.name, did, image) && sleep(ctx, wait); wait = 200 * time.Millisecond {
		if _, err := u.run(ctx, "driftwood backup %s --out %s.backup", u.device.folder(), u.name); err == nil {
			u.note(record{Kind: did, Who: u.name, Text: image})
		}
	}
}

// inherit returns once an heir's folder is there. The operator makes a new phone's.
func (u *user) inherit(ctx context.Context) error {
	name := nameOf(u.name)
	for name != u.name && !u.has(u.name, inherited, "") {
		if !sleep(ctx, max(50*time.Millisecond, time.Until(u.time(u.fateOf(u.Seed, u.device).heir)))) {
			return errors.New("it never got its folder")
		}
		if u.device.is(lost, wiped) || !u.has(name, destroyed, "") {
			continue
		}
		var err error
		if u.device.is(imaged) {
			err = u.copyFolder(name+".image", u.name)
		} else if err = os.RemoveAll(u.path(u.name)); err == nil {
			_, err = u.run(ctx, "driftwood restore %s.backup %s", name, u.device.folder())
		}
		if err != nil {
			return err
		}
		u.note(record{Kind: inherited, Who: u.name})
	}
	return nil
}

func (u *user) noteIncoming(kind string, l line) {
	u.note(record{Kind: kind, Who: u.name, Peer: l.From, Pos: l.Pos, ID: l.ID, Cursor: l.Cursor, Sum: sum(append(l.Binary, l.Body...)),
		Late: l.Late, NewKey: l.KeyChanged, Team: l.Team, Expires: l.Expires, Size: len(l.Attachments)})
}

// read follows the inbox as the manual tells a program to. A broken stream is a killed daemon.
func (u *user) read(ctx context.Context, last record) {
	for sleep(ctx, 100*time.Millisecond) {
		err := u.api.each(ctx, "inbox?follow&cursor="+last.Cursor, func(l line) {
			u.noteIncoming(received, l)
			last.Cursor = l.Cursor
			u.tidy(ctx, l)
		})
		if refused := new(line); errors.As(err, &refused) && refused.Code == "void_position" {
			u.report(u.name, err)
			return
		}
	}
}

// tidy deletes some of what has just come, and declines some attachments, both perhaps in mid-transfer.
func (u *user) tidy(ctx context.Context, l line) {
	kind, call := deleted, fmt.Sprint("inbox/", l.Pos)
	switch n := rand.New(dice(u.Seed, "tidy", l.ID)).IntN(100); {
	case !u.device.is(staff):
		return
	case n < 2 || n < 10 && len(l.Attachments) > 0:
	case n < 20 && len(l.Attachments) > 0:
		kind, call = declined, call+"/attachments/0"
	default:
		return
	}
	u.note(record{Kind: kind, Who: u.name, Pos: l.Pos, State: "asked"})
	if lines, err := u.api.lines(ctx, "DELETE", call, nil); err == nil && len(lines) == 0 {
		u.note(record{Kind: kind, Who: u.name, Pos: l.Pos, State: "done"})
		if kind == deleted {
			u.reread(ctx, l.Pos)
		}
	}
}

func (u *user) reread(ctx context.Context, pos int) {
	found := record{Kind: reread, Who: u.name, Pos: pos}
	for _, part := range []string{"body", "attachments/0"} {
		call := fmt.Sprintf("inbox/%d/%s", pos, part)
		data, err := u.api.raw(ctx, "GET", call, nil)
		if err != nil {
			return
		}
		if bytes.HasPrefix(data, []byte(marker)) {
			found.Text = call
		}
	}
	u.note(found)
}

func (u *user) noteOutgoing(kind string, l line) {
	if !l.Automatic {
		u.note(record{Kind: kind, Who: u.name, ID: l.ID, Peer: l.To, State: l.State, Relays: l.Relays, Text: l.Reason})
	}
}

// followOutbox lists the outbox as soon as a daemon answers, before its relays can mend what it forgot.
func (u *user) followOutbox(ctx context.Context) {
	for sleep(ctx, 10*time.Millisecond) {
		u.api.each(ctx, "outbox", func(l line) { u.noteOutgoing(relisted, l) })
		u.api.each(ctx, "events?max_body=1", func(l line) {
			if l.Event == "outgoing" && l.Outgoing.State != "queued" {
				u.noteOutgoing(progress, *l.Outgoing)
			}
		})
	}
}

// watchStatus also keeps every roster that the device has held, and now and then hands a bad one back.
func (u *user) watchStatus(ctx context.Context) {
	first, err := os.ReadFile(u.path(rosterFile(1)))
	u.report(u.name, err)
	held, version := [][]byte{first}, uint64(0)
	r := rand.New(dice(u.Seed, "rosters", u.name))
	for sleep(ctx, 500*time.Millisecond) {
		table := u.socketTable()
		began := time.Now().UTC()
		s, err := u.api.one(ctx, "status", nil)
		if err != nil || s.Problem != "" {
			continue
		}
		u.note(record{Kind: status, Who: u.name, Began: began, Version: s.Version, Cell: s.Cell, CanSend: s.CanSend,
			Relays: s.Connected, Sockets: u.sockets(table), Pos: s.InboxPos, Seq: s.OutboxPos, State: s.alarm()})
		if s.Version != version {
			if data, err := u.api.raw(ctx, "GET", "roster", nil); err == nil && !bytes.HasPrefix(data, []byte("{")) && !bytes.Equal(data, held[len(held)-1]) {
				held, version = append(held, data), s.Version
				u.note(record{Kind: exported, Who: u.name, Sum: sum(data)})
			}
		}
		if len(held) > 1 && r.IntN(10) == 0 {
			what, bad := "old", held[r.IntN(len(held)-1)]
			if r.IntN(2) == 0 {
				what, bad = "altered", bytes.Replace(held[len(held)-1], []byte("\nversion "), []byte("\nversion 9"), 1)
			}
			if answer, err := u.api.one(ctx, "roster", bad); err == nil && !answer.stopping() {
				u.note(record{Kind: offered, Who: u.name, Text: what, Code: answer.Code})
			}
		}
	}
}

// listStopped reads the inbox of a folder that is about to be destroyed, for what its reader had not yet seen.
func (u *user) listStopped() error {
	out, err := u.run(context.Background(), "driftwood inbox %s --json", u.device.folder())
	for _, l := range objects[line](out) {
		u.noteIncoming(finalInbox, l)
	}
	return err
}

// listAll reads both boxes once more from the beginning, and every attachment.
func (u *user) listAll(ctx context.Context) error {
	began := time.Now().UTC()
	var withFiles []line
	for call, use := range map[string]func(line){
		"inbox": func(l line) {
			u.noteIncoming(finalInbox, l)
			if len(l.Attachments) > 0 {
				withFiles = append(withFiles, l)
			}
		},
		"outbox": func(l line) { u.noteOutgoing(finalOutbox, l) },
		"gaps":   func(l line) { u.note(record{Kind: gap, Who: u.name, Peer: l.From}) },
	} {
		if err := u.api.each(ctx, call, use); err != nil {
			return err
		}
	}
	for _, l := range withFiles {
		for i, a := range l.Attachments {
			data, err := u.api.raw(ctx, "GET", fmt.Sprintf("inbox/%d/attachments/%d", l.Pos, i), nil)
			if err != nil {
				return err
			}
			u.note(record{Kind: finalFile, Who: u.name, Pos: l.Pos, Seq: i, State: a.State, Sum: sum(data), Text: a.Reason})
		}
	}
	s, err := u.api.one(ctx, "status", nil)
	if err == nil {
		u.note(record{Kind: finished, Who: u.name, Began: began, Version: s.Version})
	}
	return err
}
