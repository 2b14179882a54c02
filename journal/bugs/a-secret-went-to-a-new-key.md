# A secret went to a new key under the word "Protected"

P11, P29. Found by an independent test of the pages.

**How it showed.** "Protected" stood long after the colleague's phone was replaced, and the warning came after the text had gone (P11). The right key, typed in groups, was called wrong (P29).

**Cause.** A device learned of a new key only by writing to it. Keys were compared as typed.

**Fix.** The page asks the relays when it opens a protected conversation, each minute after, and before each send. A message that was begun before the warning stays unsent until "Send anyway". A key's spaces and dashes are ignored, and a wrong length is called a slip.

**Cost.** One look-up and a round trip for each message, or ten seconds on a link that has died unnoticed. Relays see which protected conversation is open. With no answer in that time the message is queued unchecked, which also holds for the later members of a large team. The page then says "protection unknown", and `secrecy` says the like (`TestProtectionIsUnknownWhileNoRelayAnswers`). It does not ask, since a call from a dying link must leave by itself.

**Tests.** `TestOpeningAProtectedConversationLooksForANewKey`, `TestNothingGoesToANewKeyUnasked`, `TestAKeyIsConfirmedAsItIsReadOut`.
