# Texts that were given up stop later saved mail

**Who found it.** An independent test of the clients.

**How it shows.** A sender has used `cancel --give-up` on nine long texts to one name. Her next long text is `saved` and never arrives, nor does the mail behind it. A restart of the recipient does not help, and it keeps half a core busy. Seven such texts do no harm.

**Cause.** Nothing answers the letter of a text that was given up, so the relays keep it and the recipient goes on awaiting its body. `fetch/bodies.go` allows a sender eight bodies, and `makeRoomForBody` drops the newest. The held letters then keep taking that place from each other.

**Script.** `cases/bug-client-texts-given-up-stop-later-saved-mail`.

**Fix.** A body that the owners lack makes way first, and one that has made way takes no other's place for a while.

**A failed attempt.** The recipient refused a letter whose body two owners lacked and in whose place its sender had sealed another. A restored sender's letters look the same, and the simulation rightly forbids refusing those.

**Cost.** Behind eight such texts, a saved one can wait a minute, and each further one is asked for once a minute.

**Test.** `TestTextsThatWereGivenUpHoldUpNoLaterMail`.
