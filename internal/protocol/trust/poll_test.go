package trust

import (
	"errors"
	"testing"
	"time"

	"tideline.example/driftwood/internal/protocol/host"
)

// A mirrored host's mirrors all give one answer.
type mirrored struct {
	host.Host
	body []byte
	err  error
}

func (m mirrored) Fetch(_, _ string, done func([]byte, error)) {
	m.After(linkDelay, func() { done(m.body, m.err) })
}

func TestAnAnswerThatAnyoneMayHaveGivenBringsARosterButVouchesForNothing(t *testing.T) {
	const url = "https://mirror.test/roster"
	for _, doubt := range []error{nil, errors.New("it left HTTPS")} {
		w := newWorld(t)
		n, next := w.node(), w.next()
		n.Keeper.host = mirrored{n.Keeper.host, next.Bytes(), doubt}
		n.Poll([]string{url})
		w.run(time.Second)
		_, vouched := n.NothingNewerAt(url)
		if n.Bundle().Roster.Version != next.Roster.Version || vouched != (doubt == nil) {
			t.Errorf("with the error %v, it holds version %d, and vouched is %v", doubt, n.Bundle().Roster.Version, vouched)
		}
	}
}

func TestAFalsePageIsForgottenWhenTheMirrorAnswersAgain(t *testing.T) {
	const url = "http://mirror.test/roster"
	w := newWorld(t)
	n := w.node()
	for _, page := range [][]byte{[]byte("<html>Please log in</html>"), nil} {
		n.Keeper.host = mirrored{n.Keeper.host, page, nil}
		n.Poll([]string{url})
		w.run(time.Second)
		if _, vouched := n.NothingNewerAt(url); vouched != (page == nil) {
			t.Errorf("after the page %q, vouched is %v", page, vouched)
		}
	}
}
