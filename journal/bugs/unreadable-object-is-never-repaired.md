# An object that its server could not read was never repaired

An independent model tester found it.

**Symptom.** SeaweedFS listed an object but broke off each GET. The region still counted as a copy, and another region's disk could be wiped.

**Cause.** Only a missing key or a failed checksum was a loss. Every other failure counted against the bucket, and any successful read ended that.

**Fix.** After one failed request, the replica is no copy. `ObjectRechecker` repeats the request every 5 s. Five failures, each followed by a readable owner record, make the object a gap.

**Test.** `UnreadableObjectTest`.

**Cost.** One failed read delays stops and moves by about 5 s. A bucket that fails only its large reads for 30 s has those objects copied again. The list of failed reads is in memory, so after a restart it takes another read.

**Rejected.** The note proposed to treat the object as corrupt. That writes a permanent marker, so a disabled encryption key in all regions would have discarded intact objects everywhere.
