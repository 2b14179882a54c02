package e2e

import (
	"strings"
	"testing"
)

func TestAStandDownAtATerminalAsksWhileSomeoneNeedsHelp(t *testing.T) {
	t.Parallel()
	r := newRehearsal(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
	r.runbooks["first half"], _, _ = strings.Cut(r.runbooks["Evacuation"], "**3.")
	r.play("Day one")
	r.play("first half")
	const dir = " --dir machines/bilal/.config/driftwood"
	listed := func(what string) bool { return strings.Contains(r.run("driftwood rollcall list"+dir), what) }
	r.eventually("bilal has the call for help", func() bool { return listed("1 help") })

	for _, consent := range []string{"n", "y"} {
		screen, err := r.typeIn(t.Context(), `driftwood rollcall close "$(cat flood.id)" "Stand down"`+dir, consent)()
		if closes := consent == "y"; !strings.Contains(screen, "Need help: 1.") || (err == nil) != closes || listed("closed") != closes {
			t.Errorf("with the answer %s, the command ends with %v:\n%s", consent, err, screen)
		}
	}
}

func TestAStandDownAtATerminalAsksIfAnswersMayWaitAtTheRelays(t *testing.T) {
	t.Parallel()
	r := newRehearsal(t, installation{programs(t), "../packaging/debian/driftwood-relay.service", "../packaging/debian/relay.env"})
	r.runbooks["all but the end"], _, _ = strings.Cut(r.runbooks["Evacuation"], "**5.")
	r.play("Day one")
	r.play("all but the end")
	r.switchOff["bilal"]()
	r.on("chen", `driftwood rollcall answer "$(head -c 16 asked.txt)" help`)

	screen, err := r.typeIn(t.Context(), r.localise("bilal", `driftwood rollcall close "$(cat flood.id)" "Stand down"`), "n")()
	if !strings.Contains(screen, "2 safe") || !strings.Contains(screen, "There may be newer answers") || err == nil {
		t.Errorf("the command ends with %v:\n%s", err, screen)
	}
}
