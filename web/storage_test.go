//go:build linux

package web_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/chromedp"

	"tideline.example/driftwood/device"
	dt "tideline.example/driftwood/internal/testkit/devicetest"
	"tideline.example/driftwood/internal/testkit/webtest"
)

// evict takes what a browser takes when it wants a site's room.
func evict(phone *webtest.Tab, site string) {
	dt.Must(chromedp.Call(phone.DevTools(), storage.ClearDataForOrigin, storage.ClearDataForOriginParams{
		Origin: site, StorageTypes: "file_systems,indexeddb,local_storage,cache_storage,service_workers",
	}))
}

// download taps a link, and returns the file that the browser saves.
func (p *pair) download(selector, text string) (contents []byte) {
	p.Helper()
	dir := p.TempDir()
	dt.Must(chromedp.CallBrowser(p.phone.DevTools(), browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: dir}))
	p.phone.Tap(selector, text)
	p.eventually("the download", func() bool {
		files := dt.Must(os.ReadDir(dir))
		if len(files) != 1 || strings.HasSuffix(files[0].Name(), ".crdownload") || strings.HasPrefix(files[0].Name(), ".") {
			return false
		}
		contents, _ = os.ReadFile(filepath.Join(dir, files[0].Name()))
		return len(contents) > 0
	})
	return contents
}

func (p *pair) restore(backup []byte, passphrase string) {
	p.Helper()
	p.phone.Choose("#restoring #backup", "backup.zip", "application/zip", backup)
	p.phone.Type("#restoring #passphrase", passphrase)
	p.phone.Tap("#restoring .solid", "")
}

func TestNothingIsAcknowledgedAfterAnEviction(t *testing.T) {
	p := startPair(t)
	p.talk("Before")
	evict(p.phone, p.net.Site)
	sent := p.tell("After the eviction", device.Saved)
	p.phone.Shows("#evicted", "Tell your operator now")
	if state := dt.Must(p.bilal.Outgoing(sent.Pos)).State; state != device.Saved {
		t.Fatalf("the message is %v", state)
	}

	// The next start has lost even the app, and still knows what has happened.
	p.phone.Tap("#evicted button", "Continue")
	p.phone.Shows("#evicted button", "Restore a backup")
	p.phone.Look("evicted")
	p.phone.Join(p.net.Link("farah", "--replace", "--yes")).Shows("#conversations", "After the eviction")
}

// Chromium never syncs the logs of its LevelDBs, so a power cut can leave them empty. bench/web cuts a real disk's power.
func TestAJoinOutlastsAllThatTheBrowserHasNotSynced(t *testing.T) {
	p := startPair(t)
	p.tell("At once", device.Delivered)
	p.phone.Kill()
	dt.Check(filepath.WalkDir(p.phone.Profile, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".log" {
			return os.Truncate(path, 0)
		}
		return err
	}))
	p.phone = p.phone.Tab()
	p.phone.Go(p.net.Site)
	p.phone.Until(`find("#unlocking, #welcome, #evicted")`)
	if !webtest.Get[bool](p.phone, `!!find("#unlocking")`) {
		t.Fatal("the device is lost")
	}
	p.phone.Unlock().Shows("#conversations", "At once")
}

func TestAVolumeFromBeforeTheBrowserHadBucketsIsStillFound(t *testing.T) {
	p := startPair(t)
	p.tell("Before", device.Delivered)
	p.phone.Go(p.net.Site + "/icon.svg")
	p.phone.Until(`location.pathname === "/icon.svg"`)
	p.phone.Run(`(async () => {
		const moved = await (await navigator.storage.getDirectory()).getFileHandle("volume", {create: true});
		await (await ` + volume + `.getFile()).stream().pipeTo(await moved.createWritable());
		await navigator.storageBuckets.delete("device");
	})()`)
	p.phone.Go(p.net.Site)
	p.phone.Unlock().Shows("#conversations", "Before")
}

func TestThePassphraseCanBeGivenWhileTheProgramLoads(t *testing.T) {
	p := startPairWith(t, `{
		const compile = WebAssembly.compile, go = new Promise((wake) => (self.channel = new BroadcastChannel("go")).onmessage = wake);
		WebAssembly.compile = (code) => compile(code).then(async (module) => (await caches.has("slow") && await go, module));
	}`)
	p.phone.Run(`caches.open("slow")`)
	p.phone.Reload()
	p.phone.Type("#unlocking #passphrase", webtest.Passphrase)
	p.phone.Tap("#unlocking .solid", "")
	p.phone.Until(`(new BroadcastChannel("go").postMessage(""), find("main"))`)
}

