# Remote reads of large batches had no memory limit

Found by a model's reading of `Backfill.readRemoteRange`; no script.

- **Showed as:** in a unit test, 16 concurrent reads staged 112 MiB under a limit of 48 MiB. The receiver allocates the same.
- **Cause:** both sides reserve the requested size, but a read returns at least one batch, of up to 16 MiB.
- **Fix:** the source checks the real size before it stages a response, and otherwise refuses. That also bounds the receiver, at 48 MiB per source.
- **Test:** `TransferServerTest`.
- **Cost:** a refused batch is read from disk again.
