//go:build linux

package web_test

import (
	"encoding/hex"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestThePassphraseIsStretchedAsByTheProgramWhateverThePageHasGuessed(t *testing.T) {
	p := startPair(t)
	const passphrase, salt = "ثماني عنزات ﬁ 🐐", "sixteen bytes..."
	got := webtest.Get[string](p.phone, `(await (await import(location.origin + "/stretching.js")).stretch({
		passphrase: new TextEncoder().encode(%s), salt: [...new TextEncoder().encode(%s)], passes: 6, kib: 32768})).toHex()`, passphrase, salt)
	if want := hex.EncodeToString(devicedir.Stretch([]byte(passphrase), []byte(salt), 6, 32<<10)); got != want {
		t.Errorf("the app makes %s of it, and the program %s", got, want)
	}

	// The page now takes that salt for the device's. After a blank passphrase it has the right one, and a wrong result.
	p.phone.Reload()
	p.phone.Unlock().Reload()
	for _, wrong := range []string{" ", "six goats"} {
		p.phone.Type("#unlocking #passphrase", wrong)
		p.phone.Tap("#unlocking .solid", "")
		p.phone.Until(`find(".problem", "That is not the passphrase") && !find("#passphrase").value`)
	}
	p.phone.Unlock()
	p.tell("Open again", device.Delivered)
}

func TestAPassphraseThatCannotBeCheckedIsNotCalledWrong(t *testing.T) {
	p := startPair(t)
	p.phone.Reload()
	p.phone.Shows("#unlocking", "")
	// More memory than WebAssembly can have stands in for a phone that has none to spare.
	p.phone.Run(`void (({postMessage}) => Worker.prototype.postMessage = function (message, ...rest) {
		postMessage.call(this, message.kib ? {...message, kib: 2 ** 23} : message, ...rest);
	})(Worker.prototype)`)
	p.phone.Type("#unlocking #passphrase", webtest.Passphrase)
	p.phone.Tap("#unlocking .solid", "")
	p.eventually("the screen that says so", func() bool { return webtest.Get[bool](p.phone, `!!find("#failed")`) })
	p.restart()
}
