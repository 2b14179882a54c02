# A repeated ack hides a gap

**Who found it.** An independent test of the core.

**Promise.** BAK-4 and MSG-7: a restored device names each gap, or says that there may be one.

**How it shows.** A relay is cut off while it holds an order. The phone takes the order from the others, is backed up, and takes a correction.
It restarts, and reaches that relay, which offers the order again. Later the phone is restored. It has the order, lacks the correction, and reports no gap.

**Cause.** `survey.note` in `relay/ingress` keeps only the ack with the highest serial for each name. The device infers that it lacks nothing if it knows that message.
But `answers.sign` gives a repeated ack a new serial, and owners keep the later of two. By reading, `answeredElsewhere` and the acks of nearby mail are signed afresh too.

**Script.** `cases/bug-order-a-repeated-ack-hides-a-gap`.

Open.
