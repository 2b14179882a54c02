package chat_test

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// The page finds a translation by its English text, so a warning that is reworded silently loses it.
func TestEveryWarningHasItsArabic(t *testing.T) {
	t.Parallel()
	now := time.Now()
	warnings := []string{
		device.Warning(device.Status{Expires: now.Add(30 * time.Hour)}, now),
		device.Warning(device.Status{Expires: now.Add(30 * time.Minute)}, now),
	}
	source := string(dt.Must(os.ReadFile("../../../device/warning.go")))
	for _, found := range regexp.MustCompile(`return "(.+)"`).FindAllStringSubmatch(source, -1) {
		warnings = append(warnings, found[1])
	}
	if len(warnings) < 10 {
		t.Fatalf("found only the warnings %q", warnings)
	}

	p := open(t, dt.Open(t, dt.New(t, 1).Folder("amina"), device.Options{Offline: true}), phone)
	p.click("nav button", "Settings")
	p.run(`const select = find("#language"); select.value = "ar"; select.dispatchEvent(new Event("change"))`)
	p.until(`document.dir === "rtl"`)
	p.run(`import("./words.js").then((words) => window.fromDevice = words.fromDevice)`)
	p.until(`!!window.fromDevice`)
	for _, warning := range warnings {
		if dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[bool](script(`Boolean(fromDevice(%s).match(/[a-z]/))`, warning)))) {
			t.Errorf("page/languages/ar.js lacks %q", warning)
		}
	}
}
