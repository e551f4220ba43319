# `QuotaTest` failed now and then with several loops

Found by CI: `aConsumerKeepsItsTurnWhenAnotherExhaustsTheirQuota` got an empty response once.

- **Cause:** its second consumer fetched with a maximum wait of 0 just after a write on another connection. That session's loop learns of an append by a task, which can follow the request. The records come with the next fetch.
- **Change:** that fetch may wait. An exhausted quota still gives an empty response, so the test fails if a consumer loses its turn; a planted bug confirmed that.
- **Measured:** with two client loops on a busy machine, the old test failed 5 of 1,900 times, and the new one none.
- **Left:** Apache Kafka's leader would return the record to the fetch without a wait.
