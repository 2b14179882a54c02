# A row could be written but not read (D2, D3)

**Who found it.** An independent review of the code.

**How it showed.** A stick with one member's entry twice left a courier that panicked at every start (D2). Answering a roll call twice left a device
that was alive, but took no mail and ignored SIGTERM (D3).

**Cause.** Stored rows share their layouts with frames, and `wire.Coder` checked a limit only when it read. Joining two lists that were each within the
limit gave a row that nothing could read. In D3 the panic came under an HTTP handler, which recovered it and left the loop locked.

**Fix.** Writing and reading a row now follow one rule. Limits on lengths and numbers guard against peers, and do not apply to a store's own rows. So folders that
3.0.0 left stuck open with nothing lost. Every other condition is checked by `record.Put`, before the store has the row. A courier keeps the newest three
copies of a listing, and trims a longer one at its start. A panic in `Host.Do` ends the process.

**Dropped.** Setting aside a row that does not parse: it would read as a missing row, from which other code draws conclusions, and the rows of D2 and D3 are whole.
Refusing a long list at writing: the turn cannot go on without its row, so the same input would end the process at every start.

**Cost.** None in format or bytes.

**Tests.** `record_test.go`, `bags_test.go` in `endpoint/pouches`, and `TestAPanicOnTheLoopEndsTheProcessThoughItsCallerRecovers`.
