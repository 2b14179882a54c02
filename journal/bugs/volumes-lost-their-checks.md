# Two checks of volumes had no successors

Id: T9. **Found by** an audit of loosened checks. [Dropping the stand-in](../stores-named-by-id.md) left no test on real programs that mail arrives without a command once volumes are back, and none of a folder that is hidden under a running relay.

The new checks found no fault, and the product is unchanged.

| Test | What it requires |
| --- | --- |
| `TestMailArrivesByItselfOnceTheVolumesAreBack`, in `e2e`, as root | On real mount points, with the third relay gone, nothing is saved without the volumes. With them back, all mail arrives with no command. |
| `TestARunningRelayHasItsMailAgainWhenItsVolumeIsBack` | A known volume is unmounted under the only holder. It waits, and then has its letters and its file. |
| `TestARunningRelayWhoseFolderIsMountedOverSaysSoAndAMergeBringsItsMailBack` | An unknown volume hides the store. The relay reports a loss, and `merge` brings all back. |

A plain folder that is swapped for an empty one still needs `merge`, since no relay can tell that from a new disk. The lab audit's volumes are unchanged.
