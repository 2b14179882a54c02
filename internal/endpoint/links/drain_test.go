package links

import "testing"

func TestOneRelayOfThreeCannotSayThatTheLinksQueueIsEmpty(t *testing.T) {
	r, liar, honest, _ := atHome(t)
	r.Run(second)
	sentAt := r.Env.Now()
	passed := func() bool { return r.Passed(sentAt, func() {}) }
	r.Expect(!passed(), "nobody has answered")
	r.welcome(liar, true)
	r.Expect(!passed(), "one relay was believed")
	r.welcome(honest, true)
	r.Expect(passed(), "the third relay's silence holds the device up")
}
