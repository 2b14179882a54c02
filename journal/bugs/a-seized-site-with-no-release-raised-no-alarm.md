# The desk called a site fine without looking at what browsers get

**Found by** an independent test of the operator's tools. Scripts: `v5-ops-a-seized-site-with-no-release-raises-no-alarm`, `v5-ops-status-passes-a-site-that-no-browser-can-install`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A site that served only its holder's `index.html` and `sw.js` gave a new desk a mere warning, and `invite --web` sent people there. | The front files were looked at only once a release was known. Holding `release` back hid them from any desk. | All three are fetched at once. A front file that no known release lists is a lasting alarm. `invite --web` needs a site with no alarm and no warning. |
| One damaged `.br` file kept Chromium from installing, and `status --check` passed. A foreign `sw.js.br` passed too. | The desk asked only for gzip. | It sends a browser's `Accept-Encoding`, and unpacks the answer. |
| A file whose connection broke or stalled counted as right. | Any error was taken for the end of the desk's 20 s. | It is a warning, after 10 s with no byte. `invite --web` takes as long as the files need, and fetches those that `status` had no time for. |

The finding proposed listing each copy in the release. That would call a site wrong whose server packs files by itself, and the signer cannot check a
Brotli copy, since that library links network code.

**Cost.** A web server's default page at the site's name raises the lasting alarm. A true front file that is seen before its release raises one until the release is seen.
A desk that cannot reach the site invites nobody to it. Each desk fetches the app's files once more.

**Tests.** `TestAForeignFrontFileIsAnAlarmWhateverBecameOfTheRelease`, `TestTheAppsFilesAreCheckedAsABrowserGetsThem`, `TestASiteThatStallsTheAppsFilesIsNotFoundRight`, and `web.txtar` in `cmd/driftwood-ops`.
