# A handover reordered librdkafka when the degraded broker's responses were slow

Found by an independent model tester: with responses 2 s late, 453 of 10,368 messages were reordered.

**Cause.** [The fence](librdkafka-reordered-at-handover.md) waited for `Attachment.onClose`, which runs when the broker has queued the end of its output. The client still sent batches on that connection, which were discarded, while a refresh at another broker already moved their partitions. `ConnectionPin` withdrew its keys at the same early moment.

**Invariant:** a fence, a pin and a substitute key last until the client cannot send on their socket.

**Fix.** Both wait for `onSocketClose`, the channel's `closeFuture`. The broker closed a lingering socket after 5 s, which would have ended that wait before the lease does, and reset a client with unread responses. It now lingers for 10 s.

**Tests.** `ProducerPinTest.handoverAndKeyWaitUntilTheFencedProducerHasClosedItsSocket` and `OrderlyCloseTest`. The earlier test closed its producer before it looked.

**Cost.** A handover takes one more round trip to the slowest fenced client, at most the lease. A stopping broker waits up to 10 s instead of 5 s for a Java or librdkafka producer that does not close its socket.

The scripts' `FaultProxy` ended both directions at a FIN, which reset clients with unread responses, and so could cause duplicates itself. It now ends each direction separately.
