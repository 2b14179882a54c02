# A message's copies misled its sender

**Found by** the independent load, now `cases/load-mixed`, and by `Households`. All three faults judged one device's letter where the whole message counts.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An erased text went from `delivered` to `saved` and back (seed 8348144). | Her phone's ack came before its receipts. Each state is then told in turn, but the row that knew of her laptop's ack had just been removed. | That `saved` is not told. | `TestAnErasedTextThatHerLaptopHasIsNeverToldAsOnlySaved` |
| An erased text stayed `queued` with `no_device` for good, though she had a new phone (seed 6773606). | It waited for a revoked further device. No copy could be made of it, and nothing ended it. | It is `abandoned` once she has another device, as it is after a replacement. | `TestAnErasedTextForHerLastRevokedDeviceEndsWhenSheHasAnother` |
| A sender's new laptop got texts that were saved minutes before it joined (`Households` 18430080 at 19dfffb8). | Each start checks queued mail again, and the copy for a revoked device stays queued. | A message that is shown as saved is not checked again. | `TestACopyForARevokedDeviceGivesHerNewLaptopNoSavedMail` |
