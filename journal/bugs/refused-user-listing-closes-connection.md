# A refused listing of users closed its connection

Suspected by an independent model tester.

**Symptom.** A denied or timed-out DescribeUserScramCredentials for all users logged a `NullPointerException` instead of being answered.

**Cause.** Kafka's request class iterates over `users` to create an error response, and null means all users.

**Fix.** The parser replaces null by the empty list, which means the same.

**Tests.** `RequestCostTest#refusedDescriptionOfAllUsersIsAnswered`.

**Cost.** None.
