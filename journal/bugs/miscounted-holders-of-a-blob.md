# Deleting one message deleted another's file (N34)

**Cause.** A file of a byte or two can encrypt to the same blob as another. Release 2.0.0 then set the blob's count of
holders back to one. Release 2.1.0 mended that, but kept the counts that it found. So 3 to 6 of 60 such files went
when other messages were deleted.

**Fix.** The conversion to format 2 counts each blob's holders from the outbox, the inbox and the bodies that are
awaited, and raises the stored count to that. Every folder passes through it, also one that 2.1.0 had upgraded. It
never lowers a count, since damage may hide a holder.

**Test.** `TestEachBlobsHoldersAreCountedAgain` in `internal/endpoint/legacy`.
