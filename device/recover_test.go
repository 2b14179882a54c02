package device_test

import (
	"bytes"
	"errors"
	"testing"

	"tideline.example/driftwood/device"
	"tideline.example/driftwood/internal/app/devicedir"
	"tideline.example/driftwood/internal/operator/desk"
	"tideline.example/driftwood/internal/operator/ops"
	"tideline.example/driftwood/internal/platform/durable/durabletest"
	"tideline.example/driftwood/internal/protocol/card"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
)

func TestANewPhoneRecoversOnlyTheFilesThatTheLostOneStillAwaited(t *testing.T) {
	t.Parallel()
	n, ctx, contents, text := dt.Start(t, 1), dt.Context(t), noise(300_000), noise(60_000)
	amina, lost := n.Device("amina"), dt.Open(t, n.Folder("bilal"), device.Options{FetchLimit: 1000})
	fetched := sendFile(t, amina, "bilal", noise(5000))
	file := dt.Must(amina.Attachments().Store(ctx, device.About{Name: "map"}, bytes.NewReader(contents)))
	awaited := dt.Must(amina.SendWith(ctx, "bilal", text, device.Terms{Attachments: []device.File{file.File}}))
	dt.Must(amina.Wait(ctx, awaited.Pos, device.Saved))
	dt.Next(t, lost, dt.Next(t, lost, 0).Pos)
	var backup bytes.Buffer
	dt.Check(lost.Folder().Backup(&backup, device.Secret{}, device.Secret{}))
	dt.Check(lost.Attachments().Fetch(1, 0))
	dt.Must(amina.Wait(ctx, fetched.Pos, device.Delivered))
	dt.Check(errors.Join(amina.Close(), lost.Close()))

	dir := replacement(t, n, "bilal")
	next := dt.Open(t, dir, device.Options{})
	for _, want := range []int{1, 0} {
		former := dt.Must(devicedir.ReadBackup(bytes.NewReader(backup.Bytes()), int64(backup.Len())))
		if got := dt.Must(next.Recover(ctx, former, device.Secret{})); got != (device.Recovered{Taken: want}) {
			t.Fatalf("it gives %+v, and not %d taken", got, want)
		}
	}
	m := dt.Next(t, next, 0)
	dt.Must(next.Attachments().Wait(ctx, m.Pos))
	if got, err := fileAt(next, m.Pos); m.ID != awaited.ID || !bytes.Equal(m.Body, text) || !bytes.Equal(got, contents) {
		t.Errorf("it has message %s, with a file of %d bytes, %v", m.ID, len(got), err)
	}
}

func replacement(t *testing.T, n *dt.Network, name string) string {
	dir := t.TempDir()
	enroller := dt.Must(desk.Open(t.TempDir(), n.Enroller, ops.Client{Key: n.Enroller, Patience: dt.Patience}))
	request := dt.Must(card.ParseRequest(dt.Must(device.Init(dir, name))))
	enrolled := dt.Must(enroller.Enrol(t.Context(), n.Bundle, []*card.Request{request}, desk.Leave{Replace: true}))
	dt.Check(device.Join(dir, card.Pass{Card: enrolled[0].Card, Bundle: n.Bundle}.Bytes(), n.Bundle.Fingerprint()))
	return dir
}

func TestAnAwaitedFileThatDoesNotFitKeepsNoTextFromARecovery(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	amina, lost := n.Device("amina"), dt.Open(t, n.Folder("bilal"), device.Options{FetchLimit: 1000})
	dt.Must(amina.Wait(ctx, sendFile(t, amina, "bilal", noise(3<<20)).Pos, device.Saved))
	dt.Next(t, lost, 0)
	var backup bytes.Buffer
	dt.Check(errors.Join(lost.Folder().Backup(&backup, device.Secret{}, device.Secret{}), lost.Close()))
	dt.Must(amina.Wait(ctx, dt.Must(amina.Send(ctx, "bilal", []byte("Leave at six"), "")).Pos, device.Saved))
	dt.Check(amina.Close())

	dir := replacement(t, n, "bilal")
	disk := durabletest.New(t, dir)
	disk.Leave(2 << 20)
	former := dt.Must(devicedir.ReadBackup(bytes.NewReader(backup.Bytes()), int64(backup.Len())))
	if got, err := openOn(t, disk, dir, nil).Recover(ctx, former, device.Secret{}); got.Taken == 0 || !errors.Is(err, device.ErrNoRoom) {
		t.Errorf("it gives %+v and %v", got, err)
	}
}

func TestAFileThatTheLostPhoneDeclinedIsNotSaidToHaveCome(t *testing.T) {
	t.Parallel()
	n, ctx := dt.Start(t, 1), dt.Context(t)
	aminasDir := n.Folder("amina")
	amina, lost := dt.Open(t, aminasDir, device.Options{}), dt.Open(t, n.Folder("bilal"), device.Options{FetchLimit: 1000})
	var files []device.File
	for range 2 {
		files = append(files, dt.Must(amina.Attachments().Store(ctx, device.About{Name: "map"}, bytes.NewReader(noise(5000)))).File)
	}
	sent := dt.Must(amina.SendWith(ctx, "bilal", []byte("two maps"), device.Terms{Attachments: files}))
	dt.Must(amina.Wait(ctx, sent.Pos, device.Saved))
	dt.Next(t, lost, 0)
	var backup bytes.Buffer
	dt.Check(errors.Join(amina.Close(), lost.Attachments().Decline(ctx, 1, 0), lost.Folder().Backup(&backup, device.Secret{}, device.Secret{}), lost.Close()))

	next := dt.Open(t, replacement(t, n, "bilal"), device.Options{})
	dt.Must(next.Recover(ctx, dt.Must(devicedir.ReadBackup(bytes.NewReader(backup.Bytes()), int64(backup.Len()))), device.Secret{}))
	got := dt.Must(dt.Open(t, aminasDir, device.Options{}).Wait(ctx, sent.Pos, device.Delivered)).Attachments
	if got[0].State != device.Lost || got[1].State != device.Complete {
		t.Errorf("its sender shows %+v", got)
	}
}
