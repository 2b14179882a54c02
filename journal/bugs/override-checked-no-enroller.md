# `publish --override` dropped an enroller unchecked

**Who found it.** An independent test of the desk. Each row is its script.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `trust-override-at-a-folder-that-is-behind-revives-a-phone`, and its `show-disowning` | A succession left out the desk that had revoked a phone. From a new folder, or one that was behind, it was published, and the phone worked again. | With `--override` the enrollers were compared only with the folder's own roster, if it had one. | The lineage shows whether the folder is behind. It then goes by the live roster if the signer knew that. If not, a roster with a change of its own and a former enroller that is new to the folder is refused, until the folder has the operator's last roster. | `override-drop.txtar`, `override-no-thief.txtar`, and `Office`, which passes `--override` at any desk |
| `trust-override-never-sees-what-is-unadopted` | A retired enroller was dropped before `adopt`, with a warning that relays had not answered. | Answers under the thief's version were thrown away, and `--override` also passed over silence. | Those answers count. They clear an enroller only if the thief left the enrollers as they were. Over a thief's roster, the lack of an answer needs `--unchecked`. | `override-unadopted.txtar`, `override-other-enrollers.txtar` |

**Cost.** At a folder that is behind, a succession that changes anything, in a network that has ever dropped an enroller, needs a copy of the last roster or `--unchecked`.
A plain succession needs neither. `override-fresh.txtar` and `override-behind.txtar` guard what must still pass.

**A first version** still went by a folder that had missed just one change, and doubted a drop that was in force already. `Office` seed 83000839 showed it.

**Weighed and not made.** Comparing with those of the thief's enrollers that the signer knew. He can replace them all, which hides the drop, or list a former one, which would stop the succession.

**What cannot be known.** If a thief builds on a roster of yours that was refused, and the succession starts from it too, a folder that has seen neither takes its changes for published. His roster has then put them in force already.
