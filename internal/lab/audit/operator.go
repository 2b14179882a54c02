//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"time"
)

// operate signs and publishes as the runbooks do. The operator's machine must not lose power.
func (m *machine) operate(ctx context.Context) error {
	version, seats := uint64(firstVersion), map[string]string{}
	seated, spares := m.relays()[:3*len(m.Cells)], m.relays()[3*len(m.Cells):]
	for _, r := range seated {
		seats[r.name] = r.cell
	}
	if err := m.awaitRelays(ctx, version, time.Minute); err != nil {
		return err
	}
	if _, err := m.run(ctx, "driftwood-ops republish --dir desk --roster %s"+unlocked, rosterFile(version)); err != nil {
		return err
	}
	if err := m.publish(ctx, version, seats); err != nil {
		return err
	}
	for _, st := range m.Steps {
		command := "renew"
		switch {
		case st.Do == "burn":
			command = fmt.Sprintf("burn %s --with %s.relay", st.Relay, spares[0].name)
			seats = maps.Clone(seats)
			seats[spares[0].name], spares = seats[st.Relay], spares[1:]
			delete(seats, st.Relay)
		case st.Do != "renew":
			continue
		case st.For > 0:
			command += fmt.Sprint(" --valid-for ", seconds(st.For))
		}
		version++
		sleep(ctx, time.Until(m.time(seconds(st.At))))
		if _, err := m.run(ctx, "driftwood-root %s --dir root --out %s"+unattended, command, rosterFile(version)); err != nil {
			return err
		}
		if err := m.publish(ctx, version, seats); err != nil {
			return err
		}
	}
	sleep(ctx, time.Until(m.end()))
	if err := m.awaitRelays(ctx, version, 0); err != nil {
		return err
	}
	m.note(record{Kind: healthy})
	return nil
}

func (m *machine) publish(ctx context.Context, version uint64, seats map[string]string) error {
	file := rosterFile(version)
	data, err := os.ReadFile(m.path(file))
	if err != nil {
		return err
	}
	text, err := m.run(ctx, "driftwood-root show %s --json", file)
	if err != nil {
		return err
	}
	var shown struct{ Expires time.Time }
	if err := json.Unmarshal([]byte(text), &shown); err != nil {
		return err
	}
	m.note(record{Kind: published, Version: version, Sum: sum(data), Expires: shown.Expires, Seats: seats})
	_, err = m.run(ctx, "driftwood-ops publish --dir desk %s", file)
	return err
}