func TestABackupRestoresTheDeviceInAnotherBrowser(t *testing.T) {
	p := startPair(t)
	p.talk("Before the backup")
	survey := bytes.Repeat([]byte("well, 12 m\n"), 60_000)
	file := dt.Must(p.bilal.Attachments().Store(dt.Context(t), device.About{Name: "survey.csv"}, bytes.NewReader(survey)))
	dt.Must(p.bilal.SendWith(dt.Context(t), "farah", []byte("The survey"), device.Terms{Attachments: []device.File{file.File}}))
	p.phone.Shows("a.card", "survey.csv")
	p.openSettings()
	p.phone.Look("settings")
	p.phone.Tap("dialog button", "Make a backup")
	backup := p.download("dialog a", "Save the backup")
	p.phone.Look("backup")
	if bytes.Contains(backup, []byte("Before the backup")) || bytes.Contains(backup, []byte("well, 12 m")) {
		t.Error("the backup is not encrypted")
	}
	p.phone.Kill()
	p.tell("While it was lost", device.Saved)

	p.phone = webtest.Chromium(t).Tab()
	p.phone.Go(p.net.Site)
	p.phone.Tap("#welcome button", "Restore a backup")
	p.phone.Tap("#installing button", "Try it")
	p.restore(backup[:len(backup)/2], webtest.Passphrase)
	p.phone.Shows(".problem", "not a backup, or it is damaged")
	var native bytes.Buffer
	dt.Check(p.bilal.Folder().Backup(&native, device.Secret{}, device.Secret{Passphrase: webtest.Passphrase}))
	p.restore(native.Bytes(), webtest.Passphrase)
	p.phone.Shows(".problem", "not made by the app")
	p.restore(backup, "six goats")
	p.phone.Shows(".problem", "That is not the passphrase")
	p.phone.Look("restoring")
	p.restore(backup, webtest.Passphrase)
	p.phone.Shows("#conversations", "While it was lost")
	p.talk("After the restore")
	if got := p.phone.Inbox(); !slices.Equal(got, []string{"Before the backup?", "The survey", "While it was lost", "After the restore?"}) {
		t.Errorf("the app has %q", got)
	}
	if !bytes.Equal(p.download("a.card", "survey.csv"), survey) {
		t.Error("the file has changed")
	}
	p.phone.Shows("#peer", "bilal")
}

func TestAFullQuotaRefusesMailAndLosesNone(t *testing.T) {
	p := startPair(t)
	p.talk("Before")
	setQuota := func(bytes *float64) {
		dt.Must(chromedp.Call(p.phone.DevTools(), storage.OverrideQuotaForOrigin, storage.OverrideQuotaForOriginParams{Origin: p.net.Site, QuotaSize: bytes}))
	}
	// A file that is open keeps the room that the browser has lent it.
	p.phone.Kill()
	p.phone = p.phone.Tab()
	usage := dt.Must(chromedp.Call(p.phone.DevTools(), storage.GetUsageAndQuota, storage.GetUsageAndQuotaParams{Origin: p.net.Site})).Usage
	setQuota(new(usage + 2<<20))
	p.phone.Go(p.net.Site)
	p.phone.Unlock()

	const fill = `(async () => {
		for (let count = 0; ; count++) {
			const refusal = await api("v1/send?to=bilal&wait=delivered", {method: "POST", body: crypto.randomUUID().padEnd(%s)}).then(() => {}, (error) => error);
			if (refusal) return {count, code: refusal.code};
		}
	})()`
	filled := webtest.Get[struct {
		Count int
		Code  string
	}](p.phone, fill, 300_000)
	if filled.Code != "no_room" || len(p.heard()) != 1+filled.Count {
		t.Fatalf("after %d messages the refusal is %q, and Bilal has %d", filled.Count, filled.Code, len(p.heard()))
	}
	sent := p.tell(strings.Repeat("x", 3<<20), device.Saved)
	p.phone.Shows("#banner", "free some space")
	p.phone.Look("full")
	if state := dt.Must(p.bilal.Outgoing(sent.Pos)).State; state != device.Saved {
		t.Fatalf("a message that does not fit is %v", state)
	}
	p.phone.Reload()
	p.phone.Unlock().Until(`(await api("v1/inbox"))[0].body === "Before?"`)
	p.phone.Run(`api("v1/inbox/1", {method: "DELETE"})`)

	setQuota(nil)
	dt.Must(p.bilal.Wait(dt.Context(t), sent.Pos, device.Delivered))
	p.talk("With room again")
}

// A disk that is full refuses writes for which the quota has room, and may refuse a flush.
func TestAFlushThatFindsTheDiskFullConfirmsNothingAndSaysWhy(t *testing.T) {
	p := startPairWith(t, `new BroadcastChannel("disk").onmessage = ({target}) => {
		FileSystemSyncAccessHandle.prototype.flush = () => { throw new DOMException("", "QuotaExceededError") };
		target.postMessage("full");
	}`)
	p.phone.Run(`void (Object.assign(new BroadcastChannel("disk"), {onmessage: () => window.isFull = true}).postMessage(""))`)
	p.phone.Until(`window.isFull`)
	sent := p.tell("No room", device.Saved)
	p.phone.Shows("#full", "Delete some photos")
	if state := dt.Must(p.bilal.Outgoing(sent.Pos)).State; state != device.Saved {
		t.Fatalf("the message is %v", state)
	}
	p.phone.Tap("#full button", "Try again")
	p.phone.Unlock()
	p.talk("With room again")
	if got := p.phone.Inbox(); !slices.Equal(got, []string{"No room", "With room again?"}) {
		t.Errorf("the app has %q", got)
	}
}

