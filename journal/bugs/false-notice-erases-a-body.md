# A false notice erased a half-fetched body

Covers liar-notice-erases-half-fetched-body.

**Who found it.** An independent test of the core, with one lying home relay.

**How it showed.** A phone that ran for ten seconds at a time never got a saved 5 MB text, or anything after it.

**Cause.** Which letter waited for a body was known only in memory. After a start, a notice for any old letter passed for that one's.

**Fix.** The want stores its letter, and only that letter's count lets the body go. It costs a few bytes a want.

**Test.** `TestAFalseNoticeErasesNoHalfFetchedBody` in `endpoint`.
