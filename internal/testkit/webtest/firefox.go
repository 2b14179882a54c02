//go:build linux

package webtest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

// Under remote control Firefox turns most of its background networking off. With no name server, the rest goes nowhere.
const preferences = `user_pref("network.dns.disabled", true);
user_pref("network.proxy.type", 0);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
`

// Firefox returns a browser with a new profile. It is driven by WebDriver BiDi, which needs no other program.
func Firefox(t testing.TB) *Browser {
	path := find(t, "firefox-esr", "firefox")
	return newBrowser(t, func(b *Browser) (func() driver, func()) {
		dt.Check(os.WriteFile(filepath.Join(b.Profile, "user.js"), []byte(preferences), 0o600))
		addressFile := filepath.Join(b.Profile, "WebDriverBiDiServer.json")
		os.Remove(addressFile)
		command := exec.Command(path, "--headless", "--no-remote", "--profile", b.Profile, "--remote-debugging-port=0")
		b.own(command)
		dt.Check(command.Start())
		var address struct {
			Port int `json:"ws_port"`
		}
		for ctx := dt.Context(t); address.Port == 0; time.Sleep(20 * time.Millisecond) {
			dt.Check(ctx.Err())
			text, _ := os.ReadFile(addressFile)
			json.Unmarshal(text, &address)
		}
		conn, _, err := websocket.Dial(dt.Context(t), fmt.Sprintf("ws://127.0.0.1:%d/session", address.Port), nil)
		dt.Check(err)
		conn.SetReadLimit(-1)
		s := &session{conn: conn}
		dt.Check(s.call("session.new", object{"capabilities": object{}}, new(any)))
		return s.newTab, func() { conn.CloseNow(); command.Wait() }
	})
}

type object = map[string]any

// A session takes one call at a time.
type session struct {
	conn   *websocket.Conn
	lastID int
}

func (s *session) call(method string, parameters object, result any) error {
	ctx, cancel := context.WithTimeout(context.Background(), dt.Patience)
	defer cancel()
	s.lastID++
	if err := wsjson.Write(ctx, s.conn, object{"id": s.lastID, "method": method, "params": parameters}); err != nil {
		return err
	}
	var answer struct {
		Error, Message string
		Result         json.RawMessage
	}
	if err := wsjson.Read(ctx, s.conn, &answer); err != nil {
		return err
	} else if answer.Error != "" {
		return fmt.Errorf("%s: %s: %s", method, answer.Error, answer.Message)
	}
	return json.Unmarshal(answer.Result, result)
}

type firefoxTab struct {
	*session
	Context string
}

func (s *session) newTab() driver {
	tab := firefoxTab{session: s}
	dt.Check(s.call("browsingContext.create", object{"type": "tab"}, &tab))
	dt.Check(s.call("browsingContext.setViewport", object{"context": tab.Context, "viewport": object{"width": width, "height": height}}, new(any)))
	return tab
}

func (f firefoxTab) evaluate(expression string) (string, error) {
	var outcome struct {
		Result           struct{ Value string }
		ExceptionDetails *struct{ Text string }
	}
	err := f.call("script.evaluate", object{"expression": expression, "target": object{"context": f.Context}, "awaitPromise": true}, &outcome)
	if outcome.ExceptionDetails != nil {
		err = errors.New(outcome.ExceptionDetails.Text)
	}
	return outcome.Result.Value, err
}

func (f firefoxTab) navigate(url string) error {
	return f.call("browsingContext.navigate", object{"context": f.Context, "url": url, "wait": "none"}, new(any))
}

func (f firefoxTab) screenshot() []byte {
	var picture struct{ Data []byte }
	dt.Check(f.call("browsingContext.captureScreenshot", object{"context": f.Context}, &picture))
	return picture.Data
}
