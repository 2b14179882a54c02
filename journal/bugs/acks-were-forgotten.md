# Acks were forgotten, so delivered mail came again

Covers M8, K2 and K5: `mail-replacement-bans-relays-and-repeats-mail`, `mail-overwritten-file-acks-repeat-mail-to-replacement`,
`mail-restored-recipient-gets-old-short-sends-again`, `mail-cut-then-crash-repeats-texts-to-a-new-phone`,
`mail-two-outages-repeat-old-mail-to-a-new-phone` and `mail-attachment-repeats-to-replacement-after-burns`.

**Who found it.** Independent tests of the two ends and of the library. K2 was a stated limit, which a test asserted as right.

**How it showed.** A replacement or a restored phone got up to 600 delivered messages again, some with no fault at all.

**Cause.** Owners kept one letter's ack for a pair. Claims' acks overwrote each other, and were never handed on. An owner that heard of a loss
before an ack distrusted it for good. A recount asked everything in one burst, and gave up 30 s after its first answer.

**Fix.** One rule, number 25. Only its own ack proves that a letter or a claim was delivered. Every owner keeps that for 30 days, and shows it
to whoever offers the mail. Against a replacement it counts if the owner took it while the key had the name, or on the word of two relays of one
cell. Claims' acks, and each pair's last, go to new owners. A recount asks eight questions at a time, the newest segment first, and waits for two owners.

**Cost.** About 130 bytes of disk for each segment and 330 for each claim, for 30 days, and a read for each new segment. Each new link between
owners carries all their claims' acks, at up to 2,560 a second. A new owner needs two words for a lost phone's acks, where one did.

**What is left.** [A restored sender after two replacements](restored-sender-after-two-replacements.md) is open. Acks of claims that 2.0.0 took are read, and not handed on.
[A retired cell took its acks along](retired-cell-took-its-acks.md) until later.

**Wrong guess.** That a Want could leave out what a kept ack covers. A sender that never hears the ack then waits for ever.

**Tests.** `internal/endpoint/kept_acks_test.go`, which replaces `lost_claim_acks_test.go`, and `internal/relay/keptacks`.
