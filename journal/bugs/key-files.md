# Key files behind links, under `--out`, and on a full disk

Covers `trust-passphrase-misses-a-linked-key`, `trust-successor-signs-twice-through-a-link`, `trust-out-overwrites-a-backup-of-the-keys`,
`wrong-ceremony-cannot-go-on-after-a-full-disk` and K40.

**Who found it.** An independent test of the signer. K40 was a stated limit.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A linked key kept its old passphrase, and was copied to the machine. | The link was renamed over. | Its target is replaced. |
| A successor signed two records. | Its log lay beside the link. | It lies beside the key, and one beside the link is still read. |
| `--out` replaced an archive of the keys. | The reader of rosters skips other text. | A roster replaces only notes, and no output replaces an archive or a sealed key. |
| A ceremony could not go on in its folder. | The key was written first, and marked the folder as used. | The key gets its name last. |
| `init` without `--recovery` only asked, and `--yes` passed over that. | | At a terminal it needs `--no-recovery`. |

**Cost.** `--out` refuses a roster that a mail program has added words to.

**What is left.** Without a terminal `init` still only warns, since scripts that start test networks call it that way. A copy or a hard link of a successor's key has a log of its own.

**Tests.** `signer/keyfiles_test.go`, `TestOutputReplacesNothingThatHoldsMore`, `TestAPersonIsAskedBeforeARiskyStep`.
