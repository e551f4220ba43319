# Small objects stalled the consumers of a returned region

Script `small-objects-stall-gap-readers`, found by an independent model tester of object storage.

- **Showed as:** with 100 ms of S3 latency and gaps of 500 one-record objects, a consumer got nothing for 27 to 29 s (2 of 2 runs).
- **Cause:** a source answered only after all ranges of a transfer, with two sequential GETs per object. Only bytes limited that, and the request timed out after 20 s.
- **Fix:** a source starts no further read after 1 s, and answers with its prefix, which every release accepts. A small object takes one GET. The next 8 small objects of the current range and of the next 8 ranges are requested ahead, within the existing limit of concurrent reads.
- **Why both:** the timeout alone leaves four transfers with one GET each, so the last of 100 readers would still wait for all others.
- **Rejected, concurrent ranges,** which the tester suggested: they share one budget of bytes, and the response is a prefix. Requests ahead change no result.
- **Test:** `SmallObjectTest`.
- **Cost:** up to 72 small objects per transfer are requested in vain if the other source gets the rest. An object is small up to 1/512 of a loop's cache, and at most one block.
