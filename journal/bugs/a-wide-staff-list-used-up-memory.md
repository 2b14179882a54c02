# A wide staff list used up the memory (IN5)

**Who found it.** An independent test of large input.

**How it showed.** 50,000 names below a header of 16,000 columns, 600 kB in all, ended `invite` for want of memory.

**Cause.** Each row is padded to the header's width, and only the file's size had a limit.

**Fix.** A list may have 16 million fields, and a line 1 MiB. Reading stops at the thousandth bad row, since each error took far more memory than its line.

**Dropped.** A limit on the file's separators: a spreadsheet can write a million empty rows, and those are harmless.

**Cost.** A list of half a million people can have 32 columns.

**Tests.** `limits_test.go` in `operator/staff`.
