package chat_test

import (
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/chat"
	"tideline.example/driftwood/internal/platform/localweb"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

// Without its first letter, the Arabic for "evacuate" is another word.
func TestFirefoxHidesNoLetterOfAQuestionInTwoScripts(t *testing.T) {
	t.Parallel()
	n := dt.Start(t, 1)
	amina, bilal := n.Device("amina"), n.Device("bilal")
	ask(t, bilal, device.Question{Text: "اخلوا المخيم الآن. Evacuate the camp at once"})
	site := dt.Must(localweb.Listen("127.0.0.1:0"))
	go site.Serve(t.Context(), chat.Handler(amina))
	tab := webtest.Firefox(t).Tab()
	tab.Go(site.URL())
	tab.Shows(".question .body", "Evacuate")
	clipped := webtest.Get[[]int](tab, `[160, 200, 240, 280, 320].filter((width) => {
		const [body, letter] = [document.querySelector(".question .body"), new Range()];
		body.style.width = width + "px";
		letter.setStart(body.firstChild.firstChild, 0);
		letter.setEnd(body.firstChild.firstChild, 1);
		return letter.getBoundingClientRect().right > body.getBoundingClientRect().right + 1;
	})`)
	if len(clipped) > 0 {
		t.Errorf("the first letter is cut off at the widths %v", clipped)
	}
}
