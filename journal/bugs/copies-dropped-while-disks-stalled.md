# Texts lost their copies while disks stalled

**Who found it.** `TestAWithholderCostsNoRoundTripWhileDisksStall`, on 15 of 500 seeds.

**How it showed.** Beside a relay that withheld mail, a text took up to 7 s in place of one way's time. Nothing was lost.

**Cause.** There were two. A stalling disk shrinks a relay's admission window to its least, 32 units. One burst of texts overran that, and a relay with a queue drops every copy.
And jitter can make a link of 30 kbit/s seem to have 6. A text's last copy then overdrew the copies' share, and the next text had none.

**Fix.** The least window is 64. A last copy leaves only if the share can pay for it in full. The test is unchanged, and passes 1,000 seeds.

**Cost.** An overloaded owner may have twice as much waiting from each entry relay. Below about 14 kbit/s a text has two ways up, not three.

**Failed attempt.** A burst of 6 s for the copies' share, in place of 2. Copies then held up a busy link, which two tests caught.

## A tail is back

The test now fails on about 7 seeds in 400, with texts that take 2.1 to 7 s. Nothing is lost. It came to light when an unrelated change of the relays' stamps moved seed 1 into that tail. Without that change, 4 seeds in 150 fail.
In the one seed that was traced, a third text's copy waited in `MayRepeat`: two texts, their copies and three checks were unanswered, which is more than `BlindBytes`. That limit protects promise 3, and was left alone.
Having the test wait for the first text's receipts left 6 failures in 400, so there is another cause too. The test is unchanged.
