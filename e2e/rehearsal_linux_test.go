package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
)

// An installation is where the programs and the relay's service files are.
type installation struct{ programs, unit, settings string }

// A rehearsal plays docs/runbooks.md on one computer. Each machine has a folder
// for its home and system files; the working folder is the USB stick between them.
type rehearsal struct {
	*site
	installation
	runbooks    map[string]string // by heading, until played
	services    map[string]*daemon
	switchOff   map[string]func() // ends what was left running on a machine
	leftRunning []func()          // ends each, in the order of their starts
}

func newRehearsal(t *testing.T, in installation) *rehearsal {
	r := &rehearsal{newSite(t, in.programs), in, map[string]string{}, map[string]*daemon{}, map[string]func(){}, nil}
	r.load("runbooks.md")
	r.certify("mirror")
	r.write("driftwood_1.0_all.deb", "stands for the package")
	return r
}

// load makes the sections of a page that have commands the runbooks that are left to play.
func (r *rehearsal) load(page string) {
	clear(r.runbooks)
	for _, section := range strings.Split(r.contents("../docs/"+page), "\n## ")[1:] {
		if heading, text, _ := strings.Cut(section, "\n"); strings.Contains(text, "```") {
			r.runbooks[heading] = text
		}
	}
}

func (r *rehearsal) contents(path string) string {
	data, err := os.ReadFile(path)
	r.must(err)
	return string(data)
}

var (
	// The first line of a block names its machines. It is written for the first of them.
	blockHeader = regexp.MustCompile(`^sh\n# On (?:the |each of )?([a-z0-9 -]+)(, .*)?\n`)
	exampleHost = regexp.MustCompile(`[a-z0-9-]+\.example\.org(:\d+)?`)
	anyAddress  = regexp.MustCompile(`(--listen |LISTEN=):\d+`)
	systemPath  = regexp.MustCompile(`/etc/(driftwood|nginx|letsencrypt|ssl|caddy)|/var/www/app|/var/lib/driftwood-[a-z]+`)
	folderFlag  = regexp.MustCompile(` --dir \S+`)
	execStart   = regexp.MustCompile(`(?m)^ExecStart=/usr/bin/(.*)$`)
)

// standIns do what the real commands would, without root, and leave the service to the test.
const standIns = `
sudo() { [[ $1 != -u ]] || shift 2; "$@"; }
install() { [[ $1 != -o ]] || shift 2; command install "$@"; }
apt() {
	[[ $* != "install caddy" ]] || { mkdir -p /etc/caddy; return; }
	[[ $* == "install "*"./driftwood_"*.deb ]]
	mkdir -p /etc/driftwood /var/lib/driftwood-relay
	touch /etc/driftwood/relay.env
	[[ ! -e ~/enabled ]] || touch ~/restart
}
apt-get() { apt "$@"; }
curl() { cp "$OLDPWD"/driftwood_*.deb "${@: -2:1}"; }
sh() ( export TMPDIR=$HOME; source <(sed -E "s#/(etc|var/lib)/driftwood#$HOME&#" "$1") )
systemctl() {
	case $* in
	"enable --now driftwood-"* | "start driftwood-"*) echo "${@: -1}" > ~/enabled; touch ~/restart ;;
	"restart nginx" | "restart caddy") echo "$2" > ~/enabled; touch ~/restart ;;
	"stop driftwood-relay") touch ~/stop ;;
	*) false ;;
	esac
}
`

// localise confines a script to a machine's folder, and to loopback addresses.
func (r *rehearsal) localise(machine, script string) string {
	home := r.dir + "/machines/" + machine
	r.must(os.MkdirAll(home, 0o700))
	script = exampleHost.ReplaceAllStringFunc(script, func(host string) string {
		name, _, _ := strings.Cut(host, ".")
		return r.address(name)
	})
	script = anyAddress.ReplaceAllString(script, "${1}"+r.address(machine))
	script = strings.ReplaceAll(script, "METRICS=127.0.0.1", "METRICS="+r.ip(machine))
	return fmt.Sprintf("export HOME=%q\n%s", home, systemPath.ReplaceAllString(script, home+"$0"))
}

