// Package browsertest starts a headless browser for tests of the local pages.
package browsertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/internal/testkit/race"
)

// patience only turns a hang into a failure.
const patience = race.Slowdown * 8 * time.Minute

// Start returns the context of a fresh browser's tab. It skips the test if there is no browser.
func Start(t testing.TB) context.Context {
	t.Helper()
	options := slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(find(t)), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("disable-quic", true), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience),
		chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-fake-ui-for-media-stream", true),
		chromedp.Env("TMPDIR=" + TempDir(t)),
	})
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatal(err)
	}
	return ctx
}

// TempDir is for the files that a killed browser leaves behind. The test's own has too long a path for a socket.
func TempDir(t testing.TB) string {
	dir, err := os.MkdirTemp("", "browser")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func find(t testing.TB) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("this test needs chromium or google-chrome on PATH")
	return ""
}

// Screenshot saves the page as NAME.png in the folder that DRIFTWOOD_SCREENSHOTS names, if any.
func Screenshot(ctx context.Context, t testing.TB, name string) {
	t.Helper()
	save(ctx, t, name, chromedp.FullScreenshot(100))
}

// ScreenshotWindow saves only what the window shows. Screenshot shifts a right-to-left page.
func ScreenshotWindow(ctx context.Context, t testing.TB, name string) {
	t.Helper()
	save(ctx, t, name, chromedp.CaptureScreenshot())
}

func save(ctx context.Context, t testing.TB, name string, take chromedp.Action[[]byte]) {
	t.Helper()
	dir := os.Getenv("DRIFTWOOD_SCREENSHOTS")
	if dir == "" {
		return
	}
	picture, err := chromedp.Run(ctx, take)
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}
