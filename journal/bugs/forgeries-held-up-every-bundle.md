# Forgeries held up every bundle

**Who found it.** A reading of the letter to many, beside the owner's ration of signature checks.

**How it showed.** While forgeries used up a cell's 2,000 checks a second, no alert, post or roll call to that cell was saved. One stolen phone, or one lying relay of any cell, can send so many. Other mail went on.

**Cause.** The ration was safe because honest uploads have tags, and so never need it. A bundle has no tags, and its retries were bundles too.

**Fix.** When a letter that an owner has refused must go again, that cell's letters go singly with their tags for 30 s. So a flood costs the sender bytes, and no longer stops it.

**Not chosen.** A ration for each device or entry: a liar can speak for any device, and a thief can use any entry. Tags in bundles: 36 bytes on top of 66.

**Test.** `TestATextToManyIsSavedWhileForgeriesUseUpTheSignatureChecks`.