// play carries out each block of a runbook.
func (r *rehearsal) play(heading string) {
	r.Helper()
	parts := strings.Split(r.runbooks[heading], "```")
	if len(parts) < 3 {
		r.Fatalf("there is no runbook %q with commands", heading)
	}
	delete(r.runbooks, heading)
	for i := 1; i < len(parts); i += 2 {
		header := blockHeader.FindStringSubmatch(parts[i])
		if header == nil {
			r.Fatalf("this block does not say where it runs:\n%s", parts[i])
		}
		machines := strings.Fields(header[1])
		for _, machine := range machines {
			script := strings.ReplaceAll(parts[i][len(header[0]):], machines[0], machine)
			if strings.Contains(header[2], "leave it running") {
				r.leaveRunning(machine, script)
			} else {
				r.on(machine, script)
			}
		}
	}
}

// on types a script on a machine, and returns what its terminal showed.
func (r *rehearsal) on(machine, script string) string {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	screen, err := r.typeIn(ctx, r.localise(machine, standIns+webStandIns+script), "y")()
	r.Logf("%s$ %s\n%s", machine, strings.TrimSpace(script), screen)
	if err != nil {
		r.Fatal(err)
	}
	if os.Remove(r.dir+"/machines/"+machine+"/stop") == nil {
		r.services[machine].stop()
	}
	if os.Remove(r.dir+"/machines/"+machine+"/restart") == nil {
		r.restartService(machine)
	}
	return screen
}

func (r *rehearsal) leaveRunning(machine, script string) {
	ctx, cancel := context.WithCancel(r.Context())
	wait := sync.OnceValues(r.typeIn(ctx, r.localise(machine, "exec "+script), "y"))
	r.switchOff[machine] = func() { cancel(); wait() }
	r.leftRunning = append(r.leftRunning, r.switchOff[machine])
	r.Cleanup(func() {
		if screen, err := wait(); err == nil || err.Error() != "signal: killed" {
			r.Errorf("on %s, %s ended by itself: %v\n%s", machine, script, err, screen)
		} else if r.Failed() {
			r.Logf("%s$ %s\n%s", machine, script, screen)
		}
	})
	if anyAddress.MatchString(script) {
		r.awaitListener(r.address(machine))
	}
	if strings.Contains(script, "driftwood run") {
		status := "driftwood status" + folderFlag.FindString(script)
		r.eventually(machine+" is unlocked", func() bool { return r.try(r.localise(machine, status)).status == 0 })
	}
}

// restartService runs the service unit's command line with its settings.
func (r *rehearsal) restartService(machine string) {
	if old := r.services[machine]; old != nil {
		old.stop()
	}
	service := strings.TrimSpace(strings.TrimPrefix(r.read("machines/"+machine+"/enabled"), "driftwood-"))
	if service == "nginx" {
		r.services[machine] = r.startNginx(machine)
	} else if service == "caddy" {
		r.services[machine] = r.startCaddy(machine)
	} else {
		settings := r.contents(filepath.Join(filepath.Dir(r.settings), service+".env"))
		r.write(machine+".sh", r.localise(machine, settings+"exec "+r.commandOf(service)))
		r.services[machine] = r.start("bash -eu %s.sh", machine)
	}
	r.awaitListener(r.address(machine))
	if service == "gate" { // it listens before it can know its URL
		r.eventually(machine+" has its URL", func() bool {
			_, err := os.Stat(r.dir + "/machines/" + machine + "/var/lib/driftwood-gate/url")
			return err == nil
		})
	}
}

// commandOf is the command line of a system service, such as relay.
func (r *rehearsal) commandOf(service string) string {
	return execStart.FindStringSubmatch(r.contents(filepath.Join(filepath.Dir(r.unit), "driftwood-"+service+".service")))[1]
}
