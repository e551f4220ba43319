# A malformed quota filter closed its connection

Found by `system-tests/fuzzing/sweep fields`.

**Symptom.** DescribeClientQuotas with an exact match but no name logged a `NullPointerException`, without an answer.

**Cause.** Kafka's request class throws while it builds the filter.

**Fix.** The handler checks the components first, and answers `INVALID_REQUEST`.

**Tests.** `QuotaTest#malformedFilterIsAnswered`.

**Cost.** None.
