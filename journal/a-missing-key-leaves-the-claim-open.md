# A phone that lacks a file's key leaves the claim open

**Problem.** In 5.0.0 a restored phone lost a saved file in seven ways, mostly while the relays held it. In each it [answered "missed"](bugs/a-restored-phone-said-missed-for-want-of-a-key.md), which deletes the file,
on evidence that showed only that it had no key just then. Each earlier fix had added one more exception to that evidence.

**Rule.** "Missed" says that the user declined or deleted the file, or that its sender has given the message up. Nothing else ends the claim.

## How the key gets there

| Option | Verdict |
| --- | --- |
| The letter stays in its queue until its files are answered | It needs a signed count of files in the letter, and so a new form. By reading, it ends none of the four faults of the phone. |
| A sender that hears "missed" sends the message again | The owners have deleted the file by then, so it goes up twice. And she cannot tell that from a user who declined. |
| A new frame or report from the phone to the sender | Owners would still keep the useless cover in place of the new one. |
| **The phone refuses the cover, as it does any letter that does not open** | Chosen. Owners already replace a refused cover, and a later restore already takes refusals back. No frame is new. |

The owner shows the refusal to the sender, at once or at her next offer. She seals the message again without a grant's key, under the same id and date, and offers that with the claim.
If she has erased the text, she shows the message as `abandoned` and sends the notice of a text that is given up. The phone then answers "missed", but only if all three owners lack a cover, so a thief of her key recalls nothing.

## When nobody can bring it

We first meant the phone to give up after its 30 days of wariness. But a phone that is off for that month would give up before any sender had heard of its refusal. So the claim stays, within its sender's quota, as mail that nobody will take does.
The phone has named the gap, and a restore from a better backup can still fetch the file.

## Cost

| What | Cost |
| --- | --- |
| A claim that nobody can serve | Its file stays on three relays. Each sends the phone a notice of about 200 bytes, 3 s after it connects and then ever more rarely, down to one an hour. The cover is not sent again once it is refused. |
| A cover that is sealed again | It has no forward secrecy, like any letter after a refusal. |
| Beside 5.0.0 | A phone of 5.0.0 gives up as before. Beside a sender or three owners of 5.0.0, a phone that lacks the key keeps the claim open until they are upgraded. |
