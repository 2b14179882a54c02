// Package web builds the web app: the device as WebAssembly (web/device), the chat page, and the app's own screens
// (web/app). Package site signs the result, and makes a site of it.
package web

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/web/relink"
	"tideline.example/driftwood/web/site"
)

//go:embed app
var files embed.FS

// Build writes the app into a new or empty folder. It needs the go command, and must run in a checkout.
func Build(ctx context.Context, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if present, _ := os.ReadDir(dir); len(present) > 0 {
		return fmt.Errorf("%s is not empty, and all that it holds would be published: name a new folder", dir)
	}
	// The app's index.html takes the place of the chat page's. Any other name that both have is an error.
	screens, _ := fs.Sub(files, "app")
	if err := errors.Join(os.CopyFS(dir, chat.Page()), os.Remove(filepath.Join(dir, "index.html")), os.CopyFS(dir, screens)); err != nil {
		return err
	}
	if err := preloadScripts(dir); err != nil {
		return err
	}
	root, err := runGo(ctx, "env", "GOROOT")
	if err != nil {
		return err
	}
	runtime, err := os.ReadFile(filepath.Join(root, "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, "wasm_exec.js"), runtime, 0o644); err != nil {
		return err
	}
	return buildProgram(ctx, dir)
}

var staticImport = regexp.MustCompile(`(?m)^import (?:[^"]* from )?"\./([^"]+)";`)

// preloadScripts lists the scripts in the page, since a browser would otherwise find them one level of imports at a time.
// Those that only the chat page needs are in a template, so that they do not hold up the program and the passphrase's screen.
func preloadScripts(dir string) error {
	listed := make(map[string]bool)
	links := func(scripts ...string) (lines string) {
		for i := 0; i < len(scripts); i++ {
			if script := scripts[i]; !listed[script] {
				listed[script] = true
				lines += fmt.Sprintf("<link rel=\"modulepreload\" href=\"%s\">\n", script)
				source, _ := os.ReadFile(filepath.Join(dir, script)) // the browser reports one that is missing
				for _, found := range staticImport.FindAllSubmatch(source, -1) {
					scripts = append(scripts, path.Join(path.Dir(script), string(found[1])))
				}
			}
		}
		return lines
	}
	head := links("boot.js", "app.js") + "<template id=\"later\">\n" + links("hosting.js", "chat.js") + "</template>\n</head>"
	index := filepath.Join(dir, "index.html")
	page, err := os.ReadFile(index)
	if err != nil {
		return err
	}
	return os.WriteFile(index, []byte(strings.Replace(string(page), "</head>", head, 1)), 0o644)
}

// inlined lists the code that is worth inlining. Doing so everywhere makes the download a sixth larger. See journal/the-web-apps-download.md.
var inlined = []string{
	"runtime", "internal/runtime/...", "math/bits", "encoding/binary", "crypto/internal/fips140/edwards25519/...", "crypto/internal/fips140/sha256", "crypto/internal/fips140/sha512",
	"golang.org/x/crypto/...", "github.com/oasisprotocol/...", "github.com/cloudflare/circl/...",
}

func buildProgram(ctx context.Context, dir string) error {
	program := filepath.Join(dir, site.Program)
	args := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-tags=nethttpomithttp2", "-o", program, "-gcflags=all=-l"}
	for _, pattern := range inlined {
		args = append(args, "-gcflags="+pattern+"=")
	}
	if _, err := runGo(ctx, append(args, "tideline.example/driftwood/web/device")...); err != nil {
		return err
	}
	linked, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	code, data, err := relink.Program(linked)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(program, code, 0o644), os.WriteFile(filepath.Join(dir, "device.data"), data, 0o644))
}

func runGo(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	command := exec.CommandContext(ctx, "go", args...)
	command.Env, command.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0"), &complaints
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, &complaints)
	}
	return strings.TrimSpace(string(out)), nil
}
