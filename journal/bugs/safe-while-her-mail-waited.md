# She was `safe` while her call for help waited in the caller's inbox

Found by a review of the fixes to roll calls.

**How it showed.** She answered `safe`, sent a long text and called for help. The caller held the call behind the text, and its table said `safe`.

**Cause.** Roll calls heard of a letter only when it was taken.

**Fix.** The inbox says whether mail from a name's present phone waits. A `safe` row then gets the doubt `mail_waiting`. That is stored, since `show` does not connect.

Asking her phone to repeat its answer was rejected: an ordinary long text would then cost her `safe` for as long as her phone was off.

**Cost.** A new value of `doubt`, and one more read of her row for each letter. Mail that no relay has offered yet is still unknown to the table.

**Test.** `TestSheIsNotSafeWhileHerMailWaitsAtTheCaller`.
