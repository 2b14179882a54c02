# Forgeries held up every bundle

**Who found it.** A reading of the letter to many, beside the owner's ration of signature checks.

**How it showed.** While forgeries used up a cell's 2,000 checks a second, every bundle to that cell was refused. A list to 198 people from 256 kbit/s then took 32 s, and got through only because a letter that retries alone has its tags. One stolen phone, or one lying relay of any cell, can send so many. Other mail went on.

**Cause.** The ration was safe because honest uploads have tags, and so never need it. A bundle has no tags, and its retries were bundles too.

**Fix.** When a letter that an owner has refused must go again, that cell's letters go singly with their tags for 30 s. That list then takes 15 s, in virtual time. The rest is the timeout and the slow start that follow any refusal.

**Not chosen.** A ration for each device or entry: a liar can speak for any device, and a thief can use any entry. Tags in bundles: 36 bytes on top of 66. Going singly at the first refusal: a lying entry could then make every list five times as long, and keep the lead.

**Test.** `TestATextToManyIsSavedWhileForgeriesUseUpTheSignatureChecks`.
