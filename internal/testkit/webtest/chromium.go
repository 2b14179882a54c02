//go:build linux

package webtest

import (
	"context"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Chromium returns a browser with a new profile.
func Chromium(t testing.TB) *Browser { return ChromiumWith(t, nil) }

// ChromiumWith is Chromium with more flags, which are read at each start.
func ChromiumWith(t testing.TB, flags map[string]string) *Browser {
	path := find(t, "chromium", "chromium-browser", "google-chrome")
	return newBrowser(t, func(b *Browser) (func() driver, func()) {
		var more []chromedp.ExecAllocatorOption
		for name, value := range flags {
			more = append(more, chromedp.Flag(name, value))
		}
		// The default options turn the browser's background networking off.
		allocator, hangUp := chromedp.NewExecAllocator(context.Background(), slices.Concat(chromedp.DefaultExecAllocatorOptions[:], []chromedp.ExecAllocatorOption{
			chromedp.ExecPath(path), chromedp.UserDataDir(b.Profile), chromedp.ModifyCmdFunc(b.own), chromedp.WSURLReadTimeout(dt.Patience),
			chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.DisableGPU,
			chromedp.Flag("use-fake-device-for-media-stream", true), chromedp.Flag("use-fake-ui-for-media-stream", true),
		}, more)...)
		first, _ := chromedp.NewContext(allocator)
		dt.Check(chromedp.Do(first))
		return func() driver {
			tab, _ := chromedp.NewContext(first, chromedp.WithNewWindow(true))
			dt.Check(chromedp.Do(tab, chromedp.EmulateViewport(width, height, chromedp.EmulateMobile, chromedp.EmulateTouch)))
			return chromiumTab{tab}
		}, hangUp
	})
}

type chromiumTab struct{ ctx context.Context }

func (c chromiumTab) evaluate(expression string) (string, error) {
	ctx, cancel := context.WithTimeout(c.ctx, dt.Patience)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
}

func (c chromiumTab) navigate(url string) error {
	_, err := c.evaluate("String(location.href = " + quote(url) + ")")
	return err
}

// DevTools is the context for chromedp's own calls. The tab must be Chromium's.
func (t *Tab) DevTools() context.Context { return t.driver.(chromiumTab).ctx }
