//go:build long

package e2e

import (
	"debug/buildinfo"
	"debug/elf"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"tideline.example/driftwood/internal/platform/mdlinks"
	"tideline.example/driftwood/internal/protocol/wire"
)

// clone copies the last commit, by way of a git URL.
func clone(t *testing.T) string {
	top, _ := filepath.Abs("..")
	dir := t.TempDir()
	inCheckout(t, nil, "git", "clone", "--quiet", "file://"+top, dir)
	return dir
}

func TestReleaseInstallsFromAGitURL(t *testing.T) {
	t.Parallel()
	source, bin := clone(t), t.TempDir()
	inCheckout(t, []string{"GOBIN=" + bin}, "go", "install", "-C", source, "-buildvcs=true", "./cmd/...")
	checkVersions(t, bin, commitOf(t, source))
	os.RemoveAll(source)
	mainJob(t, bin)
}

func commitOf(t *testing.T, source string) string {
	return inCheckout(t, nil, "git", "-C", source, "rev-parse", "HEAD")[:12]
}

func checkVersions(t *testing.T, programs, commit string) {
	for _, program := range shipped {
		if said := inCheckout(t, nil, filepath.Join(programs, program), "--version"); said != program+" "+wire.Release+" (commit "+commit+")\n" {
			t.Errorf("%s at %s says %q", program, commit, said)
		}
	}
}

// Each build spends minutes on one core to compress the web app, so nothing waits for the second.
func TestReleaseIsReproducibleAndItsPackageWorks(t *testing.T) {
	t.Parallel()
	need(t, "dpkg-deb", "systemd-analyze")
	build := func(t *testing.T, umask string, env ...string) (out, sums string) {
		source, out := clone(t), t.TempDir()
		defer os.RemoveAll(source)
		return out, inCheckout(t, env, "bash", "-c", `umask "$0"; chmod -R =rwX "$1"; "$1"/packaging/release.sh "$2" "$3" >&2 && cat "$2"/SHA256SUMS`,
			umask, source, out, "linux/"+runtime.GOARCH)
	}
	var out, sums, again string
	sideBySide(t, map[string]func(*testing.T){
		"here": func(t *testing.T) {
			out, sums = build(t, "022")
			checkPackage(t, out)
		},
		"elsewhere": func(t *testing.T) {
			_, again = build(t, "077", "GOCACHE="+t.TempDir(), "TZ=Asia/Kabul", "CGO_ENABLED=1")
		},
	})
	if sums != again || sums == "" {
		t.Errorf("one build gave\n%s\nand the other\n%s", sums, again)
	}
}

// sideBySide runs subtests at once, without waiting for the places of the parallel ones, and returns when all have ended.
func sideBySide(t *testing.T, parts map[string]func(*testing.T)) {
	var running sync.WaitGroup
	for name, part := range parts {
		running.Go(func() { t.Run(name, part) })
	}
	running.Wait()
}

func checkPackage(t *testing.T, out string) {
	root := t.TempDir()
	inCheckout(t, nil, "bash", "-c", `dpkg-deb --extract "$0"/driftwood_*.deb "$1"`, out, root)
	in := installation{root + "/usr/bin", root + "/lib/systemd/system/driftwood-relay.service", root + "/etc/driftwood/relay.env"}
	for _, program := range shipped {
		file, err := elf.Open(filepath.Join(in.programs, program))
		if err != nil {
			t.Fatal(err)
		}
		if file.Section(".interp") != nil {
			t.Errorf("%s is not static", program)
		}
		file.Close()
	}
	version := strings.TrimSpace(inCheckout(t, nil, "bash", "-c", `dpkg-deb --field "$0"/driftwood_*.deb Version`, out))
	if !strings.HasPrefix(version, wire.Release+"-") {
		t.Errorf("the package has the version %s", version)
	}
	for _, earlier := range []string{"0~20991231235959.ffffffffffff", "4.0.0", wire.Release + "-20270101000000.ffffffffffff"} {
		inCheckout(t, nil, "dpkg", "--compare-versions", version, "gt", earlier)
	}
	checkVersions(t, in.programs, version[strings.LastIndex(version, ".")+1:])
	checkReferences(t, root)
	checkNotices(t, in.programs, root+"/usr/share/doc/driftwood/copyright", filepath.Join(out, "linux-"+runtime.GOARCH, "THIRD-PARTY-NOTICES.txt"))
	// The threshold is an exposure of 2.0, on systemd's scale of 10.
	inCheckout(t, nil, "systemd-analyze", "security", "--offline=true", "--threshold=20", in.unit)
	sideBySide(t, map[string]func(*testing.T){
		"main job": func(t *testing.T) { mainJob(t, in.programs) },
		"runbooks": func(t *testing.T) { rehearse(t, in) },
		"web app":  func(t *testing.T) { checkPackagedApp(t, in) },
	})
}

// checkReferences follows the manual's links, and each path that a unit or the launcher names.
func checkReferences(t *testing.T, root string) {
	if _, err := mdlinks.Follow(os.DirFS(root+"/usr/share/doc/driftwood"), ".", "README.md", "CHANGELOG.md", "docs/runbooks.md"); err != nil {
		t.Error(err)
	}
	named := inCheckout(t, nil, "bash", "-ec", `cd "$0"; sed -n -e 's/^Documentation=file://p' -e 's|^Exec[A-Za-z]*=\(/usr/[^ ]*\).*|\1|p' \
		-e 's|^Icon=\(.*\)|/usr/share/icons/hicolor/scalable/apps/\1.svg|p' \
		lib/systemd/system/* usr/lib/systemd/user/* usr/share/applications/driftwood.desktop`, root)
	for path := range strings.FieldsSeq(named) {
		if _, err := os.Stat(root + path); err != nil {
			t.Error(err)
		}
	}
}

// checkPackagedApp has the package's signer write a site with no more than its own files, and weighs what a phone fetches from that.
func checkPackagedApp(t *testing.T, in installation) {
	r := newRehearsal(t, in)
	r.play("Day one")
	r.on("desk", "driftwood-ops plan inventory.csv --roster v1.roster --site https://app.example.org --out network.toml")
	r.on("signer", "driftwood-root sign --plan network.toml --out v2.roster; driftwood-root site --out site")
	size, err := strconv.Atoi(r.run(`cd site; for f in release index.html sw.js files/*; do
		case $f in *.br | *.gz) ;; *) cat "$f.br" 2>/dev/null || cat "$f" ;; esac; done | wc -c`))
	t.Logf("the web app's download is %d bytes", size)
	if err != nil || size > 6_000_000 {
		t.Errorf("the web app's download has grown to %d bytes (%v)", size, err)
	}
}

// checkNotices compares each file with what the linker recorded in the programs.
func checkNotices(t *testing.T, programs string, files ...string) {
	linked := map[string]bool{}
	for _, program := range shipped {
		build, err := buildinfo.ReadFile(filepath.Join(programs, program))
		if err != nil {
			t.Fatal(err)
		}
		linked["Go "+build.GoVersion] = true
		for _, module := range build.Deps {
			linked[module.Path+" "+module.Version] = true
		}
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		named := map[string]bool{}
		for _, heading := range regexp.MustCompile(`(?m)^======== (.*): `).FindAllSubmatch(text, -1) {
			named[string(heading[1])] = true
		}
		if err != nil || !maps.Equal(named, linked) {
			t.Errorf("%s names %q (%v), and the programs link %q", file, slices.Sorted(maps.Keys(named)), err, slices.Sorted(maps.Keys(linked)))
		}
	}
}
