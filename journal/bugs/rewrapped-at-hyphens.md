# A roster that was rewrapped at hyphens was refused

Covers `roster-rewrapped-at-hyphens`, and `roster-rewrapped-at-a-double-hyphen`, which the first fix missed.

**Who found it.** An independent test of the 60 seconds, which mailed rosters at 41 widths. 9 of 82 were refused.

**Cause.** The reader mended a broken value only if its rest had a line to itself, and never a broken keyword such as `clock-epoch`.

**Fix.** A word that ends a line in a hyphen is joined to the next. A note that stands exactly as it was signed is read first, without that.

**Left.** A URL that ends in a hyphen, in a file whose next keyword is broken too, is still refused.

**Test.** `hyphens_test.go` in `roster`.
