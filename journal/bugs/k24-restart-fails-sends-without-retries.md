# A planned restart fails sends without retries

Script `k24-restart-fails-sends-without-retries`, K24, which a model's review took from the documented limits. [Apache Kafka has it too](client-timeouts-against-kafka.md).

- **Shows as:** kafka-python, with its default `retries=0`, reports failed sends during `broker restart`.
- **Cause:** before its metadata age has passed, only an error tells that client of another gateway, and it does not retry the send that got the error.
- **Why it stays:** the broker would have to forward for that age at every restart; see [draining clients](../draining-clients.md). The application is told of each failure.
