# A failed S3 response with status 200 counted as a success

A lead of an independent model tester, seen against a mock.

- **Showed as:** an empty body, another XML document, or a truncated page without a token was a complete listing, so the partition's objects would count as lost. A PUT with an `<Error>` body was a stored object.
- **Cause:** the SDK leaves absent fields null, and nothing required them.
- **Fix:** each page must say that it is the last, or name the next. A PUT needs an ETag. Otherwise the bucket counts as unavailable.
- **Unchanged:** such a response to DeleteObjects leaves objects, which later listings find.
- **Tests:** `S3ObjectStoreTest.listingThatDoesNotStateItsEndFails` and `writeWithoutAnEntityTagFails`.
- **Cost:** a server that omits `IsTruncated` fails the claim.
