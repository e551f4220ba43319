# The verification advised deleting an early producer's records

Script: `verify-advises-deleting-moved-producers-records`. An independent model tester found it in [the previous fix of that advice](verify-names-no-offset-to-delete.md).

- **Showed as:** Kafka's partition was empty after a deletion, so the whole copy counted as deleted there, with five records that existed nowhere else.
- **Cause:** any deletion in Kafka explained any number of leading records, and the text no longer mentioned a producer.
- **Fix:** deletion is advised only for as many records as Kafka has deleted. That is still no proof, so the text first says to save them.
- **Test:** the second half of `MigrationTest.verifyRemedyForRecordsThatKafkaHasDeleted`.
