# A small file with many pixels froze the chat page

**Who found it.** [An independent search](../search-for-unbounded-work.md) named the place. It was then tried on the real programs, in Chromium.

**How it showed.** A colleague sent three PNG files of 48 kB, each 20,000 pixels square. With that conversation open, the browser took 5.6 GiB, and the next text took 21 s to show. With 800 pixels that was 214 MiB and 0.4 s.

**Cause.** The page drew any picture, and a browser takes four bytes for each pixel.

**Fix.** A picture stays hidden until its size is known. One of over 32 million pixels is offered as a file, as is one that does not load. The same three files then took 214 MiB and 0.3 s.

**Cost.** The original from a camera of 48 megapixels must be saved to be seen. Only Chromium was measured.

**Test.** `TestAPictureWithTooManyPixelsIsOnlyOfferedAsAFile`.
