# A planned restart reorders kafka-python's retries

Id: `kafka-python-reordered-at-restart`. Predicted by a model code review. Order without idempotence is promised only for Java and librdkafka, so `docs/clients.md` now names the setting that this client needs.

- **Showed as:** with `retries=10`, 2 of 6,321 records were stored behind later ones in one planned restart. With `max_in_flight_requests_per_connection=1` none were. Neither producer lost or duplicated a record.
- **Cause:** at the end of its grace period the draining broker refuses the batches in flight, and the client puts each at the front of its queue.
- **Rejected, by reasoning:** closing the connection, as for librdkafka, because the client requeues its batches in the same way. Forwarding until the stop only postpones that close.
