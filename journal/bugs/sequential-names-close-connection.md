# Three guards refused legitimate input

Script: `sequential-names-close-connection`. An independent model tester found the first; the others were found by reading.

- **Names (narrowed).** CreateTopics for 3,000 names such as `scans.AAA` closed the connection. Adjacent hash codes form long runs in Kafka's table. Those names were estimated at 288 million steps and took 352 ms; 10,000 hexadecimal ones at 444 million and 273 ms. The limit is now 500 million instead of 120, so one request can cost four times as much. The cost is real: 10,000 names in base 36 had not finished when a measurement was stopped after 20 s. Parsing under temporary names would avoid it, and was not built. Test: `RequestCostTest.creationOfTopicsWithConsecutiveNamesIsAnswered`.
- **Regular expressions.** `RegexLimits` multiplied the counts of consecutive groups as if they were nested. It now follows the nesting. Test: `GroupRequestLimitsTest.acceptsConsecutiveRepetitions`.
- **SCRAM.** A stored credential under the bootstrap user's name could not be deleted, and would be valid once that user was removed. Test: `SecurityTest.deletesAStoredCredentialUnderTheBootstrapUsersName`.
