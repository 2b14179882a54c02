# GIF, JPEG 2000 and Photoshop files kept their place

**How it showed.** An editor that saves a photo in one of these copies its position too, and the file was attached as it was.

**Fix.** A GIF keeps only its pictures, their timing and its colours. JPEG 2000 keeps the boxes that show the picture. A Photoshop file keeps its layers and a list of harmless resources, and the fields of any photo within a layer are overwritten.
A place in such a file's XMP now also stops it as a message's body, if that names only a town.

**Checked.** Six files from ImageMagick were given a position and a town with `exiftool`. It found neither afterwards, and ImageMagick decoded the same pixels. No file from Photoshop itself was tried. A comment inside a JPEG 2000 code stream stays.

**Test.** `TestEachFormatLosesItsPlaceAndKeepsItsPicture`.
