package mobile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestANewPhoneRecoversWhatWasSavedForTheLostOne(t *testing.T) {
	t.Parallel()
	const passphrase = "seven quiet herons"
	n, ctx, backup := dt.Start(t, 1), dt.Context(t), filepath.Join(t.TempDir(), "backup")
	folder := NewFolder(n.Folder("amina"), []byte("sixteen or more bytes"))
	lost, bilal := dt.Must(folder.Open("")), n.Device("bilal")
	dt.Check(errors.Join(lost.Backup(backup, folder, passphrase), lost.Close()))
	dt.Must(bilal.Wait(ctx, dt.Must(bilal.Send(ctx, "amina", []byte("Meet at the well"), "")).Pos, device.Saved))
	dt.Check(bilal.Close())

	dir, enroller := t.TempDir(), dt.Must(desk.Open(t.TempDir(), n.Enroller, ops.Client{Key: n.Enroller, Patience: dt.Patience}))
	enrolled := dt.Must(enroller.Enrol(ctx, n.Bundle, []*card.Request{dt.Must(card.ParseRequest(dt.Must(CreateKeys(dir, "amina"))))}, desk.Leave{Replace: true}))
	dt.Check(Join(dir, card.Pass{Card: enrolled[0].Card, Bundle: n.Bundle}.Bytes(), n.Bundle.Fingerprint()))
	phone := dt.Must(Open(dir, ""))
	defer phone.Close()
	if _, err := phone.Recover(backup, "another passphrase"); !errors.Is(err, device.ErrWrongSecret) {
		t.Errorf("a wrong passphrase gives %v", err)
	}
	for _, want := range []Recovered{{Taken: 1}, {}} {
		if got := dt.Must(phone.Recover(backup, passphrase)); *got != want {
			t.Errorf("it gives %+v, and not %+v", got, want)
		}
	}
	if m := dt.Must(phone.NextIncoming(0)); string(m.Body) != "Meet at the well" || dt.Must(phone.NextIncoming(m.Pos)) != nil {
		t.Errorf("its inbox starts with %+v, or has more", m)
	}
}

func TestAFolderIsWipedWithoutItsSecretThoughItIsOpen(t *testing.T) {
	t.Parallel()
	dir := dt.New(t, 1).Folder("amina")
	folder := NewFolder(dir, []byte("sixteen or more bytes"))
	phone := dt.Must(folder.Open(""))
	defer phone.Close()
	dt.Check(Wipe(dir))
	if _, err := phone.Send("bilal", []byte("too late"), ""); !phone.Wiped() || ErrorCode(err) != "wiped" {
		t.Errorf("a send gives %v, and the phone knows of the wipe: %v", err, phone.Wiped())
	}
	if again, err := folder.Open(""); err == nil {
		again.Close()
		t.Error("a wiped folder opened")
	}
}

func TestAPhoneGivesUpOnlyMailThatIsNotSaved(t *testing.T) {
	t.Parallel()
	n, path := dt.Start(t, 1), filepath.Join(t.TempDir(), "map.txt")
	n.Absent("bilal")
	phone := &Device{device: dt.Open(t, n.Folder("amina"), device.Options{Offline: true})}
	dt.Check(os.WriteFile(path, []byte("north"), 0o600))
	message := NewComposition(strings.Repeat("a long report ", 1000))
	message.Files = phone.NewFiles()
	defer message.Files.Close()
	dt.Check(message.Files.Add(path, "", "", nil))
	sent := dt.Must(phone.SendTo("bilal", message))
	if a := dt.Must(phone.NextOutgoing(0)).AttachmentAt(0); a.Name != "map.txt" || a.Size != 5 || dt.Must(phone.NextOutgoing(0)).AttachmentAt(1) != nil {
		t.Errorf("its file is %+v", a)
	}
	if got := dt.Must(phone.GiveUp(sent.Pos)); got.State != "cancelled" {
		t.Errorf("a text that had not left is %s", got.State)
	}
	if _, err := phone.GiveUp(sent.Pos + 1); ErrorCode(err) != "no_message" {
		t.Errorf("a position without a message gives %v", err)
	}

	online := openPhone(t, n, "chen")
	saved := dt.Must(online.device.Wait(dt.Context(t), uint64(dt.Must(online.Send("bilal", []byte("saved"), "")).Pos), device.Saved))
	if _, err := online.GiveUp(int64(saved.Pos)); err == nil || dt.Must(online.NextOutgoing(0)).State != "saved" {
		t.Errorf("giving up a saved text gives %v", err)
	}
}