const volume = `(await import("/folder.js").then(async ({findVolume, openFolder}) => findVolume(await openFolder())))`

// isBlank reports whether the volume holds nothing but its table.
const isBlank = `new Uint8Array(await (await ` + volume + `.getFile()).arrayBuffer())
	.filter((byte) => byte).length < 500`

func TestErasingLeavesNothing(t *testing.T) {
	p := startPair(t)
	p.talk("A secret")
	p.openSettings()
	p.phone.Tap("dialog button", "Erase this device")
	p.phone.Tap("dialog .danger", "Erase this device")
	p.phone.Shows("#welcome", "")
	p.phone.Until(isBlank + ` && !document.cookie.includes("device") && !localStorage.getItem("last-ran")`)

	// She has forgotten the next one's passphrase.
	p.phone.Join(p.net.Link("farah", "--replace", "--yes")).Reload()
	p.phone.Tap("#unlocking button", "Cannot unlock it?")
	p.phone.Look("stuck")
	p.phone.Tap("#stuck button", "Erase this device")
	p.phone.Tap("dialog .danger", "Erase this device")
	p.phone.Shows("#welcome", "")
	p.phone.Until(isBlank)
}

// freezer stops the worker for good after the flush that makes a wipe's first file durable.
const freezer = `{
	const {write, flush} = FileSystemSyncAccessHandle.prototype;
	let flushesLeft = Infinity;
	Object.assign(FileSystemSyncAccessHandle.prototype, {
		write(bytes, at) {
			if (armed && new TextDecoder().decode(bytes).includes("wiping")) flushesLeft = Math.min(flushesLeft, 3);
			return write.call(this, bytes, at);
		},
		flush() {
			flush.call(this);
			if (--flushesLeft > 0) return;
			channel.postMessage("frozen");
			for (;;);
		},
	});
	const channel = new BroadcastChannel("freezer");
	var armed = false;
	channel.onmessage = () => channel.postMessage((armed = "armed"));
}`

func TestAWipeThatAKillCutShortIsFinishedAtTheNextStart(t *testing.T) {
	p := startPairWith(t, freezer)
	p.talk("A secret")
	p.phone.Run(`void (Object.assign(new BroadcastChannel("freezer"), {onmessage: ({data}) => window.freezer = data}).postMessage(""))`)
	p.phone.Until(`window.freezer === "armed"`)
	dt.Must(p.net.Operate(dt.Context(t), "revoke --wipe --yes farah"))
	p.phone.Until(`window.freezer === "frozen"`)
	p.phone.Kill()

	p.phone = p.phone.Tab()
	p.phone.Go(p.net.Site)
	p.phone.Until(`find("#wiped, #welcome, #evicted")`)
	if !webtest.Get[bool](p.phone, isBlank+` && !!find("#wiped") && !document.cookie.includes("device")`) {
		t.Errorf("something is left, and the app says %q", webtest.Get[string](p.phone, `document.body.innerText`))
	}
}

// startPairWith has a script run in the device's worker before all else.
func startPairWith(t *testing.T, script string) *pair {
	t.Parallel()
	net, app := webtest.Start(t), t.TempDir()
	dt.Check(os.CopyFS(app, os.DirFS(webtest.App(t))))
	worker := filepath.Join(app, "worker.js")
	dt.Check(os.WriteFile(worker, append([]byte(script+";\n"), dt.Must(os.ReadFile(worker))...), 0o600))
	dt.Check(net.Release(dt.Context(t), app))
	return &pair{t, net, webtest.Chromium(t).Tab().Join(net.Link("farah")), net.Colleague("bilal")}
}

func TestTheOperatorCanWipeIt(t *testing.T) {
	p := startPair(t)
	p.talk("A secret")
	dt.Must(p.net.Operate(dt.Context(t), "revoke --wipe --yes farah"))
	p.phone.Shows("#wiped", "This device has been erased")
	p.phone.Until(isBlank + ` && !document.body.textContent.includes("A secret") && !document.cookie.includes("device")`)
	p.phone.Tap("#wiped button", "Continue")
	p.phone.Shows("#welcome", "")
}

func TestAVolumeThatCannotBeReadIsReportedAndNotReplaced(t *testing.T) {
	p := startPair(t)
	p.phone.Go(p.net.Site + "/icon.svg")
	p.phone.Until(`location.pathname === "/icon.svg" && await (async () => {
		const file = await ` + volume + `.createWritable({keepExistingData: true});
		await file.write(new Uint8Array(32 << 10));
		return !await file.close();
	})()`)
	p.phone.Go(p.net.Site)
	p.phone.Shows("#damaged", "Tell your operator now")
	p.phone.Look("damaged")
	p.phone.Tap("#damaged button", "Erase this device")
	p.phone.Tap("dialog .danger", "Erase this device")
	p.phone.Shows("#welcome", "")
}
