# A Motion JPEG video was cut to its first frame

**Who found it.** An independent test of the clients, with `cases/bug-client-motion-jpeg-loses-all-but-one-frame`.

**How it showed.** A `.mjpeg` file of 250 frames was `delivered` and `complete` with one of them, and no remark.

**Cause.** Such a video is only one JPEG after another. Whatever follows a JPEG is [left out](../places-in-photos.md), since phones put a video or further pictures there.

**Fix.** The file is refused if another picture follows at once, one of the same size is among the rest, and the first does not list further pictures as its own (MPF, or a container in XMP). `--original` sends it.
To clean and keep each frame was not chosen: what looks like a second frame may be the original behind an edited photo.

**Cost.** Such a video cannot be sent cleaned. A photo with an unlisted picture of its own size directly behind it is refused too. No camera's file was tried.
A video with text between its frames, or with no second frame of the first one's size, still passes for a photo.

**Tests.** `TestAMotionJPEGIsNotCutToItsFirstFrame` and `TestThePicturesBehindAPhotoAreLeftOut`.
