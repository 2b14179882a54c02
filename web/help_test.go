//go:build linux

package web_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestACallFromThePassphraseScreenIsMadeAsTheAppOpens(t *testing.T) {
	p := startPair(t)
	p.phone.Run(`location.reload()`)
	p.phone.Tap("#unlocking button", "Call for help")
	p.phone.Shows("#unlocking", "leaves as soon as you unlock")
	p.phone.Type("#unlocking #passphrase", webtest.Passphrase)
	p.phone.Tap("#unlocking .solid", "")
	p.phone.Shows("#help .call", "This device has no duty address")
}
