# A new phone took away her laptop's `safe`

**Found by** the independent load, now `cases/load-mixed` (seed 1164329): "her answer safe is not in the table", with the doubt `new_phone`. That record is gone, so the cause was found by reading, and then shown by the test.
A race in the rig, [since mended](../changed-scripts.md#what-the-checker-of-load-mixed-was-taught), gave the same report at seed 2175572.

**How it showed.** Her phone answered, and was revoked. Her laptop's `safe` counted until she got a new phone. From then on her row was `seen`, whatever she answered on the laptop.

**Cause.** A person is not `safe` while any of her devices has a doubt, since that may hide a call for help. But `new_phone` says only that one device's own answer no longer counts.

**Fix.** That doubt does not weigh against another device's answer. The replaced phone's `safe` still counts for nothing, and its `help` still stands.

**Test.** `TestHerLaptopsSafeCountsThoughHerNewPhoneHasYetToAnswer`.
