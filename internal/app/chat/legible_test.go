package chat_test

import (
	"bytes"
	"image/jpeg"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestAHitInALongTextOpensAtItsWord(t *testing.T) {
	atBothWidthsWith(t, func(t *testing.T, _ *dt.Network, amina, bilal *device.Device, p *page) {
		for word, lines := range map[string]int{"ferry": 9000, "bridge": 100} {
			filler := strings.Repeat("All is quiet.\n", lines)
			say(t, bilal, "amina", filler+"The "+word+" is gone.\n"+filler[:len(filler)/5])
		}
		dt.Next(t, amina, 1)
		for _, word := range []string{"ferry", "bridge"} {
			p.home()
			p.run(`find("#search").value = ""`)
			p.press("#search", word)
			p.click(".hit", word)
			p.until(`((text) => {
				const [place, view] = [new Range(), find("#scroll").getBoundingClientRect()];
				place.setStart(text, text.data.indexOf(%s));
				place.setEnd(text, place.startOffset + 1);
				return place.getBoundingClientRect().top > view.top && place.getBoundingClientRect().bottom < view.bottom;
			})(find(".sought .body p", %[1]s).firstChild)`, word)
		}
		p.look("hit-in-a-long-text")
	})
}

func TestALongScreenshotStaysWideEnoughToRead(t *testing.T) {
	_, _, bilal, p := pair(t)
	p.upload("photos", "screen.png", landscape(900, 7500))
	p.click("#send", "")
	_, contents := attachment(t, bilal, 0, 0)
	if size := dt.Must(jpeg.DecodeConfig(bytes.NewReader(contents))); size.Width != 720 {
		t.Errorf("it arrives as %d by %d", size.Width, size.Height)
	}
}

// faintTexts lists what has less than the contrast of 4.5 that WCAG asks of small text.
const faintTexts = `{
	const pen = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
	const luminance = (colours) => {
		for (const colour of colours) [pen.fillStyle = colour, pen.fillRect(0, 0, 1, 1)];
		const [r, g, b] = [...pen.getImageData(0, 0, 1, 1).data].map((c) => (c / 255 <= 0.04045 ? c / 255 / 12.92 : ((c / 255 + 0.055) / 1.055) ** 2.4));
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	const behind = (e) => (e ? [...behind(e.parentElement), getComputedStyle(e).backgroundColor] : []);
	const hasText = (e) => e.placeholder || [...e.childNodes].some((node) => node instanceof Text && node.data.trim());
	[...document.querySelectorAll("body *")].filter((e) => e.checkVisibility() && hasText(e)).flatMap((e) => {
		const ratio = luminance([...behind(e), getComputedStyle(e, e.placeholder && "::placeholder").color]) / luminance(behind(e));
		return Math.max(ratio, 1 / ratio) < 4.5 ? [(e.placeholder || e.textContent) + ": " + Math.max(ratio, 1 / ratio).toFixed(1)] : [];
	}).join("\n");
}`

func TestEveryLabelHasEnoughContrast(t *testing.T) {
	_, amina, bilal, p := pair(t)
	ask(t, bilal, device.Question{Text: "Flood"})
	answer(t, bilal, ask(t, amina, device.Question{Text: "Fire", To: []string{"bilal"}}), device.Help, "Two injured")
	p.act("Two injured", "Reply")
	p.press("#text", "On our way\r")
	p.shows(".mine .quote", "Two injured")
	p.click("#rollcalls .row", "Fire")
	p.shows(".respondent", "Two injured")
	for _, scheme := range []string{"light", "dark"} {
		dt.Must(chromedp.Call(p.tab, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}}))
		if faint := dt.Must(chromedp.Run(p.tab, chromedp.Evaluate[string](faintTexts))); faint != "" {
			t.Errorf("in the %s scheme, these are too faint:\n%s", scheme, faint)
		}
		p.look("contrast-" + scheme)
	}
}
