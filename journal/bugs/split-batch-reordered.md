# A Java producer without idempotence is reordered when it splits a batch

**A client defect**, by [comparison with Apache Kafka](../holding-writes.md#counts). Script: `split-batch-reordered`. Found by an independent model tester of public reports.

With `batch.size` above `max.message.bytes`, 2,000 records were stored out of order without any fault. Apache Kafka 4.4 does the same.

The client splits a refused batch, and puts the parts at the head of its queue. With five requests in flight, a broker has these choices, which were compared by reading the client:

| Choice | Result |
| --- | --- |
| Answer the later batches as usual | Those that fit are stored first. The parts of the others go ahead of the first batch's. |
| Hold them until the parts are stored | The first part takes the one free slot. Its response must wait behind the held ones, so the second part is never sent. |
| Refuse them as retriable, or disconnect | Each goes to the head of the queue, ahead of the parts. |
| Store the batch | That ignores `max.message.bytes`. Storing it in parts needs consecutive offsets, and so a new replicated command. |

Only the last can keep the order, and it needs a new feature level. It was not built. The promise now names this exception, which `batch.size` below the limit or idempotence avoids.
