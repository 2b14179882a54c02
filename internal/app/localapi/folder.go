package localapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"time"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/platform/text"
)

// Secrets are a folder's present secret, and the one that it or its backup is to have.
type Secrets struct {
	Passphrase    string `json:"passphrase,omitempty"`
	Key           []byte `json:"key,omitempty"`
	NewPassphrase string `json:"new_passphrase,omitempty"`
	NewKey        []byte `json:"new_key,omitempty"`
	None          bool   `json:"none,omitempty"` // the folder is to have none
}

// SecretsOf is the JSON form of two secrets.
func SecretsOf(present, next device.Secret) []byte {
	none := next.Passphrase == "" && next.Key == nil
	data, _ := json.Marshal(Secrets{present.Passphrase, present.Key, next.Passphrase, next.Key, none})
	return data
}

func (c *call) secrets() (present, next device.Secret, none bool, err error) {
	data, err := c.body(64 << 10)
	if err != nil || len(data) == 0 {
		return present, next, false, err
	}
	var s Secrets
	data = text.Decode(data)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&s) != nil || checkRepeats(data) != nil { // its message could quote a secret
		return present, next, false, badRequest(`expected JSON such as {"passphrase":"the present one","new_passphrase":"the next"}`)
	}
	present, next = device.Secret{Passphrase: s.Passphrase, Key: s.Key}, device.Secret{Passphrase: s.NewPassphrase, Key: s.NewKey}
	if err := next.Check(); err != nil {
		return present, next, false, badRequest("%v", err)
	}
	return present, next, s.None, nil
}

func (s *server) protect(c *call) error {
	present, next, none, err := c.secrets()
	if err != nil {
		return err
	}
	if given := next.Passphrase != "" || len(next.Key) > 0; given == none {
		return badRequest("give one of new_passphrase, new_key and none")
	}
	if err := s.device.Folder().Protect(present, next); err != nil {
		return err
	}
	return s.status(c)
}

func (s *server) wipe(c *call) error {
	if yes, err := c.flag("yes"); err != nil || !yes {
		return badRequest("a wipe cannot be undone, so it needs yes=true")
	}
	return s.device.Wipe()
}

func (s *server) backup(c *call) error {
	present, next, _, err := c.secrets()
	if err != nil {
		return err
	}
	if err = s.device.Folder().Backup(download{c, "application/zip"}, present, next); err != nil && c.answered {
		panic(http.ErrAbortHandler) // a line of JSON would pass for part of the file
	}
	return err
}

// A download gives up on a reader that has stalled, since deletions wait for a backup to end.
type download struct {
	*call
	contentType string
}

func (d download) Write(p []byte) (int, error) {
	if !d.answered {
		d.w.Header().Set("Content-Type", d.contentType)
		d.answered = true
	}
	http.NewResponseController(d.w).SetWriteDeadline(time.Now().Add(time.Minute))
	return d.w.Write(p)
}

func (c *call) positions() (positions []uint64, err error) {
	if json.Unmarshal([]byte("["+c.PathValue("positions")+"]"), &positions) != nil {
		return nil, badRequest("give positions with commas between them, such as 12,13")
	}
	return positions, nil
}

func (s *server) deleteSent(c *call) error {
	positions, err := c.positions()
	if err != nil {
		return err
	}
	return s.device.DeleteSent(c.Context(), positions...)
}

func (s *server) deleteSentThrough(c *call) error {
	last, err := c.number("through", 0)
	if err != nil || last == 0 {
		return badRequest("through must be the last position to delete")
	}
	return s.device.DeleteSentThrough(c.Context(), last)
}
