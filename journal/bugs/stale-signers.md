# A restored signer undid changes, and could not catch up

Covers `trust-restored-signer-brings-back-a-dropped-mirror`, `trust-stale-signer-takes-back-the-clock-epoch`, `trust-catch-up-refuses-a-signer-that-renewed`,
`trust-catch-up-ignores-a-moved-relay`, `trust-discard-does-nothing-after-a-succession` and K9.

**Who found it.** Independent tests of the operator's tools and of the signer.

**How it showed.** A signer from a backup renewed until it was ahead. `publish` took that, and a seized mirror, a dead address or an old clock epoch was back.
`catch-up` called the signer "not behind", or refused it as a fork. With no relay in sight `publish` only warned.

**Cause.** "Signed after the live roster" was inferred from relays' and enrollers' keys alone, in `publish` and in `catch-up`.

**Fix.** A roster lists the last 16 changes that its signer knew of, each as a version and a hash. It follows another if it lists that one's last change, whatever field changed.
Renewals add nothing, so unpublished and missed ones break no chain, which is what ruled out a parent's hash before. `--override` no longer undoes any change of the folder's own.
`publish` refuses unless a mirror, two relays of a cell, or the relay named by `--via` shows a roster; `--unchecked` is the operator's way past that.

**Cost.** Up to 16 lines of about 20 bytes in a roster, and one in a burn's difference. A desk that reaches one relay and no mirror needs a flag.
The programs of 1a49d68 (relay, device, desk, signer) were run on rosters with the new lines: they take them and pass them on.
They can't mend such a roster if a mail program has both broken its words and left `change` at the end of a line. Today's reader lacked that word at first too.

**What is left.** A roster from an older signer program has no such lines. It is compared by keys and epoch, with a warning for new addresses. A stale roster that someone carries
to a relay or a mirror by hand is still taken: a device can't refuse a higher version without also refusing the roster that mends the fault.

**Tests.** `TestARosterUndoesTheLiveOneJustIfItsSignerMissedAChange` (now with mirrors, addresses and epochs), `catchup_test.go`, `TestOverrideUndoesNoChangeOfTheOperatorsOwn`, `unchecked.txtar`.
`restore.txtar` asserted the refusal of a fork by `catch-up` as right, and now asserts the warning.
