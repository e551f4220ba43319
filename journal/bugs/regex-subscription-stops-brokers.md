# One regular expression stopped brokers in all regions

Script: `regex-subscription-stops-brokers`. An independent model tester of groups and connectors found it.

`((a{1000}){1000}){1000}` exhausted the heap of each coordinator in turn.

**Cause.** RE2/J expands nested repetitions without a limit, and the library compiled and matched expressions on the event loop.

**Fix.** `RegexLimits` bounds each expression at the gateway and the coordinator, and the sum of a group's expressions at the coordinator. Matching runs on a worker thread, and its stored result counts against the members' quota.

**Alternatives and limits.** A limit per expression is not enough, because the library compiles those of up to 10,000 members at once. Refusing `\p` altogether would break valid expressions; only its case folding does not finish.

**Test.** `GroupRequestLimitsTest.refusesRegularExpressionsThatAreTooExpensiveToCompile`, `limitsTheDistinctRegularExpressionsOfAGroup`, `slowRegularExpressionDelaysNoOtherGroup`. The script exits with 0 ("broker exits by region: {'a': 0, 'b': 0, 'c': 0}"). With `--control` it exits with 0.

**Cost.** Expressions beyond the limits in docs/consumer-groups.md get `INVALID_REGULAR_EXPRESSION`. A slow one still delays the resolution of other groups' expressions on its broker, but nothing else.
