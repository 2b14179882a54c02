# Lists of devices, and evidence, rested on today's holders

Covers `wrong-check-passes-while-nobody-is-adopted`, `wrong-nobody-is-behind-before-adopt`, `wrong-evidence-names-the-wrong-mailboxes` and
`wrong-devices-credits-a-new-phone-with-the-old`.

**Who found it.** Independent tests of the operator's tools.

**How it showed.** With every device cut off before `adopt`, `status --check` passed and nobody was behind. `evidence` lost the revoked, blamed newcomers, and
changed its answer after a cell came and went. A phone that was never on had the lost one's sightings.

**Cause.** Relays listed only names with a holder, and kept sightings and adoptions by name. A cell that was retired was taken to have always been there.

**Fix.** Relays list every name with its standing and the roster under which they first had it, and count the unadopted for `status`. Once a name has had a second key,
sightings and adoptions are kept by key. The operator's folder notes the cells before each removal. Without that note, a mailbox that depends on a retired cell is `unknown`.
A relay that lacks its records is no witness.

**A wrong guess.** That a card says when it was signed. A first card does not, so relays note the roster instead.

**Found on the way.** The console asked what was left to adopt with the enroller's key, and relays gave that no answer.

**Cost.** A row at each relay for each name that is enrolled after the first roster. A name that was replaced before the upgrade is "unheard from" until it next connects.

**What is left.** Where no two relays remain from before a burn, nobody can tell a newcomer, so the answer is "yes, if enrolled then". Relays of 2.0.0 answer as before.

**Tests.** `ops/past_test.go`, `disown.txtar`.
