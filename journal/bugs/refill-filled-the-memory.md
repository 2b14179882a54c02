# A refill on a slow disk filled the memory (S2)

**How it showed.** A replacement with 6,000 photos to fetch, and a disk that takes 0.1 s for a sync, passed 2 GB of memory with 350 MB written.

**Cause.** Each copy had a window and a bound on its unwritten chunks. Nothing bounded their sum, and a refill opens every transfer at once.

**Fix.** The blob store counts all unwritten bytes. Past 48 MiB it takes back every grant, and leaves the transfers open. Under 32 MiB the copies go on in turn, and one that a
sender is waiting for goes first. Devices' uploads are turned down as busy above 32 MiB, and chunks that come unasked are dropped above 96 MiB.

| Option | Why not |
| --- | --- |
| Count granted bytes, and open no transfer past a total | A liar that offers blobs and sends nothing would hold every grant. So would honest relays that follow a slow phone's upload. |
| Only drop what does not fit | The sources would send at the network's pace, and most of it twice. |
| Stop the transfers, and open them again later | Each stop wastes what is under way. |

**Chunks that came twice.** The test failed on two of three other seeds, with up to 74 MiB. A blob that only waited its turn at a busy source was asked of a second, so
133 MiB came for 96. Ending the second transfer at a pause left about 120, and restarting the review at a resume changed nothing. Now a source that is bringing other blobs
gets 5 s before another is asked, unless a sender waits for the blob. On six seeds 96 or 97 MiB came, and 47 to 49 waited.

**The same kind.** These sums had only a bound for each part too.

| Sum | Now |
| --- | --- |
| Open downloads: 512 for each device, 16,384 for each relay | 131,072 in all. Past that the link with the most is closed, so its other end asks again. |
| Staged uploads: 1,024 for each sender | Past 65,536 in all, a sender that has 16 is told to wait. |
| Cards: 256 MiB for each enroller, of up to 16 | Past 320 MiB in all, each has 16 MiB. |

**Tests.** `memory_test.go` and `stage_test.go` in `internal/relay/blobstore`, and `TestSeveralStolenEnrollersTogetherHaveABound`. Without the fix, 157 MiB wait for the disk in the first.
