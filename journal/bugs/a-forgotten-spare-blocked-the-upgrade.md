# A forgotten spare blocked the upgrade, and names stood for keys

**Found by** two independent tests of the operator's tools. Script: `v5-ops-a-forgotten-spare-blocks-the-upgrade-for-good`.

A spare of 4.0.0 that was in other hands went on running. After `spare --forget` it still counted, so `publish` refused letters to many, and `status --check` failed. Relays counted any stranger that ran as a relay.
They now leave out the roster's former spares. `spare --forget` says that only the next roster tells anyone. `TestAForgottenSpareIsNotCounted`.
A server that the signer never noted still counts, since no roster lists the spares.

From the same tests' leads:

| Lead | Fix |
| --- | --- |
| `--write-off NAME` gave up every relay of that name, and a replacement may have a burned relay's. | If two may hold mail, it asks for a key. `TestAWriteOffByANameThatTwoRelaysHaveAsksForAKey`. |
| `publish --json` could list a seated relay's name under `safe_to_destroy`. | A namesake is listed with its version and address, as in the text. |
| `/health` was 200 while a relay saved nothing for want of the revocations. | It is 503. |
