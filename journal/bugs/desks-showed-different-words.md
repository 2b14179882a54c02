# Desks showed a closed call's words, or different takers

**Fixed.** Found by fresh seeds of `Musters` and `Watches` (1000019, 1000076, 1000101, 1000041, 1000244, 1000400, 6000164 and 10000331).

A desk that was off, or was restored, showed a closed call's words with her new one, lacked some words, or showed a take that its dispatcher's device did not have.
Notes were merged by guesses that depended on their order. [One rule](../one-rule-for-a-calls-notes.md) has taken their place.

Held by `internal/endpoint/duty_order_test.go` and `internal/endpoint/duty/story_test.go`.
