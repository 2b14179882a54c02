//go:build linux

package web_test

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/webtest"
)

func TestTheVolumeIsFoundWhileTheBrowserCollectsGarbage(t *testing.T) {
	t.Parallel()
	net := webtest.Start(t)
	phone := webtest.ChromiumWith(t, map[string]string{"js-flags": "--expose-gc"}).Tab()
	phone.Go(net.Site)
	phone.Shows("#welcome", "")
	// A collection is asked for as each call on a bucket begins. Without a reference to the bucket, that call would never end.
	phone.Run(`(async ({findVolume, openFolder}, {getDirectory}) => {
		StorageBucket.prototype.getDirectory = function () {
			Promise.resolve().then(() => {}).then(() => gc());
			return getDirectory.call(this);
		};
		for (let i = 0; i < 10; i++) if (!await findVolume(await openFolder())) throw new Error("no volume");
	})(await import(location.origin + "/folder.js"), StorageBucket.prototype)`)
}

func TestAProgramThatFailsBeforeItsWindowHasItsTurnIsReported(t *testing.T) {
	p := startPair(t)
	p.phone.Run(`caches.open("files").then(async (cache) => cache.put((await cache.keys()).find(({url}) => url.endsWith(".wasm")), new Response("damaged")))`)
	second := p.phone.Browser.Tab()
	second.Go(p.net.Site)
	second.Until(`find("#elsewhere") && deviceWorker.lastWords`)
	p.phone.Go("about:blank")
	p.eventually("the screen that offers a repair", func() bool { return webtest.Get[bool](second, `!!find("#failed a")`) })
}
