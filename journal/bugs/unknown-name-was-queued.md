# `send` once queued mail for an unknown name

Covers K17. **Not reproduced, and nothing is changed.**

**Who found it.** A test of the commands, once, at a load of 370 (`../flaky-tests.md`).

By reading, `send` has one way to do this: no relay answers its look-up within 3 s of the start, or 5 s more once one is connected. The manual
promises just that for relays that can't be asked, and a starved machine can't be told from them. The answer is `queued`, which is true,
and the outbox now keeps the reason once relays have given it (`local-api-answers.md`). The opposite fault, a refusal of a name that exists,
was real (`enrolled-names-were-denied.md`).
