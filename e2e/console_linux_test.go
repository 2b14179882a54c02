package e2e

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/browsertest"
)

// Publish waits for the silent relay while the console looks, so the console must know the roster before that command ends.
func TestTheConsoleDoesNotTakeTheOperatorsOwnBurnForATheft(t *testing.T) {
	t.Parallel()
	browser := browsertest.Start(t)
	n := newNetwork(t, programs(t), "amina")
	n.run("driftwood-ops publish --dir desk --wait v1.roster")
	console, link := n.start("driftwood-ops console --dir desk --roster v1.roster"+unlocked), ""
	n.eventually("the console prints its link", func() bool {
		link = regexp.MustCompile(`http://\S+/\n`).FindString(console.output())
		return link != ""
	})
	n.must(chromedp.Do(browser, chromedp.Navigate(strings.TrimSpace(link))))
	alarms := func() string {
		shown, _ := chromedp.Run(browser, chromedp.Evaluate[string](`document.getElementById("alarms").innerText`))
		return shown
	}

	n.initRelay("c01-d")
	n.startRelay("c01-d")
	n.run("driftwood-root burn --dir root c01-b --with c01-d.relay --out v2.roster" + unattended)
	// The mirror is dead, so its warning shows that the console has looked at this roster.
	n.write("next.toml", `mirrors = ["http://`+n.address("mirror")+`/roster"]`+"\n"+n.run("driftwood-root show v2.roster --plan | grep -v ^mirrors"))
	n.run("driftwood-root sign --dir root --plan next.toml --out v3.roster" + unattended)
	n.must(n.relays["c01-d"].cmd.Process.Signal(syscall.SIGSTOP))
	n.start("driftwood-ops publish --dir desk --patience 20s v3.roster")
	n.eventually("the console has looked at the new roster", func() bool { return strings.Contains(alarms(), "can get no roster from") })
	if shown := alarms(); strings.Contains(shown, "stolen") {
		t.Errorf("the console says:\n%s", shown)
	}
}
