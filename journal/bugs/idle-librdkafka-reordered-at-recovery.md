# A recovery reordered librdkafka that had been idle during the degradation

Found by an independent model tester. The script reordered 41 of 5,760 messages.

**Cause.** [A substitute key](librdkafka-reordered-at-handover.md#the-return) was held only for a client that had already written. One that learned of the substitutes while idle wrote to them after the recovery, was refused, and moved its partitions with batches in flight.

**Invariant:** once a broker has seen a producer write, it keeps the substitutes that it was told of, also if it was told before that write.

**Fix.** A connection of unknown kind that is told of a substitute holds a tentative key. The key takes effect when the client is pinned at any broker. It ends when the connection proves to be a consumer's or idempotent, or refreshes all those topics after the recovery and before any write. librdkafka from 2.10 closes its bootstrap connection, so its key lasts 15 minutes longer; each loop retains at most 10,000. The keys use the existing `PinUpdate`.

**A wrong guess.** The proposed fix held the full key on every such connection. The script's own observer, an admin client that polls until the broker leads again, would then wait for ever, because its requests equal an idle producer's. With renewals after a close, a `kcat -L` every few minutes would keep its host's clients at the substitutes permanently.

**A second wrong guess,** which an independent model tester found (`shared-client-id-reorders-idle-librdkafka`): the tentative key was void if the recovered broker had a pin of that client key, which any default producer of the host shares. That exception now applies only to Metadata on a connection that was not told of the substitute. A write at the substitute is served, and turns the key into a full one.

**What no server can decide.** A client that has not written refreshes after the recovery. Either it is such an observer or a consumer, which must get the recovered broker at some time, or its very first batch is delayed on the way to a substitute. Until that arrives, the brokers have received the same bytes.

**Test.** `ProducerPinTest`, with an open connection, a closed one and a shared key.

**Cost.** Such a producer stays at the substitutes for as long as it runs. So can one that starts within 15 minutes of the degradation with the address and client id of a client from 2.10, if it has not written to the recovered broker by its next refresh.
