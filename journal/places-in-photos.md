# Taking the place out of a photo

**Problem.** Only the chat page removed a photo's position, as a side effect of redrawing it. `send --attach`, the API, the library and `mobile` passed it on.

The work is now in `Attachments.Store`, which every interface uses. It goes by a file's first bytes, since a name or a type can be wrong.

| Option | Verdict |
| --- | --- |
| Decode and encode again | Not built. It costs quality, and Go has no decoder for HEIC or raw files. |
| A library that removes metadata | None was fit. `dsoprea/go-exif` and `go-exif-remove` were last changed in 2023, and handle only Exif. `bep/imagemeta` is well kept, but cannot remove. |
| Delete the known fields of a place | Only for TIFF and raw files, which cannot be shown without their makers' notes. Elsewhere it would miss XMP, makers' place names, and the video that a phone appends to a JPEG. |
| **Keep only the parts that show the picture** | Chosen. `imagemeta` reads the orientation, and then looks for a place in the result, as a second reader. |

A JPEG thus loses its time and its camera too, and the extra picture that brightens an HDR photo. Someone who documents an attack needs those, so each interface can send the original.
A message's body must arrive byte for byte. So a body that is a photo with a place is refused, and not changed.

## Checked on real files

The 140 samples of `imagemeta` 1.2.1 and two videos from `ffmpeg` were each given a place with `exiftool`, where it could write one. It then found a place in 83, and in none after `Strip`.
49 were refused, all of them JPEGs that Pillow cannot decode either. Pillow, `heif-convert`, `dcraw` or `ffmpeg` decoded the same pixels before and after in all that they could read, which was 84 of the other 93.
No orientation changed. Two mistakes showed:

- `imagemeta` names the fields of the Interoperability directory as if they were of GPS, so Canon's and Sony's raw files were refused.
- A JPEG XL file whose boxes had become free space passed for a video in `ffmpeg`. Those boxes are now left out.

No real file of Olympus, Panasonic or Fujifilm was tried, nor a phone's video. A place name in a raw file's maker's note stays, as does anything in a PDF or an archive. [A second look](second-look-at-erasing.md) added three formats, and [three more](bugs/three-formats-kept-their-place.md) came later.
