# An independent test of the load's record, and of dropping old programs

## The scripts that were deleted

Fifteen of them, drawn at random, were compared with the bodies of their tests. Eleven tests have the script's trigger and its outcome. Four stop a layer short, so those scripts are back, and pass:

| Script | What no Go test that it names reaches |
| --- | --- |
| `bug-order-send-ends-before-its-cancels-have-left` | that `send` stays until the cancels are told |
| `bug-ops-repeated-enrol-with-direct-never-ends-only` | the phone's second `join` |
| `bug-ops-one-unreadable-photo-stops-every-backup` | the `backup` command |
| `bug-team-cut-hides-a-dismissed-managers-removal-until-she-is-back` | anything above the merging of lists |

At that rate about 40 of the other deleted scripts covered something that their tests do not. Nobody has read those.
