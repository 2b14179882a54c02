package chat_test

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/testkit/browsertest"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// A program is `driftwood run --chat`, as a process of its own.
type program struct {
	t         *testing.T
	path, dir string
	address   string // of its page, once it has run
	kill      func()
}

var pageLink = regexp.MustCompile(`http://([^/]+)/\S+/`)

// start returns the new link. With samePort, the browser gives the page what the last one stored.
func (r *program) start(samePort bool) (link string) {
	r.t.Helper()
	if !samePort {
		r.address = "127.0.0.1:0"
	}
	cmd := exec.CommandContext(dt.Context(r.t), r.path, "run", "--dir", r.dir, "--chat-listen", r.address)
	out := dt.Must(cmd.StdoutPipe())
	cmd.Stderr = cmd.Stdout
	dt.Check(cmd.Start())
	r.kill = func() { cmd.Process.Kill(); cmd.Wait() }
	r.t.Cleanup(r.kill)
	said := ""
	for lines := bufio.NewScanner(out); lines.Scan(); said += lines.Text() {
		if found := pageLink.FindStringSubmatch(lines.Text()); found != nil {
			r.address = found[1]
			go func() {
				for lines.Scan() {
				}
			}()
			return found[0]
		}
	}
	r.t.Fatalf("the program printed no link: %s", said)
	return ""
}

func (p *page) draftIs(text string) {
	p.t.Helper()
	p.until(`find("#text").value === %s`, text)
}

func TestThePageAcrossAKillOfTheProgram(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "driftwood.exe")
	if said, err := exec.Command("go", "build", "-o", path, "tideline.example/driftwood/cmd/driftwood").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	scene := func(name string, play func(t *testing.T, amina *program, p *page, bilal *device.Device)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := dt.Start(t, 1)
			p := &page{t: t, tab: browsertest.Start(t), width: laptop}
			amina := &program{t: t, path: path, dir: n.Folder("amina")}
			p.url = amina.start(false)
			p.load("")
			play(t, amina, p, n.Device("bilal"))
		})
	}

	scene("what is sent to a stopped program is shown whole, and goes only when it is sent again", func(t *testing.T, amina *program, p *page, bilal *device.Device) {
		p.talkTo("bilal")
		p.press("#text", "Do not ")
		p.shows("#conversations", "Draft: Do not")
		amina.kill()
		p.press("#text", "cross the bridge\r")
		p.until(`find(".unsent", "Do not cross the bridge").querySelector(".refused")`)

		p.url = amina.start(true)
		p.load("#bilal")
		p.onUnsent("Do not cross the bridge", "Try again")
		if got := dt.Next(t, bilal, 0); string(got.Body) != "Do not cross the bridge" {
			t.Errorf("bilal has %q", got.Body)
		}
		p.shows("#messages .tick", "Delivered")
		p.lacks("#conversations", "Draft")
		p.draftIs("")
	})

	scene("a draft that was stored without an answer ends with its message", func(t *testing.T, amina *program, p *page, bilal *device.Device) {
		p.talkTo("bilal")
		p.run(`const real = fetch;
			window.fetch = (url, init) => (init?.method === "PUT" ? real(url, init).then(() => Promise.reject(new TypeError("lost"))) : real(url, init));`)
		p.typeAtOnce("Do not ") // in one write, since the page would not hear why a second is refused
		p.shows("#conversations", "Draft: Do not")
		amina.kill()
		p.press("#text", "cross the bridge\r")
		p.until(`find(".unsent", "Do not cross the bridge").querySelector(".refused")`)

		p.url = amina.start(true)
		p.load("#bilal")
		p.onUnsent("Do not cross the bridge", "Try again")
		dt.Next(t, bilal, 0)
		p.shows("#messages .tick", "Delivered")
		p.shows("#conversations", "Do not cross the bridge")
		p.draftIs("")
	})

	scene("a conversation that was never read still shows what was not sent", func(t *testing.T, amina *program, p *page, _ *device.Device) {
		amina.kill()
		p.run(`location.hash = "bilal"`)
		p.press("#text", "Do not cross\r")
		p.until(`find(".unsent", "Do not cross").querySelector(".refused")`)
	})

	scene("a message that was stored is no longer the draft", func(t *testing.T, amina *program, p *page, bilal *device.Device) {
		p.talkTo("bilal")
		p.press("#text", "Two trucks")
		p.shows("#conversations", "Draft: Two trucks")
		// Of what follows the tap, only the send gets through before the kill.
		p.run(`const real = fetch;
			window.fetch = (url, init) => (init?.method === "PUT" && !init.body ? new Promise(() => {}) : real(url, init));`)
		p.click("#send", "")
		dt.Next(t, bilal, 0)
		amina.kill()
		p.url = amina.start(false)
		p.load("#bilal")
		p.shows(".mine .body", "Two trucks")
		p.shows("#conversations", "Two trucks")
		p.lacks("#conversations", "Draft")
		p.draftIs("")
	})

	scene("a message that was sent again from a new tab does not go from the old one too", func(t *testing.T, amina *program, p *page, bilal *device.Device) {
		p.talkTo("bilal")
		amina.kill()
		p.press("#text", "Do not cross\r")
		p.shows(".unsent .refused", "send it again")
		p.url = amina.start(true)
		other, _ := p.another("#bilal")
		other.press("#text", "Do not cross\r")
		dt.Next(t, bilal, 0)
		p.load("#bilal")
		other.shows(".unsent .refused", "only if you try again")
		p.press("#text", "That is all\r")
		wantTexts(t, bilal, "Do not cross", "That is all")
	})

	scene("what waited behind an upload is with the program, and in the old tab's list", func(t *testing.T, amina *program, p *page, _ *device.Device) {
		p.talkTo("bilal")
		p.hold("^v1/attachments")
		p.upload("files", "map.pdf", []byte("the route"))
		p.press("#text", "See attached\r")
		p.press("#text", "Do not cross\r")
		other, _ := p.another("")
		other.shows("#conversations", "2 messages not sent")
		p.run(`location.hash = ""`)
		amina.kill()
		p.shows("#conversations", "Not confirmed: Do not cross")
		p.until(warnsBeforeClosing)
		other.url = amina.start(false)
		other.load("#bilal")
		other.shows(".unsent", "Do not cross")
		other.onUnsent("See attached", "Edit")
		other.draftIs("See attached")
		other.shows("#extras", "1 part of this draft is not in this tab")
	})

	scene("a tab that has lost the program shows no mail", func(t *testing.T, amina *program, p *page, bilal *device.Device) {
		say(t, bilal, "amina", "Gate code 4471")
		p.talkTo("bilal")
		p.shows(".body", "Gate code 4471")
		p.shows("#conversations", "Gate code 4471")
		amina.kill()
		p.until(`!document.body.textContent.includes("4471")`)
	})
}
