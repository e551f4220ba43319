# A full `java.io.tmpdir` disabled the codecs

Scripts `full-tmpdir-disables-snappy` and `full-tmpdir-breaks-sessions`, found by independent model testers.

- **Showed as:** a broker whose temporary directory was full at its first Snappy batch refused that codec until a restart. One that started with it full lost each session with compressed records, and stopped at its first compressed segment.
- **Cause:** both libraries are extracted to that directory, Snappy only at its first use, and a failed class initializer is never run again.
- **Fix:** both are loaded at the start. If the temporary directory is full, missing or `noexec`, they are extracted to the data directory, with space from its reserve. Their files are deleted at once; Snappy would leave one behind at each kill.
- **Not as suggested:** LZ4 needs nothing, because it falls back to Java.
- **Test:** `NativeLibrariesTest`.
- **Cost:** a broker always loads Snappy. If the reserve is used up too, a node still starts without the codecs.
