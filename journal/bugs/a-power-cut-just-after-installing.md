# After a power cut just after installing, the app could not be downloaded again

The benchmark of power cuts used to sync the disk after its join. Without that, the volume survived in both browsers, but the app's own files
did not, since a browser never flushes those. The installer should then fetch them again, and it failed in both.

- **Chromium** found its list of service workers damaged, started a new one, and aborted the installer's registration. The installer now loads itself again.
- **Chromium,** in the checked load, also kept a cache that it could no longer list. The service worker now deletes such a one.
- **Firefox 153** removed the files that its cache no longer listed, and took their size off a usage that had never counted them. `estimate()`
  then gave 2^64 less 10 MB, and every write that needs room was refused until the browser was started again. No page can mend that, so the
  installer now says to quit the browser, and the benchmark does as it says. A cut just after an update's download should do the same to a running
  app, which would then say that the device is full. That was not tried.

The first guess was that the benchmark's disk of 1 GB left Firefox too small a quota. With 8 GB it failed just the same.

Until the system has written the files back, then, a power cut makes the app need its site once more. No mail is lost.
