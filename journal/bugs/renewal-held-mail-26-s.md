# Mail waited 26 s after a renewal

**Who found it.** An independent test saw one message stay queued, and left it as a lead.

**How it showed.** The home relays had told the device that its roster had expired. It took the renewal before they did, and its mail then waited for the next keep-alive.

**Cause.** After such an expiry, letters leave only once two relays call the new roster current. The device asked once, at once. Relays that still held the old one could not say so.

**Fix.** It asks its home cell again after 1, 2, 4 and 8 s, while it still waits.

**Cost.** Up to four small exchanges for each roster that comes after an expiry or a reboot.

**Test.** `TestMailLeavesSoonAfterARenewalThatReachedTheDeviceFirst`.
