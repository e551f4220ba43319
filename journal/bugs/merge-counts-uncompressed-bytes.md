# Merges on a nearly full disk counted bytes before compression

A lead of an independent model tester, from reading.

- **Cause:** with less than half of the reserve free, merges run only if all extents fit twice. That used their logical size, so a deleted topic's shared files could stay although the live extents fitted.
- **Fix:** while space is low, the stored size counts.
- **Test:** `ExtentTest.mergeOnANearlyFullDiskCountsCompressedBytes`.
- **Cost:** one pass over the extents per second, only while space is low.
