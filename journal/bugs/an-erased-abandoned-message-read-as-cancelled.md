# N31: an abandoned message read as cancelled once it was erased

**Cause.** Two traces outlast an erased message: its post's count, and a mark under its send's key. Both knew only
"cancelled", so a message that may have arrived read as one that never left.

**Fix.** Both now tell the two apart. A wait for the post, and a repeat through the local API, report it too.
What an earlier release has already erased left no sign, and still counts as cancelled.

**Test.** `TestAnAbandonedMessageIsNotCalledCancelledOnceErased`.
