# Who gets her words

A call for help also answers open roll calls, so that a manager's table does not say `safe` beside it. In 5.0.0 her text and her position went along, [even to a man whom she had blocked](bugs/her-words-went-to-whoever-had-run-a-roll-call.md).

## The rules

| The caller | Gets |
| --- | --- |
| may not alarm her | nothing |
| is a dispatcher of her duty addresses | `help`, and her words |
| is another dispatcher, or her manager, and was named on the form when she last added to her call | the same |
| is any other who may alarm her | only `help` |

Someone whom she has blocked is never named. Her words to him that have not left are cancelled, and a repeat of an earlier answer goes without them. Calling again has no form, so it names nobody new.

| Option | Verdict |
| --- | --- |
| Words go to every caller who may alarm her now | Lost. A manager could start a roll call to find where she is, though no form had named him. A stolen enroller could do that with a new duty address. |
| Words go only to duty addresses | Lost. Her own manager is often the nearest help, and her row would say nothing. |
| The form sends the names that it has shown | Not built. It would close the moment between a new question and the redrawing of the form, but `sos` and phones' apps have no such list. A position that the browser finds after the form has closed has the same gap. |
| The form also names the callers of deleted roll calls | Lost. It would show at a checkpoint what she has deleted. |

## Blocks

Each choice has a version, which is about its time, and the later stands. A device tells its siblings of each, passes on what is news to it, and says all of them to one that is new or restored. Blocks that 5.0.0 stored are told at the first start.

The seats of a duty address share none. They are different people, and a stolen one could hide everybody's mail from the rest. The thief of one of her own devices can change her blocks on all of them, and a revocation does not undo that.

A first version relied on the roll calls' word of lost mail to mend a restored device. The block then stayed lost wherever roll calls are not in use, so the screen asks for itself.
