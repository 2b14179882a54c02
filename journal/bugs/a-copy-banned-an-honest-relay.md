# A copy of a device banned an honest relay (open)

**Who found it.** The simulation's check that no honest relay is banned, at Harsh seed 81000746 on b4900f4. That was one of 1,200 seeds, and later commits draw otherwise.

**How it showed.** A second copy of a device started on a fast link, and banned a home relay within 0.2 s. A first ban lasts 5 s.

**Cause, as read from the frames.** The copy lacked a segment that the relay took the device to know, so its letters came without their header. The copy could
not check them, and so did not excuse them. It answered each with a `Have`, and the relay answered those with the header, some 30 times, and pushed letters again.

**Not fixed.** A mend to try: answer only the first such letter of a segment, and count the rest as doubtful until its header has come.

**No test.** Six scripts with a restored or copied device failed to show the ban. One that delayed the owners' `LastAcks` did show the exchange, 42 letters and 42 headers, but that
stayed within the relay's allowance. In the seed, the other copy's acks probably let the relay push more.
